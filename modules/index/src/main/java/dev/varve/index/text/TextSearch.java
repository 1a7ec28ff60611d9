package dev.varve.index.text;

import dev.varve.model.Coercion;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * What somebody searches for. A text matches if it has every phrase.
 *
 * @param phrases words that must follow each other. A word by itself is a phrase of one
 */
public record TextSearch(List<List<Word>> phrases) {
  private static final int MOST_CHARACTERS = 1024;
  private static final int MOST_WORDS = 64;
  private static final Pattern QUOTE = Pattern.compile("[\"“”„]");
  private static final Pattern SPACES =
      Pattern.compile(
          "[\\s\\x{85}\\x{A0}\\x{2000}-\\x{200A}\\x{2028}\\x{2029}\\x{202F}\\x{3000}]+");

  /**
   * What other systems take for an operator, anywhere in a term. As plain words it would give a
   * misleading answer.
   */
  private static final Pattern OPERATOR =
      Pattern.compile(
          String.join(
              "|",
              // A minus, a dash or a ! that starts something.
              "(?<![^(\\[{,;+&])[-!\\x{2010}-\\x{2015}\\x{2212}\\x{FE63}\\x{FF01}\\x{FF0D}].",
              "(?<![^()\\[\\]{}])(OR|NOT|AND)(?![^()\\[\\]{}\"])",
              "(~[0-9.]*|\\^[0-9.]+)(?![^)\\]}\"])",
              "[\\w\\P{ASCII})](\\?+|&&)[\\w\\P{ASCII}(]",
              "\\|"));

  /** A word as the {@link Tokenizer} gives it, or the start of one. */
  public record Word(String text, boolean isPrefix) {
    boolean matches(String word) {
      return isPrefix ? word.startsWith(text) : word.equals(text);
    }
  }

  /**
   * Reads words, {@code prefix*} and {@code "phrases in quotes"}.
   *
   * @throws VarveException invalid, naming the cause
   */
  public static TextSearch parse(String typed) {
    if (typed.length() > MOST_CHARACTERS) {
      throw VarveException.invalid(
          "a search has at most " + MOST_CHARACTERS + " characters, not " + typed.length());
    }
    String[] parts = QUOTE.split(typed, -1);
    if (parts.length % 2 == 0) {
      throw bad(typed, "has a quote that is not closed");
    }
    List<List<Word>> phrases = new ArrayList<>();
    for (int i = 0; i < parts.length; i++) {
      if (i % 2 == 1) {
        phrases.add(phrase(parts[i], typed));
        continue;
      }
      // The last term keeps the quote that it touches, so that -"a phrase" shows its operator.
      for (String term : SPACES.split(i + 1 < parts.length ? parts[i] + '"' : parts[i], -1)) {
        String words = term.replace("\"", "");
        if (words.equals("AND")) {
          continue;
        }
        if (OPERATOR.matcher(term).find()) {
          throw bad(
              typed,
              "has an operator in "
                  + term
                  + ", and a search takes none: put it in double quotes to find it as text, or"
                  + " combine searches with a query's or and not");
        }
        phrases.add(phrase(words, typed));
      }
    }
    phrases.removeIf(List::isEmpty);
    int words = phrases.stream().mapToInt(List::size).sum();
    if (words == 0) {
      throw bad(typed, "has no word to look for");
    }
    if (words > MOST_WORDS) {
      throw bad(typed, "has " + words + " words, and the limit is " + MOST_WORDS);
    }
    return new TextSearch(List.copyOf(phrases));
  }

  private static List<Word> phrase(String text, String typed) {
    List<Word> phrase = new ArrayList<>();
    for (String term : SPACES.split(text, -1)) {
      List<String> words = Tokenizer.words(term);
      int star = term.indexOf('*');
      if (star >= 0 && (star < term.length() - 1 || words.isEmpty())) {
        throw bad(typed, "has a * that does not end a word, as it does in hail*");
      }
      for (int i = 0; i < words.size(); i++) {
        phrase.add(new Word(words.get(i), star >= 0 && i == words.size() - 1));
      }
    }
    return List.copyOf(phrase);
  }

  private static VarveException bad(String typed, String cause) {
    return VarveException.invalid("the search " + Coercion.describe(typed) + " " + cause);
  }

  public boolean matches(String text) {
    List<String> words = Tokenizer.words(text);
    for (List<Word> phrase : phrases) {
      if (!occurs(phrase, words)) {
        return false;
      }
    }
    return true;
  }

  private static boolean occurs(List<Word> phrase, List<String> words) {
    for (int start = 0; start + phrase.size() <= words.size(); start++) {
      int matched = 0;
      while (phrase.get(matched).matches(words.get(start + matched))) {
        if (++matched == phrase.size()) {
          return true;
        }
      }
    }
    return false;
  }
}

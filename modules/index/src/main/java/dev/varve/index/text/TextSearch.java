package dev.varve.index.text;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UScript;
import dev.varve.model.Coercion;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * What somebody searches for. A text matches if it has every phrase.
 *
 * @param phrases words that must follow each other. A word by itself is a phrase of one
 */
public record TextSearch(List<List<Word>> phrases) {
  private static final int MOST_CHARACTERS = 1024;
  private static final int MOST_WORDS = 64;
  private static final int MOST_SPELLINGS = 3;
  private static final char DOTLESS_I = 'ı';
  private static final String NIKHAHIT = "\u0E4D";
  private static final String SARA_AA = "า";
  private static final Pattern TONE_AFTER_NIKHAHIT =
      Pattern.compile("(\\x{E4D})([\\x{E48}-\\x{E4B}])");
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

  /** A word as {@link #forEachWord} gives it, or the start of one. */
  public record Word(String text, boolean isPrefix) {
    boolean matches(String word) {
      return isPrefix ? word.startsWith(text) : word.equals(text);
    }

    /** Returns the words under which an index may have a match, or none if that may be any word. */
    public List<Word> indexed() {
      if (text.startsWith(SARA_AA) || (text.contains(NIKHAHIT) && !isThai(text))) {
        return List.of();
      }
      if (isThai(text) && (isPrefix || text.contains(NIKHAHIT))) {
        return List.of(new Word(text.substring(0, 1), true));
      }
      List<Word> words = new ArrayList<>(List.of(this));
      for (int i = text.indexOf('i'); i >= 0; i = text.indexOf('i', i + 1)) {
        if (words.size() > MOST_SPELLINGS) {
          words.set(0, new Word(text.substring(0, i), true));
          break;
        }
        words.add(new Word(text.substring(0, i) + DOTLESS_I, true));
      }
      return words;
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
      List<String> words = new ArrayList<>();
      forEachWord(term, words::add);
      int star = term.indexOf('*');
      if (star >= 0 && (star < term.length() - 1 || words.isEmpty())) {
        throw bad(typed, "has a * that does not end a word, as it does in hail*");
      }
      for (int i = 0; i < words.size(); i++) {
        // A run of Thai characters may end before the marks of its last letter.
        phrase.add(
            new Word(words.get(i), (star >= 0 || isThai(words.get(i))) && i == words.size() - 1));
      }
    }
    return List.copyOf(phrase);
  }

  private static VarveException bad(String typed, String cause) {
    return VarveException.invalid("the search " + Coercion.describe(typed) + " " + cause);
  }

  /** Keeps none of the text's words, of which there may be millions. */
  public boolean matches(String text) {
    // For each phrase, bit i tells whether the latest words are its first i + 1.
    long[] begun = new long[phrases.size()];
    BitSet found = new BitSet();
    forEachWord(
        text,
        word -> {
          for (int p = found.nextClearBit(0); p < begun.length; p = found.nextClearBit(p + 1)) {
            List<Word> phrase = phrases.get(p);
            long next = 0;
            for (long open = begun[p] << 1 | 1; open != 0; open &= open - 1) {
              next |=
                  phrase.get(Long.numberOfTrailingZeros(open)).matches(word)
                      ? Long.lowestOneBit(open)
                      : 0;
            }
            begun[p] = next;
            found.set(p, (next >>> (phrase.size() - 1)) != 0);
          }
        });
    return found.cardinality() == phrases.size();
  }

  /**
   * Gives the words of the {@link Tokenizer}, which stored indexes freeze, without two of its
   * distinctions: Turkish ı is i, and the Thai vowel am is its two parts, however it was typed.
   */
  private static void forEachWord(String text, Consumer<String> taker) {
    Tokenizer.forEachWord(
        text,
        word -> {
          if (!word.contains(NIKHAHIT)) {
            taker.accept(word.replace(DOTLESS_I, 'i'));
            return;
          }
          taker.accept(TONE_AFTER_NIKHAHIT.matcher(word.replace(SARA_AA, "")).replaceAll("$2$1"));
          if (word.contains(SARA_AA)) {
            taker.accept(SARA_AA);
          }
        });
  }

  private static boolean isThai(String word) {
    return UScript.getScript(word.codePointAt(0)) == UScript.THAI
        && UCharacter.isLetter(word.codePointAt(0));
  }
}

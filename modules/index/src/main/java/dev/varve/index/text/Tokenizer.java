package dev.varve.index.text;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UCharacterCategory;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.text.Normalizer2;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a text into words: runs of letters and digits, without case or accents. In a script that is
 * written without spaces, each character is a word.
 *
 * <p>Past answers and stored indexes depend on every detail here, so none may change. That is why
 * it asks a pinned ICU, and never the JDK, whose Unicode differs from peer to peer. Each character
 * is folded by itself, which keeps the time linear and lets a test pin them all.
 */
public final class Tokenizer {
  /** Stored with each index. A reader passes over an index of another version. */
  public static final int VERSION = 1;

  private enum Kind {
    SEPARATOR,
    LETTER,
    /** Belongs to the word before it, if there is one. */
    MARK,
    WHOLE_WORD
  }

  private record Folded(Kind kind, String text) {}

  /** Longer than any word of a search or of an index, so cutting one here changes no answer. */
  private static final int LONGEST_WORD = 1 << 15;

  private static final int ZERO_WIDTH_SPACE = 0x200B;
  private static final int APOSTROPHE_LETTER = 0x2BC;
  private static final Folded SEPARATOR = new Folded(Kind.SEPARATOR, "");
  private static final Normalizer2 CASELESS =
      Normalizer2.getInstance(null, "nfkc_cf", Normalizer2.Mode.DECOMPOSE);

  /** Threads may race to fill a place, since they put equal records there. */
  private static final @Nullable Folded[] KNOWN = new Folded[1 << 16];

  private Tokenizer() {}

  public static List<String> words(String text) {
    List<String> words = new ArrayList<>();
    forEachWord(text, words::add);
    return words;
  }

  public static void forEachWord(String text, Consumer<String> taker) {
    StringBuilder word = new StringBuilder();
    boolean takesLetters = false;
    for (int at = 0; at < text.length(); ) {
      int c = text.codePointAt(at);
      at += Character.charCount(c);
      Folded next = c < KNOWN.length ? known(c) : fold(c);
      if (next.kind != Kind.MARK) {
        if (!word.isEmpty() && !(takesLetters && next.kind == Kind.LETTER)) {
          taker.accept(word.toString());
          word.setLength(0);
        }
        takesLetters = next.kind == Kind.LETTER;
      } else if (word.isEmpty()) {
        continue;
      }
      if (word.length() >= LONGEST_WORD) {
        continue;
      }
      if (next.text.length() == 1) {
        word.append(next.text.charAt(0));
      } else {
        word.append(next.text);
      }
    }
    if (!word.isEmpty()) {
      taker.accept(word.toString());
    }
  }

  private static Folded known(int c) {
    Folded folded = KNOWN[c];
    if (folded == null) {
      folded = fold(c);
      KNOWN[c] = folded;
    }
    return folded;
  }

  private static Folded fold(int c) {
    Kind kind = kindOf(c);
    if (kind == Kind.SEPARATOR) {
      return SEPARATOR;
    }
    int[] kept =
        CASELESS
            .normalize(Character.toString(c))
            .codePoints()
            .filter(part -> !isAccent(part))
            .toArray();
    // A wide Latin letter joins others, and a narrow kana does not, just as what each stands for.
    boolean isNumeral = UCharacter.getType(c) == UCharacterCategory.OTHER_NUMBER;
    kind = kept.length == 0 ? Kind.MARK : isNumeral ? kind : kindOf(kept[0]);
    return kind == Kind.SEPARATOR ? SEPARATOR : new Folded(kind, new String(kept, 0, kept.length));
  }

  private static Kind kindOf(int c) {
    if (c == ZERO_WIDTH_SPACE || c == APOSTROPHE_LETTER) {
      return Kind.SEPARATOR;
    }
    return switch (UCharacter.getType(c)) {
      case UCharacterCategory.UPPERCASE_LETTER,
          UCharacterCategory.LOWERCASE_LETTER,
          UCharacterCategory.TITLECASE_LETTER,
          UCharacterCategory.DECIMAL_DIGIT_NUMBER ->
          Kind.LETTER;
      case UCharacterCategory.OTHER_LETTER,
          UCharacterCategory.MODIFIER_LETTER,
          UCharacterCategory.LETTER_NUMBER ->
          isWrittenWithoutSpaces(c) ? Kind.WHOLE_WORD : Kind.LETTER;
      case UCharacterCategory.OTHER_NUMBER -> Kind.WHOLE_WORD;
      case UCharacterCategory.NON_SPACING_MARK,
          UCharacterCategory.COMBINING_SPACING_MARK,
          UCharacterCategory.FORMAT ->
          Kind.MARK;
      default -> Kind.SEPARATOR;
    };
  }

  private static boolean isWrittenWithoutSpaces(int c) {
    int lineBreak = UCharacter.getIntPropertyValue(c, UProperty.LINE_BREAK);
    return lineBreak == UCharacter.LineBreak.IDEOGRAPHIC
        || lineBreak == UCharacter.LineBreak.CONDITIONAL_JAPANESE_STARTER
        || lineBreak == UCharacter.LineBreak.NONSTARTER
        || lineBreak == UCharacter.LineBreak.COMPLEX_CONTEXT;
  }

  /** The combining classes that are left are of marks which spell, such as Thai's vowels. */
  private static boolean isAccent(int c) {
    int combiningClass = UCharacter.getCombiningClass(c);
    return combiningClass >= 200 || (combiningClass >= 10 && combiningClass <= 36);
  }
}

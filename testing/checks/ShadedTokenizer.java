import dev.varve.index.text.Tokenizer;
import java.util.List;

/** The published jar keeps only some of ICU's data, which must be all that the tokenizer needs. */
class ShadedTokenizer {
  public static void main(String[] args) {
    List<String> words = Tokenizer.words("Zoë STRAßE 東京");
    if (!words.equals(List.of("zoe", "strasse", "東", "京"))) {
      throw new AssertionError(words);
    }
  }
}

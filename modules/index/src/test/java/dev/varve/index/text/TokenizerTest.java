package dev.varve.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class TokenizerTest {
  @Test
  void wordsAreLettersAndDigitsWithoutCaseOrAccents() {
    assertThat(Tokenizer.words("Zoë’s car, C-4242: Straße İzmir ΚΩΣ"))
        .containsExactly("zoe", "s", "car", "c", "4242", "strasse", "izmir", "κωσ");
    assertThat(Tokenizer.words("Zoe\u0308 sky\u00ADlight ﬁre ＨＡＩＬ Acme™ 1½ a\u200Bb"))
        .containsExactly("zoe", "skylight", "fire", "hail", "acme", "1", "1⁄2", "a", "b");
    assertThat(Tokenizer.words(" \0 … 🌧 \u0301 \uD800")).isEmpty();
  }

  @Test
  void withoutSpacesEachCharacterIsAWord() {
    assertThat(Tokenizer.words("東京のhail")).containsExactly("東", "京", "の", "hail");
    assertThat(Tokenizer.words("ｶﾞﾗｽ")).isEqualTo(Tokenizer.words("ガラス"));
    assertThat(Tokenizer.words("ガラス")).hasSize(3).isNotEqualTo(Tokenizer.words("カラス"));
    assertThat(Tokenizer.words("우박 피해 ओले गिरे")).hasSize(4);
  }

  /** If this fails, past answers have changed. Undo the change to the tokenizer or to ICU. */
  @Test
  void everyCharacterIsFrozen() {
    CRC32C digest = new CRC32C();
    for (int c = 0; c <= Character.MAX_CODE_POINT; c++) {
      String alone = Character.toString(c);
      String words = String.join(" ", Tokenizer.words(alone + " a" + alone + "b"));
      digest.update((words + "\n").getBytes(StandardCharsets.UTF_8));
    }
    assertThat(digest.getValue()).isEqualTo(3822777599L);
  }
}

package dev.varve.model.merkle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.VarveException;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CheckpointTest {
  private static final SigningKey KEY = SigningKey.generate(new UUID(1, 2));
  private static final Checkpoint SIGNED = KEY.sign(7, Hash.leaf(new byte[] {7}));

  /** The example in the documentation of golang.org/x/mod/sumdb/note. */
  @Test
  void signsAsTheReferenceImplementationDoes() {
    String pair =
        """
        PRIVATE+KEY+PeterNeumann+c74f20a3+AYEKFALVFGyNhPJEMzD1QIDr+Y7hfZx09iUvxdXHKDFz
        PeterNeumann+c74f20a3+ARpc2QcUPDhMQegwxbzhKqiBfsVkmqq/LDE4izWy10TW
        """;
    String text =
        """
        If you think cryptography is the answer to your problem,
        then you don't know what your problem is.
        """;
    SigningKey key = SigningKey.parse(pair);
    assertThat(key.reveal()).isEqualTo(pair);
    assertThat(key.signature(text))
        .isEqualTo(
            "— PeterNeumann x08go/ZJkuBS9UG/SffcvIAQxVBtiFupLLr8pAcElZInNIuGUgYN1FFYC2pZSNXgKvqfqdng"
                + "otpRZb6KE6RyyBwJnAM=");
  }

  @Test
  void survivesAnEditorAndAWitness() {
    String saved = "\uFEFF" + (SIGNED + "— witness.example AAAAAAAA\n\n").replace("\n", "\r\n");
    Checkpoint read = Checkpoint.parse(saved);
    PublicKey.parse("\uFEFF" + KEY.publicKey() + "\r\n").check(read);
    assertThat(read.body()).isEqualTo(SIGNED.body());
  }

  @Test
  void noChangedCharacterGivesAnotherValidStatement() {
    String text = SIGNED.toString();
    for (int i = 0; i < text.length(); i++) {
      String changed = text.substring(0, i) + (char) (text.charAt(i) ^ 1) + text.substring(i + 1);
      try {
        Checkpoint read = Checkpoint.parse(changed);
        KEY.publicKey().check(read);
        // Base64 has spare bits, and the final line break is optional.
        assertThat(read.body()).isEqualTo(SIGNED.body());
      } catch (VarveException refused) {
        assertThat(refused.getMessage()).contains("checkpoint");
      }
    }
  }

  @Test
  void anotherKeyOrTheWrongHalfIsNamed() {
    assertThatThrownBy(() -> SigningKey.generate(new UUID(1, 2)).publicKey().check(SIGNED))
        .hasMessageContaining("no valid signature");
    assertThatThrownBy(() -> SigningKey.generate(new UUID(1, 3)).publicKey().check(SIGNED))
        .hasMessageContaining("the key is for");
    assertThatThrownBy(() -> PublicKey.parse(KEY.reveal())).hasMessageContaining("secret key");
  }
}

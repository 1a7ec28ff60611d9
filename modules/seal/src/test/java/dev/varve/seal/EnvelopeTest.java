package dev.varve.seal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.Bytes;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class EnvelopeTest {
  private static final UUID SUBJECT = UUID.fromString("6f1c2a0e-8a57-4f0b-9d0c-3b7e5a1d9c42");
  private static final byte[] SECRET =
      HexFormat.of()
          .parseHex(
              "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f202122232425262728292a2b2c2d2e2f303132333435363738393a3b3c3d3e3f");
  private static final Key KEY = new Key(SECRET);

  /** OpenSSL made these, from the format's description. Users' stores depend on them. */
  @Test
  void theBytesNeverChange() {
    assertThat(HexFormat.of().formatHex(Envelope.seal(KEY, SUBJECT, 77, "Zoë").toArray()))
        .isEqualTo(
            "565345016f1c2a0e8a574f0b9d0c3b7e5a1d9c42e039e1ead9c311067f8c6c66dee11965d74c6c51372d535fda1cc1854a1f65952dbb81bff69b026ca8b82b130a75dee0");
    assertThat(
            HexFormat.of()
                .formatHex(new KeyStore.Settings(SECRET, Duration.ZERO).hash("value 77", "Zoë")))
        .isEqualTo("4156d8a5520ddd4f5b59ea9523548ed1");
  }

  @Test
  void everyTextComesBackAndShowsOnlyItsRoughLength() {
    for (String end : List.of("", "\0", "\u0080", "😀")) {
      for (int length = 0; length < 70; length++) {
        String text = "x".repeat(length) + end;
        Bytes sealed = Envelope.seal(KEY, SUBJECT, 77, text);
        assertThat(Envelope.open(KEY, SUBJECT, 77, sealed)).isEqualTo(text);
        assertThat(sealed.length()).isIn(68, 100, 132);
      }
    }
  }

  @Test
  void aTextThatWouldNotComeBackIsRefused() {
    assertThatThrownBy(() -> Envelope.seal(KEY, SUBJECT, 77, "\ud83d"))
        .hasMessageContaining("surrogate");
  }
}

package dev.varve.seal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class KeyTest {
  private static final UUID SUBJECT = UUID.fromString("6f1c2a0e-8a57-4f0b-9d0c-3b7e5a1d9c42");
  private static final byte[] SECRET =
      HexFormat.of()
          .parseHex(
              "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f202122232425262728292a2b2c2d2e2f303132333435363738393a3b3c3d3e3f");
  private static final Key KEY = new Key(SECRET);

  /** OpenSSL made these, from the format's description. Users' stores depend on them. */
  @Test
  void theBytesNeverChange() {
    assertThat(HexFormat.of().formatHex(KEY.seal(SUBJECT, 77, Key.encode("Zoë"))))
        .isEqualTo(
            "565345016f1c2a0e8a574f0b9d0c3b7e5a1d9c422920d36a33b650087d5913dd58550fb49bc6b415c75060d221201103edc853a34e82cb40a4479ada82f94a957cf6e634");
    assertThat(HexFormat.of().formatHex(new Secret(SECRET).hash(77, "Zoë")))
        .isEqualTo("5e47f61e83b7bd14d53770e549c28ee5");
  }

  @Test
  void everyTextComesBackAndShowsOnlyItsRoughLength() {
    for (String end : List.of("", "\0", "\u0080", "😀")) {
      for (int length = 0; length < 70; length++) {
        String text = "x".repeat(length) + end;
        byte[] sealed = KEY.seal(SUBJECT, 77, Key.encode(text));
        assertThat(KEY.open(SUBJECT, 77, sealed)).isEqualTo(Key.encode(text));
        assertThat(sealed.length).isIn(68, 100, 132);
      }
    }
  }

  @Test
  void aTextThatWouldNotComeBackIsRefused() {
    assertThatThrownBy(() -> Key.encode("\ud83d")).hasMessageContaining("surrogate");
  }
}

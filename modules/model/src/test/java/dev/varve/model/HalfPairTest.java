package dev.varve.model;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class HalfPairTest {
  @Test
  void noTextIsSentAsAnotherText() {
    String cut = "a/b\ud83d";
    for (Object value : List.of(cut, URI.create(cut), new Keyword(cut), new Symbol(cut))) {
      assertThatThrownBy(() -> ValueCodec.write(new ByteWriter(), value))
          .hasMessageContaining("half a surrogate pair");
    }
  }
}

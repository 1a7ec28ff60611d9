package dev.varve.server.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FormatTest {
  @Test
  void anEnvelopeHasTheFieldsOnBothSidesOfTheResultAndNoneFromInside() {
    String reply =
        """
        {"t": 9, "db": "é", "result": [{"t": 1, "next": 2, "v": "]}"}], "next": 4}
        """;
    assertThat(Format.JSON.readEnvelope(reply.getBytes(StandardCharsets.UTF_8)))
        .isEqualTo(Map.of("t", 9L, "db", "é", "next", 4L));
  }
}

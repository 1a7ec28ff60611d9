package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.TxRequest;
import dev.varve.model.codec.Codec;
import java.util.List;
import org.junit.jupiter.api.Test;

class DoubtTest {
  private final TxRequest plain = TxRequest.of(List.of(List.of("x/f", 1000L))).withKey("k");
  private final TxRequest doubted = new Doubt(7, Long.MAX_VALUE).on(plain);

  @Test
  void travelsWithARequestAndLeavesItsDigest() {
    assertThat(EncodedRequest.of(doubted).decode()).isEqualTo(doubted);
    assertThat(EncodedRequest.of(doubted).digest()).isEqualTo(EncodedRequest.of(plain).digest());
  }

  @Test
  void anEmptyRequestIsNotTakenForOne() {
    TxRequest empty = TxRequest.of(List.of()).withReason("a reason that is longer than a doubt");
    assertThat(EncodedRequest.of(empty).decode()).isEqualTo(empty);
  }

  @Test
  void theDecoderOfEarlierReleasesRefusesIt() {
    assertThatThrownBy(() -> Codec.of(TxRequest.class).decode(EncodedRequest.of(doubted).body()))
        .hasMessageContaining("left over");
  }
}

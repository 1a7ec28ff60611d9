package dev.varve.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Unordered;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TaggedSetTest {
  @Test
  void aSetOfTypedJsonReachesARelayAsASet() {
    byte[] sent = DataCodec.arguments(List.of(new Unordered(List.of(51L, 7L))));
    assertThat(DataCodec.decode(sent)).containsExactly(Set.of(7L, 51L));
  }
}

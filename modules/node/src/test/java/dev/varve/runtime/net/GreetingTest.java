package dev.varve.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.runtime.Acquaintances;
import dev.varve.runtime.Era;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.util.Arrays;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each release's greeting is the start of the next one's. */
class GreetingTest {
  private static final int BYTES_OF_0_4 = 21;
  private static final int BYTES_OF_0_5 = 29;
  private static final int BYTES_OF_0_6 = 45;

  private final Greeting greeting =
      new Greeting(new UUID(1, 2), Era.ANY, Acquaintances.of(new SimWorld(1).host("a", Role.PEER)));
  private final byte[] own = greeting.write(new ByteWriter()).toArray();

  private Network.Caller hear(int bytes) {
    return greeting.check(
        new ByteReader(Arrays.copyOf(own, bytes)), new Network.Caller("b", Role.STORAGE));
  }

  @ParameterizedTest
  @ValueSource(ints = {BYTES_OF_0_4, BYTES_OF_0_5})
  void anOlderReleaseIsRefused(int bytes) {
    assertThatThrownBy(() -> hear(bytes)).hasMessageContainingAll("0.5.0 or earlier", "upgrade b");
  }

  @Test
  void thePreviousReleaseIsToldFromThisOne() {
    assertThat(hear(BYTES_OF_0_6).isPreviousRelease()).isTrue();
    assertThat(hear(own.length).isPreviousRelease()).isFalse();
  }
}

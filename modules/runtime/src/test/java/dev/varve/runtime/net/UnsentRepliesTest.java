package dev.varve.runtime.net;

import static dev.varve.runtime.net.UnsentReplies.LARGE_BYTES;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class UnsentRepliesTest {
  private final AtomicLong nowNs = new AtomicLong();
  private final UnsentReplies unsent =
      new UnsentReplies(3L * LARGE_BYTES, unused -> {}, nowNs::get);
  private final Channel first = new EmbeddedChannel();
  private final Channel second = new EmbeddedChannel();

  @Test
  void allConnectionsShareTheBudgetUntilTheirRepliesAreSent() {
    ChannelPromise sent = requireNonNull(unsent.admit(first, 2 * LARGE_BYTES));
    assertThat(fits(second, 2 * LARGE_BYTES)).isFalse();
    assertThat(fits(second, LARGE_BYTES)).isTrue();
    assertThat(fits(second, LARGE_BYTES - 1)).isTrue();

    sent.setSuccess();

    assertThat(fits(second, 2 * LARGE_BYTES)).isTrue();
  }

  @Test
  void aReplyThatIsLargerThanTheBudgetGoesAlone() {
    assertThat(fits(first, 30 * LARGE_BYTES)).isTrue();
    assertThat(fits(second, LARGE_BYTES)).isFalse();
  }

  @Test
  void aCallerThatTakesNothingIsCutOffOnceOthersNeedTheRoom() {
    assertThat(fits(first, 2 * LARGE_BYTES)).isTrue();
    assertThat(fits(second, 2 * LARGE_BYTES)).isFalse();
    nowNs.set(UnsentReplies.PATIENCE.toNanos() + 1);
    assertThat(fits(second, LARGE_BYTES)).isTrue();
    assertThat(first.isOpen()).isTrue();

    assertThat(fits(second, LARGE_BYTES)).isFalse();

    assertThat(first.isOpen()).isFalse();
    assertThat(second.isOpen()).isTrue();
  }

  @Test
  void aPausedCallerMakesWayWellWithinAReadsTime() {
    assertThat(fits(first, 2 * LARGE_BYTES)).isTrue();
    assertThat(fits(second, 2 * LARGE_BYTES)).isFalse();
    assertThat(first.isOpen()).isTrue();
    nowNs.set(UnsentReplies.STALL.toNanos() + 1);

    assertThat(fits(second, 2 * LARGE_BYTES)).isFalse();

    assertThat(first.isOpen()).isFalse();
  }

  private boolean fits(Channel channel, int bytes) {
    return unsent.admit(channel, bytes) != null;
  }
}

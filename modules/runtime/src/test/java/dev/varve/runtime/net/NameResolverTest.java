package dev.varve.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NameResolverTest {
  private static final InetAddress FIRST = InetAddress.ofLiteral("127.0.0.11");
  private static final InetAddress SECOND = InetAddress.ofLiteral("127.0.0.12");

  private final AtomicInteger lookUps = new AtomicInteger();
  private volatile CompletableFuture<InetAddress> answer = new CompletableFuture<>();
  private final NameResolver resolver =
      new NameResolver(this::lookUp, Thread.ofPlatform().daemon().factory());

  @AfterEach
  void close() {
    answer.complete(FIRST);
    resolver.close();
  }

  @Test
  void aSilentResolverHoldsUpNeitherTheCallerNorOtherNames() {
    CompletableFuture<InetAddress> first = resolver.resolve("s1");
    CompletableFuture<InetAddress> again = resolver.resolve("s1");
    assertThat(resolver.resolve("prompt").join()).isEqualTo(SECOND);
    assertThat(resolver.resolve("127.0.0.12")).isCompletedWithValue(SECOND);
    assertThat(first).isNotDone();

    answer.complete(FIRST);
    assertThat(first.join()).isEqualTo(FIRST);
    assertThat(again.join()).isEqualTo(FIRST);
    assertThat(lookUps).hasValue(1);
  }

  @Test
  void theLastAddressServesWhileLookUpsFailOrHangAndUntilANewOneComes() {
    answer.complete(FIRST);
    resolver.resolve("s1").join();
    answer = CompletableFuture.failedFuture(new UnknownHostException());
    assertThat(resolver.resolve("s1").join()).isEqualTo(FIRST);
    answer = new CompletableFuture<>();
    assertThat(resolver.resolve("s1").join()).isEqualTo(FIRST);

    answer.complete(SECOND);
    while (!resolver.resolve("s1").join().equals(SECOND)) {
      Thread.onSpinWait();
    }
  }

  @Test
  void aNameThatNeverResolvedFailsWithTheCause() {
    answer.completeExceptionally(new UnknownHostException());
    assertThatThrownBy(() -> resolver.resolve("s1").join()).hasMessageContaining("s1 is unknown");
  }

  private InetAddress lookUp(String host) throws UnknownHostException {
    if (host.equals("prompt")) {
      return SECOND;
    }
    lookUps.incrementAndGet();
    CompletableFuture<InetAddress> awaited = answer;
    if (awaited.handle((_, failure) -> failure != null).join()) {
      throw new UnknownHostException(host + " is unknown");
    }
    return awaited.join();
  }
}

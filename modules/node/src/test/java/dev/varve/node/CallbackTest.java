package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Subscription;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallbackTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);

  /** Nothing ends the wait but the close, since the basis never comes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListenersCallFailsAsAnyOtherAtAClose(boolean ofAWrite, @TempDir Path dir) {
    Connection varve = Embedded.open(dir);
    CompletableFuture<Thread> caller = new CompletableFuture<>();
    CompletableFuture<Throwable> thrown = new CompletableFuture<>();
    Thread test = Thread.currentThread();
    Runnable waits =
        () -> {
          if (!Thread.currentThread().equals(test) && caller.complete(Thread.currentThread())) {
            thrown.complete(
                catchThrowable(() -> varve.db(Basis.NEWEST.atLeast(1_000_000).within(LIMIT))));
          }
        };
    if (!ofAWrite) {
      varve.subscribe(0, _ -> waits.run());
    }
    while (!caller.isDone()) {
      var unused =
          varve
              .transactAsync(TxRequest.of(List.of()), null, LIMIT)
              .thenRun(ofAWrite ? waits : () -> {});
      varve.transact(List.of());
    }
    while (caller.join().getState() == Thread.State.RUNNABLE) {
      Thread.onSpinWait();
    }
    varve.close();
    assertThat(thrown.join()).isInstanceOf(VarveException.class);
  }

  @Test
  void aSubscriptionThatIsClosedBeforeItsConnectionEndsWithItsLastNumber(@TempDir Path dir) {
    CompletableFuture<Long> handled = new CompletableFuture<>();
    List<Subscription> subscriptions = new ArrayList<>();
    try (Connection varve = Embedded.open(dir)) {
      varve.transact(List.of());
      subscriptions.add(varve.subscribe(0, transaction -> handled.complete(transaction.t())));
      handled.join();
      for (int i = 0; i < 50; i++) {
        subscriptions.add(varve.subscribe(1, _ -> {}));
      }
      subscriptions.forEach(Subscription::close);
    }
    assertThat(subscriptions).map(one -> one.ended().join()).containsOnly(1L);
  }

  @Test
  void aCallbackMayReadTheDatabaseWithItsTransaction(@TempDir Path dir) {
    try (Connection varve = Embedded.open(dir)) {
      for (long t = 1; t <= 10; t++) {
        assertThat(
                varve
                    .transactAsync(TxRequest.of(List.of()), null, LIMIT)
                    .thenApply(_ -> varve.db().t())
                    .join())
            .isEqualTo(t);
      }
    }
  }
}

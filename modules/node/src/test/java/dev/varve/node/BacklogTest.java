package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Database;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An application starts reads faster than they end. */
class BacklogTest {
  private static final List<String> CLAIM = List.of("claim/number", "C-1");

  @Test
  void waitsForANewerBasisAreBoundedAndKeepNoReadOut(@TempDir Path folder)
      throws InterruptedException {
    try (Claims claims = new Claims(folder)) {
      Database db = claims.varve.db();
      Basis next = Basis.NEWEST.atLeast(db.t() + 1).within(Duration.ofMinutes(5));
      CountDownLatch refusals = new CountDownLatch(1000);

      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        try {
          for (int i = 0; i < 20_000; i++) {
            threads.execute(() -> {
              try {
                claims.varve.db(next);
              } catch (VarveException e) {
                if (e.code() == ErrorCode.OVERLOADED) {
                  refusals.countDown();
                }
              }
            });
          }
          assertThat(refusals.await(1, TimeUnit.MINUTES)).isTrue();
          assertThat(claims.varve.db().pull("[*]", CLAIM)).isNotEmpty();
        } finally {
          claims.varve.transact("[{:claim/number \"C-4\"}]");
        }
      }

      assertThat(claims.varve.db(next).t()).isEqualTo(db.t() + 1);
    }
  }
}

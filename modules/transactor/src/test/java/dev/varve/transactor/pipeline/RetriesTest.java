package dev.varve.transactor.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Batch;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import dev.varve.model.TxRequest;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.tx.Author;
import dev.varve.tx.protocol.EncodedRequest;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetriesTest {
  private static final int TRANSACTIONS = 24;

  private final List<WeakReference<Frame>> read = new ArrayList<>();
  private long held = -1;

  /** Gives one transaction of 4 MB at a time, and counts those still in memory at the last. */
  private final class LargeLog implements StoredDatabase {
    @Override
    public CompletableFuture<Opened> newest() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Batch> log(long afterT, int maxBytes) {
      long t = afterT + 1;
      if (t == TRANSACTIONS) {
        System.gc();
        held = read.stream().filter(frame -> frame.get() != null).count();
      }
      Datom text = new Datom(1 << 20, BuiltIns.DOC, "x".repeat(4_000_000), t, false);
      Frame frame = new Frame.Body(List.of(text)).frame(t, t, List.of(), Map.of(), 0);
      read.add(new WeakReference<>(frame));
      return CompletableFuture.completedFuture(new Batch(List.of(frame), new Position(t, t, true)));
    }
  }

  @Test
  void anImportThatIsRunAgainDoesNotHoldAllItsTransactionsAtOnce() {
    SimWorld world = new SimWorld(1);
    Host host = world.host("a", Role.TRANSACTOR);
    List<Attempt> attempts = new ArrayList<>();
    for (int t = 1; t <= TRANSACTIONS; t++) {
      EncodedRequest request = EncodedRequest.of(TxRequest.of(List.of()).withKey("k" + t));
      attempts.add(new Attempt(request, new Author("ann", false), new Origin.Numbered(0)));
      attempts.getLast().saved = Ids.transaction(t);
    }

    new Retries(host, new LargeLog()).check(attempts);

    assertThat(attempts).allMatch(attempt -> attempt.refusal != null);
    assertThat(held).isBetween(0L, 8L);
  }
}

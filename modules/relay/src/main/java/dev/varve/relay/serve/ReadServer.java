package dev.varve.relay.serve;

import dev.varve.db.Db;
import dev.varve.feed.Follower;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.feed.RelayProtocol.Hint;
import dev.varve.feed.RelayProtocol.News;
import dev.varve.feed.RelayProtocol.Poll;
import dev.varve.feed.RelayProtocol.Read;
import dev.varve.feed.RelayProtocol.Reply;
import dev.varve.feed.RelayProtocol.Status;
import dev.varve.feed.Timed;
import dev.varve.model.Position;
import dev.varve.relay.store.RelayDb;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;

/**
 * Answers peers' requests for histories, dates and the news. A claim that is in memory is answered
 * on the network thread that received the request. Thread-safe.
 */
public final class ReadServer {
  /** A request for up to so many keys is quick enough to start on a network thread. */
  private static final int FEW_KEYS = 8;

  private static final int MOST_COUNTED_ROUNDS = 3;
  private static final long MOST_HOLD_MS = 1000;

  private final RelayDb db;
  private final Follower follower;
  private final SchemaLog schemaLog;
  private final Gate gate;
  private final List<LongAdder> byRounds = new ArrayList<>();
  private final LongAdder reads;

  public ReadServer(Host host, RelayDb db, Follower follower, Gate gate) {
    this.db = db;
    this.follower = follower;
    this.gate = gate;
    this.schemaLog = new SchemaLog(host);
    this.reads =
        host.metrics().counter("relay_reads", "Peers' requests for histories, dates or news");
    for (int rounds = 0; rounds <= MOST_COUNTED_ROUNDS; rounds++) {
      byRounds.add(
          host.metrics()
              .counter(
                  "relay_entities_rounds_" + rounds,
                  "Peers' requests for whole entities that waited for storage so many times in a row"));
    }
  }

  public long count() {
    return reads.sum();
  }

  public CompletableFuture<Reply> read(Timed<Read> call) {
    reads.increment();
    return gate.reach(call.request().t())
        .thenCompose(view ->
            call.request().wants().size() <= FEW_KEYS
                ? gather(call, gate.claims, view.db())
                : gate.lists
                    .spawn(call, Gate.TASK_BYTES, () -> gather(call, gate.lists, view.db()))
                    .thenCompose(reply -> reply));
  }

  public CompletableFuture<News> poll(Poll poll) {
    reads.increment();
    Duration hold = Duration.ofMillis(Math.min(poll.holdMs(), MOST_HOLD_MS));
    return hold.isZero() && !poll.urgent()
        ? news(poll)
        : follower.within(poll.goal(), hold, poll.urgent()).thenCompose(_ -> news(poll));
  }

  private CompletableFuture<News> news(Poll poll) {
    Follower.View view = follower.view();
    Status status = new Status(db.indexedT(), db.noveltyDatoms(), follower.writer());
    List<Hint> hints = new ArrayList<>();
    Timed<Poll> call = new Timed<>(Timed.UNKNOWN, Timed.Priority.CLAIM, poll);
    List<Found> written =
        poll.bringsWritten() && poll.goal().t() <= view.db().t()
            ? new Multiget(db, view.db(), gate, gate.guesses, call)
                .writtenBy(poll.goal().t(), hints)
            : List.of();
    return schemaLog
        .after(poll.schemaT(), view.db())
        .thenApply(schema -> new News(db.head(view), status, schema, written, hints));
  }

  /** Looks up the date beside the histories, so that a cold one costs no further round trip. */
  private CompletableFuture<Reply> gather(Timed<Read> call, Admission room, Db newest) {
    Read read = call.request();
    boolean isDated = read.micros() != Position.NEVER;
    long recentT = isDated ? db.stamps.now().tAt(read.micros(), read.t()) : -1;
    CompletableFuture<Long> dated =
        !isDated || recentT >= 0
            ? CompletableFuture.completedFuture(recentT)
            : room.admit(
                call, Gate.FETCH_BYTES, () -> db.tiered.tAt(read.micros(), read.t(), List.of()));
    int dateRounds = dated.isDone() ? 0 : 1;
    long firstT =
        !isDated || read.judged()
            ? read.t()
            : dated.state() == Future.State.SUCCESS ? dated.resultNow() : Multiget.ALL;
    Multiget multiget = new Multiget(db, newest, gate, room, call);
    return multiget
        .gather(read.wants(), firstT)
        .thenCombine(
            dated,
            (found, dateT) -> {
              if (read.judged()) {
                multiget.addOwners();
              }
              if (multiget.readsFamily()) {
                byRounds
                    .get(Math.clamp(multiget.rounds(), dateRounds, MOST_COUNTED_ROUNDS))
                    .increment();
              }
              return new Reply(db.head(follower.view()), dateT, found);
            });
  }
}

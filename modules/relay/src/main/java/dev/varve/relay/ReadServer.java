package dev.varve.relay;

import dev.varve.db.Db;
import dev.varve.feed.Follower;
import dev.varve.feed.RelayProtocol.Date;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.feed.RelayProtocol.Heard;
import dev.varve.feed.RelayProtocol.News;
import dev.varve.feed.RelayProtocol.Read;
import dev.varve.feed.RelayProtocol.Reply;
import dev.varve.feed.RelayProtocol.Status;
import dev.varve.feed.RelayProtocol.Wait;
import dev.varve.feed.Timed;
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
final class ReadServer {
  /** A request for up to so many keys is quick enough to start on a network thread. */
  private static final int FEW_KEYS = 8;

  /** A peer that is further behind has to ask anew about every key that it has cached. */
  private static final int MOST_DATOMS_IN_NEWS = 1 << 19;

  private static final int MOST_INSTANTS = 1 << 17;
  private static final int MOST_COUNTED_ROUNDS = 3;
  private static final long MOST_HOLD_MS = 1000;

  private final RelayDb db;
  private final Follower follower;
  private final FamilyLoader loader;
  private final SchemaLog schemaLog;
  private final Gate gate;
  private final List<LongAdder> byRounds = new ArrayList<>();
  private final LongAdder reads;

  ReadServer(Host host, RelayDb db, Follower follower, FamilyLoader loader, Gate gate) {
    this.db = db;
    this.follower = follower;
    this.loader = loader;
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

  CompletableFuture<Reply> read(Timed<Read> call) {
    reads.increment();
    Wait until = call.request().until();
    if (!isPoll(call.request())) {
      return gate.reach(until.goal().t()).thenCompose(view -> answer(call, view));
    }
    Duration hold = Duration.ofMillis(Math.min(until.holdMs(), MOST_HOLD_MS));
    if (hold.isZero() && !until.urgent()) {
      return answer(call, follower.view());
    }
    return follower
        .within(until.goal(), hold, until.urgent())
        .thenCompose(_ -> answer(call, follower.view()));
  }

  private static boolean isPoll(Read request) {
    return request.wants().isEmpty() && request.date() == null;
  }

  private CompletableFuture<Reply> answer(Timed<Read> call, Follower.View view) {
    Read request = call.request();
    Heard heard = request.heard();
    long t = view.db().t();
    long[] changed = db.tiered.changedKeys(heard.topics(), heard.t(), t, MOST_DATOMS_IN_NEWS);
    Status status =
        new Status(
            view.position(),
            view.db().nextFamily() - 1,
            db.indexedT(),
            db.noveltyDatoms(),
            follower.writer(),
            loader.isWarm());
    return schemaLog
        .after(heard.schemaT(), view.db())
        .thenCompose(schema -> {
          News news =
              new News(
                  status,
                  schema,
                  changed,
                  t - heard.t() > MOST_INSTANTS ? new long[0] : db.tiered.instants(heard.t(), t));
          if (isPoll(request)) {
            Wait until = request.until();
            List<Found> written =
                until.bringsWritten() && until.goal().t() <= t
                    ? new Multiget(db, view.db(), gate, gate.guesses, call)
                        .writtenBy(until.goal().t())
                    : List.of();
            return CompletableFuture.completedFuture(new Reply(news, written, -1));
          }
          return request.wants().size() <= FEW_KEYS
              ? gather(call, gate.claims, view.db(), news)
              : gate.lists
                  .spawn(call, Gate.TASK_BYTES, () -> gather(call, gate.lists, view.db(), news))
                  .thenCompose(reply -> reply);
        });
  }

  /** Looks up the date beside the histories, so that a cold one costs no further round trip. */
  private CompletableFuture<Reply> gather(Timed<Read> call, Admission room, Db newest, News news) {
    Read request = call.request();
    Date date = request.date();
    long recentT = date == null ? -1 : db.tiered.recentTAt(date.instantMicros(), date.upToT());
    CompletableFuture<Long> dated =
        date == null || recentT >= 0
            ? CompletableFuture.completedFuture(recentT)
            : room.admit(
                call,
                Gate.FETCH_BYTES,
                () -> db.tiered.tAt(date.instantMicros(), date.upToT(), List.of()));
    int dateRounds = dated.isDone() ? 0 : 1;
    Multiget multiget = new Multiget(db, newest, gate, room, call);
    return multiget
        .gather(request.wants(), dated.state() == Future.State.SUCCESS ? dated.resultNow() : -1)
        .thenCombine(
            dated,
            (found, dateT) -> {
              if (multiget.readsFamily()) {
                byRounds
                    .get(Math.clamp(multiget.rounds(), dateRounds, MOST_COUNTED_ROUNDS))
                    .increment();
              }
              return new Reply(news, found, dateT);
            });
  }
}

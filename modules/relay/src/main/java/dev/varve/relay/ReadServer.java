package dev.varve.relay;

import dev.varve.db.Db;
import dev.varve.feed.Follower;
import dev.varve.feed.RelayProtocol.Date;
import dev.varve.feed.RelayProtocol.Heard;
import dev.varve.feed.RelayProtocol.News;
import dev.varve.feed.RelayProtocol.Read;
import dev.varve.feed.RelayProtocol.Reply;
import dev.varve.feed.RelayProtocol.Status;
import dev.varve.feed.RelayProtocol.Wait;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * Answers peers' requests for histories, dates and the news. A claim that is in memory is answered
 * on the network thread that received the request. Thread-safe.
 */
final class ReadServer {
  /** A request for up to so many keys is quick enough to start on a network thread. */
  private static final int FEW_KEYS = 8;

  private static final int MOST_FETCHES = 1024;
  private static final int MOST_CHANGED_KEYS = 1 << 15;
  private static final int MOST_COUNTED_ROUNDS = 3;
  private static final long MOST_HOLD_MS = 1000;

  private final Host host;
  private final RelayDb db;
  private final Follower follower;
  private final FamilyLoader loader;
  private final SchemaLog schemaLog;
  private final Admission fetches;
  private final Admission batches;
  private final List<LongAdder> byRounds = new ArrayList<>();
  private final LongAdder reads;

  /** Takes the admission of long requests, which are refused before any single claim is. */
  ReadServer(Host host, RelayDb db, Follower follower, FamilyLoader loader, Admission batches) {
    this.host = host;
    this.db = db;
    this.follower = follower;
    this.loader = loader;
    this.batches = batches;
    this.schemaLog = new SchemaLog(host);
    this.fetches = new Admission(host, "reads of storage", MOST_FETCHES);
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

  CompletableFuture<Reply> read(Read request) {
    reads.increment();
    Wait until = request.until();
    Duration hold = Duration.ofMillis(Math.min(until.holdMs(), MOST_HOLD_MS));
    return follower.within(until.goal(), hold, until.urgent()).thenCompose(_ -> answer(request));
  }

  private CompletableFuture<Reply> answer(Read request) {
    Follower.View view = follower.view();
    Heard heard = request.heard();
    long t = view.db().t();
    long[] changed = db.tiered.changedKeys(heard.topics(), heard.t(), t, MOST_CHANGED_KEYS);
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
                  changed == null ? new long[0] : db.tiered.instants(heard.t(), t));
          if (t < request.until().goal().t()
              || (request.wants().isEmpty() && request.date() == null)) {
            return CompletableFuture.completedFuture(new Reply(news, List.of(), -1));
          }
          return request.wants().size() <= FEW_KEYS
              ? gather(request, view.db(), news)
              : batches.spawn(() -> host.await(gather(request, view.db(), news)));
        });
  }

  /** Looks up the date beside the histories, so that a cold one costs no further round trip. */
  private CompletableFuture<Reply> gather(Read request, Db newest, News news) {
    Date date = request.date();
    long recentT = date == null ? -1 : db.tiered.recentTAt(date.instantMicros(), date.upToT());
    CompletableFuture<Long> dated =
        date == null || recentT >= 0
            ? CompletableFuture.completedFuture(recentT)
            : fetches.admit(() -> db.tiered.tAt(date.instantMicros(), date.upToT(), List.of()));
    int dateRounds = dated.isDone() ? 0 : 1;
    Multiget multiget = new Multiget(db, newest, fetches);
    return multiget
        .gather(request.wants())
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

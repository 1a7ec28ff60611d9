package dev.varve.relay;

import dev.varve.db.Db;
import dev.varve.db.PastHolders;
import dev.varve.db.Snapshot;
import dev.varve.db.changes.Changes;
import dev.varve.db.changes.HistoryQuery;
import dev.varve.db.history.HeapSize;
import dev.varve.db.memory.Allowance;
import dev.varve.feed.DataCodec;
import dev.varve.feed.QueryProtocol;
import dev.varve.feed.QueryProtocol.Answered;
import dev.varve.feed.QueryProtocol.Ask;
import dev.varve.feed.QueryProtocol.AskHistory;
import dev.varve.feed.QueryProtocol.At;
import dev.varve.feed.Timed;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.query.Answer;
import dev.varve.query.Datalog;
import dev.varve.query.ast.Source;
import dev.varve.runtime.Host;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.storage.Backoff;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs peers' short queries and histories, and declines the rest. One that needs only memory runs
 * on the network thread that received it. Thread-safe.
 */
final class QueryServer {
  private static final int MOST_HISTORY_ROWS = 1 << 14;
  private static final int MOST_HISTORY_BYTES = 2 << 20;

  /** The peer would get these too, or would have room. Any other failure is this relay's own. */
  private static final Set<ErrorCode> DECLINED = EnumSet.of(ErrorCode.INVALID, ErrorCode.TOO_LARGE);

  private final RelayDb db;
  private final Gate gate;
  private final Datalog datalog;
  private final LongAdder answered;
  private final LongAdder declined;

  private QueryServer(Host host, RelayDb db, Gate gate) {
    this.db = db;
    this.gate = gate;
    datalog = Datalog.forShortQueries(host, () -> db.latest().allowance());
    answered =
        host.metrics().counter("relay_queries", "Queries and histories that were run for peers");
    declined =
        host.metrics()
            .counter(
                "relay_queries_declined", "Queries and histories that were left to their peers");
  }

  static void serve(Host host, RelayDb db, Gate gate) {
    QueryServer server = new QueryServer(host, db, gate);
    gate.serve(QueryProtocol.TIMED_QUERY, server::query);
    gate.serve(QueryProtocol.TIMED_HISTORY, server::history);
  }

  private CompletableFuture<Optional<Answered>> query(Timed<Ask> call) {
    return run(call, call.request().at(), true, value -> answer(call.request(), value));
  }

  private CompletableFuture<Optional<HistoryQuery.Result<List<Datom>>>> history(
      Timed<AskHistory> call) {
    return run(call, call.request().at(), false, value -> history(call.request().query(), value));
  }

  private HistoryQuery.Result<List<Datom>> history(HistoryQuery query, Db value) {
    Changes.Page page = query.upTo(MOST_HISTORY_ROWS + 1).page(value);
    if (page.datoms().size() > MOST_HISTORY_ROWS) {
      throw QueryBackend.tooLarge();
    }
    return new HistoryQuery.Result<>(
        value.t(), page, stamps(page.datoms(), value), PastHolders.others(value, query.entity()));
  }

  /** Takes rows that are in the order of time. */
  private Map<Long, List<Datom>> stamps(List<Datom> rows, Db value) {
    Map<Long, List<Datom>> stamps = new HashMap<>();
    long[] bytes = {HeapSize.ofDatoms(rows)};
    UnaryOperator<List<Datom>> counted =
        stamp -> {
          bytes[0] += HeapSize.ofDatoms(stamp);
          if (bytes[0] > MOST_HISTORY_BYTES) {
            throw QueryBackend.tooLarge();
          }
          return stamp;
        };
    List<Datom> unstamped = new ArrayList<>();
    long lastT = -1;
    for (Datom row : rows) {
      if (row.t() != lastT) {
        lastT = row.t();
        List<Datom> cached = db.stamps.get(lastT);
        if (cached == null) {
          unstamped.add(row);
        } else {
          stamps.put(lastT, counted.apply(cached));
        }
      }
    }
    try (Allowance whileFetching = value.allowance()) {
      whileFetching.take(bytes[0]);
      stamps.putAll(
          Changes.stamps(
              value,
              unstamped,
              (t, stamp) -> {
                db.stamps.add(t, PackedDatoms.of(counted.apply(stamp)));
                return stamp;
              }));
    }
    return stamps;
  }

  private Answered answer(Ask ask, Db value) {
    List<String> inputs = datalog.inputs(ask.query());
    List<@Nullable Object> arguments = new ArrayList<>(DataCodec.decode(ask.args()));
    if (!inputs.contains("$") || inputs.size() != arguments.size() + 1) {
      throw VarveException.invalid("the query is not of the database alone");
    }
    arguments.add(inputs.indexOf("$"), new Source.Facts(value, false));
    Answer answer =
        datalog.run(
            ask.query(),
            arguments,
            new Datalog.Limits(ask.skip(), ask.rows(), Backoff.READ_TIMEOUT, ask.maxBytes()));
    if (ask.libraries() != QueryProtocol.LIBRARIES && answer.restsOnLibraries()) {
      throw VarveException.invalid("the peer has other rules for texts or time zones");
    }
    return new Answered(
        value.t(),
        answer.shape().isSingle(),
        answer.shape().hasRows(),
        answer.hasMore(),
        answer.columns(),
        ask.explain() ? answer.plan() : List.of(),
        DataCodec.answer(answer.toList()));
  }

  private <R> CompletableFuture<Optional<R>> run(
      Timed<?> call, At at, boolean countsSteps, Function<Db, R> read) {
    if (at.engine() != QueryProtocol.ENGINE) {
      declined.increment();
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return gate.reach(at.t())
        .thenCompose(_ -> basis(call, at))
        .thenCompose(t -> {
          Supplier<Optional<R>> work =
              () -> unlessDeclined(read, valueAt(t, at.namesT(), countsSteps));
          Optional<R> quick = NonBlockingAttempt.attempt(work);
          return quick != null
              ? CompletableFuture.completedFuture(quick)
              : gate.lists.spawn(call, QueryBackend.QUICK_BYTES, work::get);
        });
  }

  private CompletableFuture<Long> basis(Timed<?> call, At at) {
    long t = at.micros() == Position.NEVER ? at.t() : db.tiered.recentTAt(at.micros(), at.t());
    return t >= 0
        ? CompletableFuture.completedFuture(t)
        : gate.lists.admit(
            call, Gate.FETCH_BYTES, () -> db.tiered.tAt(at.micros(), at.t(), List.of()));
  }

  private Db valueAt(long t, long namesT, boolean countsSteps) {
    Db newest = db.latest();
    Db value =
        new QueryBackend(db, countsSteps)
            .value(t, newest.schema().asOf(t), newest.nextFamily() - 1);
    return ((Snapshot) value).withToday((held, _) -> held.asOf(namesT));
  }

  private <R> Optional<R> unlessDeclined(Function<Db, R> read, Db value) {
    try {
      R result = read.apply(value);
      answered.increment();
      return Optional.of(result);
    } catch (VarveException e) {
      if (!DECLINED.contains(e.code())) {
        throw e;
      }
      declined.increment();
      return Optional.empty();
    }
  }
}

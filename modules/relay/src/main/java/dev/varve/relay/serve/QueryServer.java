package dev.varve.relay.serve;

import dev.varve.db.Backend;
import dev.varve.db.Db;
import dev.varve.db.Snapshot;
import dev.varve.db.changes.HistoryQuery;
import dev.varve.feed.DataCodec;
import dev.varve.feed.Head;
import dev.varve.feed.QueryProtocol;
import dev.varve.feed.QueryProtocol.Answered;
import dev.varve.feed.QueryProtocol.Ask;
import dev.varve.feed.QueryProtocol.AskHistory;
import dev.varve.feed.QueryProtocol.At;
import dev.varve.feed.QueryProtocol.HistoryRows;
import dev.varve.feed.QueryProtocol.Outcome;
import dev.varve.feed.Timed;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.query.Answer;
import dev.varve.query.Datalog;
import dev.varve.query.ast.Source;
import dev.varve.relay.store.RelayDb;
import dev.varve.runtime.Host;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.storage.Backoff;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs peers' short queries and histories, and declines the rest. One that needs only memory runs
 * on the network thread that received it. Thread-safe.
 */
public final class QueryServer {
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

  public static void serve(Host host, RelayDb db, Gate gate) {
    QueryServer server = new QueryServer(host, db, gate);
    gate.serve(QueryProtocol.TIMED_QUERY, server::query);
    gate.serve(QueryProtocol.TIMED_HISTORY, server::history);
  }

  private CompletableFuture<Outcome<Answered>> query(Timed<Ask> call) {
    return run(call, call.request().at(), true, (value, _) -> answer(call.request(), value));
  }

  private CompletableFuture<Outcome<HistoryRows>> history(Timed<AskHistory> call) {
    HistoryQuery query = call.request().query();
    return run(
        call,
        call.request().at(),
        false,
        (value, backend) -> HistoryWriter.write(query, value, backend, db.stamps.now()));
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

  private <R> CompletableFuture<Outcome<R>> run(
      Timed<?> call, At at, boolean countsSteps, BiFunction<Db, Backend, R> read) {
    return gate.reach(at.t())
        .thenCompose(view -> {
          Head head = db.head(view);
          if (at.engine() != QueryProtocol.ENGINE) {
            declined.increment();
            return CompletableFuture.completedFuture(new Outcome<R>(head, null));
          }
          return basis(call, at)
              .thenCompose(t -> {
                Supplier<Outcome<R>> work =
                    () -> {
                      Backend backend = new QueryBackend(db, countsSteps);
                      Db value = valueAt(backend, t, at.namesT());
                      return new Outcome<>(head, unlessDeclined(() -> read.apply(value, backend)));
                    };
                Outcome<R> quick = NonBlockingAttempt.attempt(work);
                return quick != null
                    ? CompletableFuture.completedFuture(quick)
                    : gate.lists.spawn(call, QueryBackend.QUICK_BYTES, work::get);
              });
        });
  }

  private CompletableFuture<Long> basis(Timed<?> call, At at) {
    long t = at.micros() == Position.NEVER ? at.t() : db.stamps.now().tAt(at.micros(), at.t());
    return t >= 0
        ? CompletableFuture.completedFuture(t)
        : gate.lists.admit(
            call, Gate.FETCH_BYTES, () -> db.tiered.tAt(at.micros(), at.t(), List.of()));
  }

  private Db valueAt(Backend backend, long t, long namesT) {
    Db newest = db.latest();
    Db value = backend.value(t, newest.schema().asOf(t), newest.nextFamily() - 1);
    return ((Snapshot) value).withToday((held, _) -> held.asOf(namesT));
  }

  private <R> @Nullable R unlessDeclined(Supplier<R> read) {
    try {
      R result = read.get();
      answered.increment();
      return result;
    } catch (VarveException e) {
      if (!DECLINED.contains(e.code())) {
        throw e;
      }
      declined.increment();
      return null;
    }
  }
}

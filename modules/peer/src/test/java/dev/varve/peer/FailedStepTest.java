package dev.varve.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Query;
import dev.varve.api.Subscription;
import dev.varve.api.Transaction;
import dev.varve.db.Backend;
import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.db.rights.PolicyCache;
import dev.varve.db.rights.Rights;
import dev.varve.feed.Follower;
import dev.varve.feed.Following;
import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Batch;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Index;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.tx.rules.TxRules;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fails each iterator of the Java interface at each of its reads. Asked again, it gives the rest.
 */
class FailedStepTest {
  private static final Viewer ANN = Viewer.of("ann");
  private static final Query PULLS =
      Query.of("[:find (pull ?c [:claim/number]) (pull ?p [:db/id]) :where [?c :claim/party ?p]]");

  private final Host host = new SimWorld(1).host("peer", Role.PEER);
  private final TieredDb live = TieredDb.empty(host, DbConfig.defaults());
  private final TxRules rules = new TxRules();
  private final List<Frame> frames = new ArrayList<>();
  private final DatabaseInfo info = new DatabaseInfo(new UUID(1, 1));
  private Backend failing;
  private int untilFailure;

  @BeforeEach
  void load() {
    commit(
        List.of(
            Map.of(
                "db/ident",
                "claim/number",
                "db/valueType",
                "long",
                "db/cardinality",
                "one",
                "db/index",
                true),
            Map.of("db/ident", "claim/party", "db/valueType", "ref", "db/cardinality", "one")));
    commit(
        IntStream.range(0, 150)
            .mapToObj(i -> Map.of("db/id", "c" + i, "claim/number", i, "claim/party", "c0"))
            .toList());
    commit(List.of());
    failing =
        fake(
            Backend.class,
            (proxy, method, args) -> {
              step();
              return method.isDefault()
                  ? InvocationHandler.invokeDefault(proxy, method, args)
                  : method.invoke(live, args);
            });
  }

  private Follower.View failingView() {
    Db newest = live.latest();
    return new Follower.View(
        failing.value(newest.t(), newest.schema(), newest.nextFamily() - 1),
        new Position(newest.t(), Position.NEVER, true));
  }

  private Database database(ViewRights filter) {
    Db newest = live.latest();
    return PeerDatabase.of(
        new PeerDatabase.Shared(
            host,
            new Bases(host, info, new Numbering(info, null), null, null),
            new Patterns(),
            new Queries(host, newest::allowance, 1),
            null,
            rules,
            null,
            null,
            _ -> {},
            null,
            filter),
        failingView());
  }

  static Stream<Named<Function<Database, Iterable<?>>>> reads() {
    List<Named<Function<Database, Iterable<?>>>> reads = new ArrayList<>();
    reads.add(Named.of("query", db -> db.query(PULLS)));
    reads.add(Named.of("stream", db -> db.stream(PULLS)));
    for (Index index : List.of(Index.AEVT, Index.AVET)) {
      reads.add(Named.of(index + " now", db -> db.datoms(index)));
      reads.add(Named.of(index + " since", db -> db.since(1).datoms(index)));
      reads.add(Named.of(index + " history", db -> db.history().datoms(index)));
    }
    return reads.stream();
  }

  @ParameterizedTest
  @MethodSource("reads")
  void aReadGoesOnFromTheSamePlace(Function<Database, Iterable<?>> read) {
    Database db = database(null);
    assertWholeDespiteFailures(() -> read.apply(db).iterator());
  }

  @ParameterizedTest
  @MethodSource("reads")
  void soDoesAReadOfAUsersView(Function<Database, Iterable<?>> read) {
    addHiddenClaims();
    Viewers viewers = new Viewers(host, null, null, null, new PolicyLease(host, null, null, null));
    Supplier<Database> view =
        () ->
            database(
                new ViewRights(
                    viewers,
                    ANN,
                    new Viewers.Taken(freshRights(), failingView(), PolicyLease.Moment.now(host))));
    assertThat(view.get().datoms(Index.AEVT, "claim/number")).hasSize(150);
    // Each claim is judged by the same few reads.
    assertWholeDespiteFailures(7, () -> read.apply(view.get()).iterator());
  }

  @Test
  void soDoesAScanOfAUsersView() {
    addHiddenClaims();
    Db whole = failingView().db();
    Scan numbers = Scan.attribute(whole.attribute("claim/number").id());
    Supplier<Db> view = () -> freshRights().filter(whole);
    assertThat(view.get().scan(numbers)).toIterable().hasSize(150);
    assertWholeDespiteFailures(() -> view.get().scan(numbers));
  }

  @Test
  void soDoesTheLogOfAUsersView() {
    addHiddenClaims();
    assertWholeDespiteFailures(() -> {
      Rights rights = freshRights();
      return new FilteredLog(
          logAfter(0),
          () -> {
            step();
            return rights;
          },
          live.latest()::allowance,
          TimeLimit.usual(host));
    });
  }

  @Test
  void theLogGoesOnFromTheSamePlace() {
    assertWholeDespiteFailures(() -> logAfter(0));
  }

  @Test
  void aSubscriptionGivesEachTransactionOnce() {
    Position end = new Position(frames.size(), frames.size(), true);
    Connection connection =
        fake(
            Connection.class,
            (_, method, args) ->
                method.getName().equals("info")
                    ? info
                    : (Iterable<Transaction>) () -> logAfter((Long) args[1] - 1));
    List<Long> delivered = new ArrayList<>();
    Following follower =
        fake(
            Following.class,
            (_, method, _) ->
                method.getName().equals("position")
                    ? end
                    : delivered.size() < end.t()
                        ? CompletableFuture.completedFuture(end)
                        : new CompletableFuture<>());
    for (int step = 1; step <= frames.size(); step++) {
      untilFailure = step;
      delivered.clear();
      try (Subscription _ =
          new LogSubscription(
              host, connection, () -> {}, follower, 0, saved -> delivered.add(saved.t()))) {
        host.await(host.delay(Duration.ofSeconds(1)));
      }
      assertThat(untilFailure).isNegative();
      assertThat(delivered).as("failed at step %d", step).containsExactly(1L, 2L, 3L);
    }
  }

  private void addHiddenClaims() {
    commit(
        Peer.operations(
            "[{:db/id \"c\" :claim/number 70 :claim/party \"c\"} {:claim/number 140}]"));
    commit(Peer.operations("[[:db/enableRights]]"));
    commit(
        Peer.operations(
            "[[:db/setPolicy [{:group \"*\" :read [*] :where [:claim/party :claim/number 0]}]]]"));
  }

  /** Returns rights that have judged no entity yet. */
  private Rights freshRights() {
    return new PolicyCache().rights(failingView().db(), ANN);
  }

  private static <T> T fake(Class<T> type, InvocationHandler answers) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
  }

  private Iterator<Transaction> logAfter(long t) {
    StoredDatabase stored =
        new StoredDatabase() {
          @Override
          public CompletableFuture<Opened> newest() {
            throw new UnsupportedOperationException();
          }

          @Override
          public CompletableFuture<Batch> log(long afterT, int maxBytes) {
            step();
            return CompletableFuture.completedFuture(
                new Batch(
                    List.of(frames.get((int) afterT)), new Position(afterT + 1, afterT + 1, true)));
          }
        };
    return new LogIterator(
        host, () -> {}, new LogFetcher(host, stored), info.id(), live.schema(), t, frames.size());
  }

  private void assertWholeDespiteFailures(Supplier<Iterator<?>> open) {
    assertWholeDespiteFailures(1, open);
  }

  private void assertWholeDespiteFailures(int stride, Supplier<Iterator<?>> open) {
    List<Object> whole = new ArrayList<>();
    open.get().forEachRemaining(whole::add);
    int failures = 0;
    for (int step = 1; untilFailure <= 0; step += stride) {
      untilFailure = 0;
      Iterator<?> rows = open.get();
      untilFailure = step;
      List<Object> seen = new ArrayList<>();
      try {
        rows.forEachRemaining(seen::add);
      } catch (VarveException _) {
        failures++;
        rows.forEachRemaining(seen::add);
      }
      assertThat(seen).as("failed at step %d", step).isEqualTo(whole);
    }
    assertThat(failures).isPositive();
  }

  private void step() {
    if (--untilFailure == 0) {
      throw new VarveException(ErrorCode.OVERLOADED, "try again");
    }
  }

  private void commit(List<?> data) {
    frames.add(rules.speculate(live.latest(), TxRequest.of(data), "test", frames.size() + 1, true));
    live.append(frames.getLast());
  }
}

package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.Snapshot;
import dev.varve.db.TieredDb;
import dev.varve.db.rights.PolicyCache;
import dev.varve.db.rights.Rights;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.TxRequest;
import dev.varve.model.Viewer;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.tx.rules.TxRules;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Counts the datoms that withheld facts make a node read. */
class PolicyEffortTest {
  private static final Viewer ABE = Viewer.of("abe");
  private static final long MADE = 3;

  private final Host host = new SimWorld(1).host("peer", Role.PEER);
  private final TieredDb live = TieredDb.empty(host, DbConfig.defaults());
  private final TxRules rules = new TxRules();
  private final PolicyCache policies = new PolicyCache(host);
  private long datomsRead;

  PolicyEffortTest() {
    commit(
        List.of(Map.of("db/ident", "x/codes", "db/valueType", "long", "db/cardinality", "many")));
    commit(List.of(List.of("db/enableRights")));
  }

  @Test
  void aLongListIsNotReadAgainForEachOfItsValues() {
    long e = Ids.of(1, 0);
    commit(List.of(Map.of("x/codes", LongStream.range(0, 1000).boxed().toList())));
    commit(List.of(List.of("db/withhold", e, "x/codes", MADE, 7)));
    Db counted = counted(live.latest());
    assertThat(policies.rights(counted, ABE).filter(counted).facts(e)).hasSize(999);
    assertThat(datomsRead).isLessThan(2100);
  }

  @Test
  void aCrowdReadsThePolicyOnceAndThenOnlyItsChanges() {
    fileAndWithhold(1002, 1000);
    assertThat(datomsThatACrowdReads(live.latest())).isLessThan(1100);
    withhold(LongStream.of(1001));
    Db earlier = live.latest();
    withhold(LongStream.of(1002));
    assertThat(datomsThatACrowdReads(live.latest())).isLessThan(100);
    assertThat(datomsThatACrowdReads(earlier)).isLessThan(100);
    assertThat(policies.rights(earlier, ABE).mayWithhold(Ids.of(1002, 0))).isFalse();
    assertThat(policies.rights(live.latest(), ABE).mayWithhold(Ids.of(1002, 0))).isTrue();
  }

  @Test
  void thereIsALimitToWhatIsWithheld() {
    fileAndWithhold(200_001, 200_000);
    assertThatThrownBy(() -> withhold(LongStream.of(200_001)))
        .hasMessageContaining("withheld facts");
    commit(List.of(List.of("db/release", Ids.of(1, 0), "x/codes", MADE)));
    withhold(LongStream.of(200_001));
  }

  @Test
  void lookingForOwnersDoesNotMakeAnUnsavedFamilyBeJoinedAgain() {
    commit(
        List.of(
            Map.of(
                "db/ident",
                "x/parts",
                "db/valueType",
                "ref",
                "db/cardinality",
                "many",
                "db/isComponent",
                true)));
    List<?> parts = LongStream.range(0, 20).mapToObj(code -> Map.of("x/codes", code)).toList();
    TxRequest request = TxRequest.of(List.of(Map.of("x/parts", parts)));
    Snapshot after =
        (Snapshot) live.latest().with(rules.speculate(live.latest(), request, "test", 1, true));
    Object family = after.historyOf(Ids.of(1, 0));
    for (int member = 1; member <= parts.size(); member++) {
      assertThat(after.history(Scan.refsTo(Ids.of(1, member), Scan.ANY), -1)).hasNext();
      assertThat(after.historyOf(Ids.of(1, member))).isSameAs(family);
    }
  }

  private long datomsThatACrowdReads(Db db) {
    datomsRead = 0;
    List<CompletableFuture<Rights>> crowd =
        Stream.generate(() -> host.spawn(() -> policies.rights(counted(db), ABE)))
            .limit(20)
            .toList();
    crowd.forEach(reader -> assertThat(host.await(reader).mayWithhold(Ids.of(1, 0))).isTrue());
    return datomsRead;
  }

  private void fileAndWithhold(int filed, int withheld) {
    commit(LongStream.range(0, filed).mapToObj(code -> Map.of("x/codes", code)).toList());
    withhold(LongStream.rangeClosed(1, withheld));
  }

  private void withhold(LongStream families) {
    commit(
        families
            .mapToObj(family -> List.of("db/withhold", Ids.of(family, 0), "x/codes", MADE))
            .toList());
  }

  /** Returns a value whose scans are counted, and take a moment as a fetch does. */
  private Db counted(Db db) {
    return (Db)
        Proxy.newProxyInstance(
            Db.class.getClassLoader(),
            new Class<?>[] {Db.class},
            (_, method, args) -> {
              Object result = method.invoke(db, args);
              if (!(result instanceof Iterator<?> scan)) {
                return result;
              }
              host.await(host.delay(Duration.ofMillis(1)));
              List<Object> all = new ArrayList<>();
              scan.forEachRemaining(all::add);
              datomsRead += all.size();
              return all.iterator();
            });
  }

  private void commit(List<?> data) {
    live.append(rules.speculate(live.latest(), TxRequest.of(data), "test", 1, true));
  }
}

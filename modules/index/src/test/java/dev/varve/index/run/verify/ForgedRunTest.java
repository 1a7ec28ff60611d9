package dev.varve.index.run.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.index.run.History;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Runs;
import dev.varve.index.run.Shelf;
import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Order;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.verify.Forgery.Row;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs that hold every fact, under a guide that lies. Each test shows that some read is misled, and
 * that the verifier says so.
 */
final class ForgedRunTest {
  private static final RunConfig TINY = RunConfig.defaults().withSizes(200, 600).withCaches(0, 0);
  private static final long CLAIM = Ids.of(7, 0);

  private final History history = new History();
  private final int owner = history.define(ValueType.REF, false);
  private final int reserve = history.define(ValueType.LONG, false);
  private final Shelf shelf = new Shelf(1, TINY);
  private final RunRef run;
  private final Forgery forgery;

  /** Each claim goes to one owner and back again, twice over. */
  ForgedRunTest() {
    history.set(owner, BuiltIns.INDEX, true);
    history.commit();
    for (int round = 0; round < 5; round++) {
      for (int claim = 1; claim <= 60; claim++) {
        history.set(Ids.of(claim, 0), owner, Ids.of(100 + round % 2, 0));
        history.set(Ids.of(claim, 0), reserve, 1000L * claim + round);
        history.commit();
      }
    }
    run = shelf.flush(history);
    forgery = new Forgery(shelf, TINY, run);
  }

  private void verify(RunOpener opener) {
    RunVerifier.verify(opener, run, new KeyedDigest(shelf.host));
    opener.verifyLayout(run, history.schema);
  }

  private void assertMisleadsAndIsCaught(Function<Runs, Object> read, String finding) {
    RunOpener forged = forgery.store();
    assertThat(read.apply(shelf.host.await(forged.open(shelf.runs))))
        .isNotEqualTo(read.apply(shelf.open(TINY)));
    assertThatThrownBy(() -> verify(forged))
        .isInstanceOf(VarveException.class)
        .hasMessageContaining(finding);
  }

  private List<Datom> scan(Runs runs, Scan scan) {
    return Shelf.scan(runs, new Runs.Read(scan, 0, history.t(), false));
  }

  /** Returns what a read of the present finds, in an index of the claims' owners. */
  private Set<List<Object>> present(Runs runs, Order order) {
    Scan all = Scan.all(Index.valueOf(order.name()));
    Set<List<Object>> held = new HashSet<>();
    for (Datom datom : Shelf.scan(runs, new Runs.Read(all, 0, history.t(), true))) {
      List<Object> fact = List.of(datom.e(), datom.a(), datom.v());
      var _ = datom.added() ? held.add(fact) : held.remove(fact);
    }
    return held;
  }

  private Object everyClaim(Runs runs) {
    return IntStream.rangeClosed(1, 60)
        .mapToObj(claim -> scan(runs, Scan.entity(Ids.of(claim, 0), Scan.ANY)))
        .toList();
  }

  /** Returns the claim's rows that name its first owner, in order of time. */
  private List<Row> ownership(Order order) {
    List<Row> rows = new ArrayList<>(forgery.sections.get(order.retired()));
    rows.addAll(forgery.sections.get(order.live()));
    rows.removeIf(row ->
        row.rows().e[row.i()] != CLAIM
            || row.rows().a[row.i()] != owner
            || !row.rows().value(row.i()).equals(Ids.of(100, 0)));
    assertThat(rows).hasSize(5);
    return rows;
  }

  private static Extent with(Extent extent, byte[] firstKey, byte[] lastKey) {
    return new Extent(
        extent.part(),
        extent.shard(),
        extent.firstBlock(),
        extent.blocks(),
        firstKey,
        lastKey,
        extent.rows());
  }

  private static AttributeStats with(AttributeStats s, boolean ref, int filterWords) {
    return new AttributeStats(
        s.a(),
        ref,
        s.inAvet(),
        filterWords,
        s.datoms(),
        s.pointers(),
        s.retired(),
        s.distinct(),
        s.common());
  }

  @Test
  void aRunThatIsPutTogetherUnchangedPasses() {
    RunOpener same = forgery.store();
    verify(same);
    assertThat(everyClaim(shelf.host.await(same.open(shelf.runs))))
        .isEqualTo(everyClaim(shelf.open(TINY)));
  }

  @Test
  void anExtentThatClaimsToEndEarly() {
    forgery.directory =
        extents -> {
          Extent victim = extents.get(1);
          extents.set(1, with(victim, victim.firstKey(), firstKeyOfLastBlock(victim)));
          return extents;
        };
    assertMisleadsAndIsCaught(this::everyClaim, "its directory");
  }

  private byte[] firstKeyOfLastBlock(Extent extent) {
    return shelf.store.segments().values().stream()
        .flatMap(List::stream)
        .filter(block -> Arrays.equals(block.lastKey(), extent.lastKey()))
        .findFirst()
        .orElseThrow()
        .firstKey();
  }

  @Test
  void anExtentThatClaimsToStartLate() {
    forgery.directory =
        extents -> {
          Extent victim = extents.getFirst();
          long e = Key.firstNumber(Key.withoutSection(victim.firstKey()));
          byte[] later = Key.stored(Order.EAVT.live(), new Key().number(e + 1).start());
          extents.set(0, with(victim, later, victim.lastKey()));
          return extents;
        };
    assertMisleadsAndIsCaught(runs -> scan(runs, Scan.entity(owner, Scan.ANY)), "its directory");
  }

  @Test
  void aDirectoryThatIsOutOfOrder() {
    forgery.directory =
        extents -> {
          Collections.swap(extents, 1, extents.size() - 1);
          return extents;
        };
    RunOpener forged = forgery.store();
    assertThatThrownBy(() -> verify(forged)).hasMessageContaining("its directory");
  }

  @Test
  void aFactInTheSectionOfEavtThatNoReadOpens() {
    forgery.move(Order.EAVT, ownership(Order.EAVT).getLast());
    assertMisleadsAndIsCaught(this::everyClaim, "retired");
  }

  @ParameterizedTest
  @EnumSource(names = {"AEVT", "AVET", "VAET"})
  void aFactThatStillHoldsMarkedAsRetired(Order order) {
    forgery.move(order, ownership(order).getLast());
    assertMisleadsAndIsCaught(runs -> present(runs, order), "retired");
  }

  @ParameterizedTest
  @EnumSource(names = {"AEVT", "AVET", "VAET"})
  void aRetractionRetiredWithALaterAssertion(Order order) {
    List<Row> rows = ownership(order);
    List.of(rows.get(2), rows.get(4)).forEach(row -> forgery.move(order, row));
    assertThatThrownBy(() -> verify(forgery.store())).hasMessageContaining("retired");
  }

  @ParameterizedTest
  @EnumSource(names = {"AVET", "VAET"})
  void aRetiredPairWithOtherChangesBetween(Order order) {
    List<Row> rows = ownership(order);
    forgery.move(order, rows.get(1));
    forgery.move(order, rows.get(2));
    assertThatThrownBy(() -> verify(forgery.store())).hasMessageContaining("retired");
  }

  @Test
  void aRefThatIsSaidToBeNone() {
    forgery.sections.get(Order.VAET.live()).removeIf(row -> row.rows().a[row.i()] == owner);
    forgery.sections.get(Order.VAET.retired()).removeIf(row -> row.rows().a[row.i()] == owner);
    forgery.stats = s -> s.a() == owner ? with(s, false, 0) : s;
    assertMisleadsAndIsCaught(runs -> scan(runs, Scan.refsTo(Ids.of(100, 0), owner)), "is a ref");
  }

  @Test
  void aFilterOnAnAttributeThatIsNotIndexed() {
    forgery.addEmptyFilter(reserve);
    forgery.stats = s -> s.a() == reserve ? with(s, false, 8) : s;
    assertThatThrownBy(() -> verify(forgery.store())).hasMessageContaining("a filter");
  }

  @Test
  void noHoldersForAValueThatIsNotIndexed() {
    forgery.denyHolders(reserve, 7004L);
    Runs.Read read = new Runs.Read(Scan.value(reserve, 7004L), 0, history.t(), false);
    assertMisleadsAndIsCaught(runs -> shelf.host.await(runs.holdings(read, false)), "common value");
  }

  @Test
  void aRunThatClaimsToStartLater() {
    forgery.firstInstantMicros = History.instantMicros(50);
    assertMisleadsAndIsCaught(
        runs -> shelf.host.await(runs.tAt(History.instantMicros(20))), "its dates");
  }

  @Test
  void aRunThatClaimsToEndSooner() {
    forgery.lastInstantMicros = History.instantMicros(50);
    assertMisleadsAndIsCaught(
        runs -> shelf.host.await(runs.tAt(History.instantMicros(60))), "its dates");
  }
}

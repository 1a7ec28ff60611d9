package dev.varve.db;

import static dev.varve.db.Ledger.TAGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.changes.Changes;
import dev.varve.db.memory.Hold;
import dev.varve.index.run.RunConfig;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * One transaction gives an entity a list that a read cannot hold. The next takes its first value.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WideTransactionTest {
  private static final long CLAIM = Ids.of(2, 0);
  private static final int VALUES = 500_000;
  private static final long READ_BYTES = 26 << 20;

  private final Host host = new SimWorld(1).host("peer", Role.PEER);
  private final Ledger ledger = new Ledger();
  private final RealStorage storage = new RealStorage(host, RunConfig.defaults());
  private long wideT;

  @BeforeAll
  void write() {
    ledger.set(Ids.of(1, 0), TAGS, 1L).set(Ids.of(3, 0), TAGS, 3L);
    LongStream.range(0, VALUES).forEach(value -> ledger.set(CLAIM, TAGS, value));
    wideT = ledger.commit().t();
    ledger.retract(CLAIM, TAGS, 0L).commit();
    storage.flush(ledger.frames, ledger.schema(ledger.t()));
  }

  @Test
  void itsHistoryIsPagedToTheEnd() {
    Db db = open();
    Changes.Start start = new Changes.Start(wideT, VALUES - 5);

    Changes.Page page = Changes.history(db, CLAIM, Scan.ANY, false, start, 3);
    assertThat(page.datoms())
        .extracting(Datom::v)
        .containsExactly(VALUES - 5L, VALUES - 4L, VALUES - 3L);
    assertThat(page.next()).isEqualTo(new Changes.Start(wideT, VALUES - 2));

    page = Changes.history(db, CLAIM, Scan.ANY, false, page.next(), 2);
    assertThat(page.datoms()).extracting(Datom::v).containsExactly(VALUES - 2L, VALUES - 1L);
    assertThat(page.next()).isEqualTo(Changes.Start.at(wideT + 1));
  }

  @Test
  void aScanGivesItsListOnceAndInOrder() {
    Iterator<Datom> tags = open().scan(Scan.attribute(TAGS));

    assertThat(tags.next().v()).isEqualTo(1L);
    assertThat(LongStream.range(1, VALUES)).allMatch(value -> tags.next().v().equals(value));
    assertThat(Ledger.list(tags)).extracting(Datom::v).containsExactly(3L);
  }

  @Test
  void scansThatBufferOrSortItAreRefusedWithoutRoom() {
    TieredDb db = storage.open(config());
    List<Scan> scans =
        List.of(Scan.attribute(TAGS), new Scan(Index.AVET, TAGS, 0, Long.MAX_VALUE, null, null));
    try (Hold others = db.readMemory().hold()) {
      others.growTo(READ_BYTES - (4 << 20));
      for (Scan scan : scans) {
        assertThatThrownBy(() -> db.latest().scan(scan).forEachRemaining(_ -> {}))
            .hasMessageEndingWith("try again");
      }
    }
    assertThat(host.metrics().values().get("db_read_bytes")).isZero();
  }

  private Db open() {
    return storage.open(config()).latest();
  }

  private static DbConfig config() {
    return new DbConfig(1 << 24, 1 << 20, 1 << 14, 1 << 10, 1 << 14, READ_BYTES);
  }
}

package dev.varve.db;

import static dev.varve.db.Ledger.BODY;
import static dev.varve.db.Ledger.FRIENDS;
import static dev.varve.db.Ledger.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.changes.Changes;
import dev.varve.db.history.HeapSize;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.memory.Allowance;
import dev.varve.db.memory.ReadMemory;
import dev.varve.db.pull.Pull;
import dev.varve.db.pull.PullPattern;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.Runs;
import dev.varve.index.run.read.LargeBlocks;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.lang.ref.WeakReference;
import java.math.BigDecimal;
import java.net.URI;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** A folder of documents that together are far more than one batch may hold. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LargeValuesTest {
  private static final long FOLDER = Ids.of(1, 0);
  private static final int DOCUMENTS = 60;
  private static final int LENGTH = 1 << 20;
  private static final long ONE_BATCH = 2 * LargeBlocks.TOGETHER_BYTES;

  private final Host host = new SimWorld(1).host("peer", Role.PEER);
  private final Ledger ledger = new Ledger();
  private final RealStorage storage = new RealStorage(host, RunConfig.defaults());
  private final List<Long> documents =
      IntStream.range(0, DOCUMENTS).mapToObj(i -> Ids.of(2 + i, 0)).toList();

  @BeforeAll
  void write() {
    Random random = new Random(1);
    byte[] body = new byte[LENGTH / 4 * 3];
    for (long e : documents) {
      random.nextBytes(body);
      ledger.set(e, BODY, Base64.getEncoder().encodeToString(body)).set(e, NAME, "scan " + e);
      ledger.set(FOLDER, FRIENDS, e).commit();
    }
    storage.flush(ledger.frames, ledger.schema(ledger.t()));
  }

  @Test
  void aBatchOfHistoriesStopsAtItsLimitAndItsWaitersGoOn() {
    TieredDb db = storage.open(DbConfig.defaults());
    List<Key> keys = documents.stream().map(Key::holding).toList();
    long before = storage.segments.bytesRead();

    CompletableFuture<Map<Key, History>> batch = db.load(keys, ledger.t());
    CompletableFuture<Map<Key, History>> joined = db.load(List.of(keys.getLast()), ledger.t());

    assertThat(host.await(batch).values())
        .hasSizeBetween(1, Runs.BATCH_BYTES / LENGTH + 1)
        .allMatch(history -> history.datoms() == 2);
    assertThat(host.await(joined).get(keys.getLast()).datoms()).isEqualTo(2);
    assertThat(storage.segments.bytesRead() - before).isLessThan(ONE_BATCH);
  }

  @Test
  void aListOfThemIsWhole() {
    for (String pattern :
        List.of(
            "[{:party/friends [:party/name :claim/tags]}]", "[{:party/friends [:party/name]}]")) {
      Map<Keyword, Object> folder =
          Pull.pull(storage.open(DbConfig.defaults()).latest(), PullPattern.parse(pattern), FOLDER);

      assertThat(folder.get(new Keyword("party/friends")))
          .isEqualTo(
              documents.stream().map(e -> Map.of(new Keyword("party/name"), "scan " + e)).toList());
    }
  }

  @Test
  void valuesThatAreTooLargeToHoldTogetherAreReadOneByOne() {
    Db db = storage.open(DbConfig.defaults()).latest();
    List<Scan> bodies = documents.stream().map(e -> Scan.entity(e, BODY)).toList();
    long before = storage.segments.bytesRead();
    try (Allowance allowance = db.allowance()) {
      Db near = host.await(db.pinned(bodies, allowance));

      assertThat(storage.segments.bytesRead() - before).isLessThan(ONE_BATCH);
      for (Scan body : bodies) {
        assertThat(near.facts(body.firstE(), BODY).equals(ledger.facts(body, ledger.t()))).isTrue();
      }
    }
  }

  @Test
  void theRowsOfAHistoryAreCountedWhileTheirAuthorsAreFetched() {
    Db db = storage.open(DbConfig.defaults()).latest();
    List<Datom> rows =
        Changes.history(db, documents.getFirst(), BODY, false, Changes.Start.at(0), 1).datoms();

    assertThat(Changes.stamps(db, rows, (_, _) -> heldBytes()).values())
        .singleElement()
        .matches(bytes -> bytes >= LENGTH);
    assertThat(heldBytes()).isZero();
  }

  @Test
  void whatAReadHoldsIsCounted() {
    Db db = storage.open(DbConfig.defaults()).latest();
    try (Allowance allowance = db.allowance()) {
      host.await(
          db.pinned(documents.stream().map(e -> Scan.entity(e, Scan.ANY)).toList(), allowance));

      assertThat(host.metrics().values().get("db_read_bytes")).isGreaterThan(LENGTH);
    }
  }

  @Test
  void aCrowdSharesWhatIsTheSameAndIsRefusedWhatDoesNotFit() {
    Db db = storage.open(withReadBytes(10 << 20)).latest();
    List<Allowance> crowd = Stream.generate(db::allowance).limit(DOCUMENTS).toList();

    crowd.forEach(read -> nameOf(documents.getFirst(), db, read));
    assertThat(heldBytes()).isBetween(1.0 * LENGTH, 2.0 * LENGTH);

    assertThatThrownBy(() ->
            IntStream.range(0, DOCUMENTS).forEach(i -> nameOf(documents.get(i), db, crowd.get(i))))
        .hasMessageContaining("other reads leave too little");
    assertThat(heldBytes()).isLessThanOrEqualTo(10 << 20);
    crowd.forEach(Allowance::close);
    assertThat(heldBytes()).isZero();
  }

  @Test
  void aReadAloneIsNeverRefusedForWhatItFetches() {
    Db db = storage.open(withReadBytes(LENGTH / 2)).latest();

    assertThat(
            Pull.pull(
                db, PullPattern.parse("[{:party/friends [:party/name :claim/tags]}]"), FOLDER))
        .containsValue(
            documents.stream().map(e -> Map.of(new Keyword("party/name"), "scan " + e)).toList());
    assertThat(heldBytes()).isZero();
  }

  @Test
  void aSpeculationLeavesRoomForItsOwnScans() {
    TieredDb db = storage.open(DbConfig.defaults());
    try (Allowance read = db.latest().allowance()) {
      Db kept = ((Snapshot) db.latest()).keptIn(read.hold());
      documents.forEach(kept::facts);
      assertThat(kept.scan(Scan.attribute(BODY)).hasNext()).isTrue();
    }
  }

  @Test
  void largeHoldsCrowdOutNoSmallOnesAndThoseHaveALimitToo() {
    ReadMemory memory = new ReadMemory(3 << 20, new SimWorld(2).host("peer", Role.PEER));
    memory.hold().growTo(30 << 20);
    memory.hold().growTo(512 << 10);
    memory.hold().growTo(512 << 10);
    assertThatThrownBy(() -> memory.hold().growTo(512 << 10)).hasMessageEndingWith("try again");
  }

  @Test
  void whatAScopePinsEndsWithIt() {
    Db db = storage.open(DbConfig.defaults()).latest();
    try (Allowance read = db.allowance()) {
      try (var _ = read.scope()) {
        nameOf(documents.getFirst(), db, read);
        assertThat(heldBytes()).isPositive();
      }
      assertThat(heldBytes()).isZero();
    }
  }

  @Test
  void theBlocksThatAScanHoldsAreCounted() {
    Db db = storage.open(DbConfig.defaults()).latest();
    try (Allowance read = db.allowance()) {
      Iterator<Datom> bodies = new Batches(db, read).db.scan(Scan.attribute(BODY));
      bodies.next();
      assertThat(heldBytes()).isGreaterThan(LENGTH);
    }
    assertThat(heldBytes()).isZero();
  }

  private void nameOf(long e, Db db, Allowance read) {
    assertThat(new Batches(db, read).db.facts(e, NAME)).hasSize(1);
  }

  private double heldBytes() {
    return host.metrics().values().get("db_read_bytes");
  }

  private static DbConfig withReadBytes(long bytes) {
    return new DbConfig(96 << 20, 1 << 20, 1 << 18, 1 << 15, 1 << 14, bytes);
  }

  @Test
  void aScanFetchesThemAsItReachesThem() {
    Db db = storage.open(DbConfig.defaults()).latest();
    long before = storage.segments.bytesRead();
    Iterator<Datom> bodies = db.scan(Scan.attribute(BODY));

    assertThat(bodies.hasNext()).isTrue();
    assertThat(storage.segments.bytesRead() - before).isLessThan(ONE_BATCH * 9 / 16);
    assertThat(Ledger.list(bodies).equals(ledger.facts(Scan.attribute(BODY), ledger.t()))).isTrue();
  }

  @Test
  void aListThatNoReadCanHoldIsPagedAndStreamed() {
    Ledger lists = new Ledger();
    int a = 140;
    lists.define(a, "claim/documents", ValueType.STRING, true).commit();
    List<String> kept = new ArrayList<>();
    for (int i = 0; i < 45; i++) {
      kept.add("%02d".formatted(i * 7 % 45) + "x".repeat(LENGTH));
      lists.set(FOLDER, a, kept.getLast());
      if (i % 15 == 14) {
        lists.retract(FOLDER, a, kept.remove(i / 3));
      }
      lists.commit();
    }
    Collections.sort(kept);
    RealStorage runs = new RealStorage(host, RunConfig.defaults());
    runs.flush(lists.frames, lists.schema(lists.t()));
    Db db = runs.open(DbConfig.defaults()).latest();

    Object page =
        Pull.pull(db, PullPattern.parse("[[:claim/documents :offset 40 :limit 5]]"), FOLDER)
            .get(new Keyword("claim/documents"));

    assertThat(page.equals(kept.subList(40, 42))).isTrue();
    assertThat(
            Ledger.list(db.scan(Scan.entity(FOLDER, a))).stream()
                .map(Datom::v)
                .toList()
                .equals(kept))
        .isTrue();
  }

  @Test
  void oneValueUnderManyNamesIsChargedForEach() {
    Db db = storage.open(DbConfig.defaults()).latest();
    String names =
        IntStream.range(0, 100)
            .mapToObj(i -> "[:note/body :as :n" + i + "]")
            .collect(Collectors.joining(" ", "[", "]"));

    assertThatThrownBy(() -> Pull.pull(db, PullPattern.parse(names), documents.getFirst()))
        .hasMessageContaining("needs over 80 MiB");
  }

  @Test
  void textThatATransformBuildsIsCharged() {
    Ledger chain = new Ledger();
    for (int i = 1; i <= 24; i++) {
      chain.set(Ids.of(i, 0), NAME, "link").set(Ids.of(i, 0), Ledger.PARTY, Ids.of(i + 1, 0));
    }
    chain.commit();
    Db db =
        chain.feed(
            TieredDb.empty(
                host, new DbConfig(1 << 20, 1 << 20, 1 << 14, 1 << 10, 1 << 14, 4 << 20)));

    assertThatThrownBy(() ->
            Pull.pull(
                db, PullPattern.parse("[:party/name {[:claim/party :xform str] ...}]"), FOLDER))
        .hasMessageContaining("needs over 4 MiB");
  }

  @Test
  void aLongDecimalIsSizedByItsDigits() {
    BigDecimal number = new BigDecimal("7".repeat(1000));
    assertThat(HeapSize.ofValue(number)).isGreaterThan(number.unscaledValue().toByteArray().length);
  }

  @Test
  void everyKindOfTextIsSizedByItsLength() {
    String text = "a".repeat(4000);
    for (Object value : List.of(text, URI.create(text), new Keyword(text), new Symbol(text))) {
      assertThat(HeapSize.ofValue(value)).isGreaterThan(text.length());
    }
  }

  @Test
  void anEntityWithManyOfThemIsStreamedAndIsNotFetchedWholeToBeRefused() {
    Ledger wide = new Ledger();
    List<Integer> attributes = IntStream.range(200, 240).boxed().toList();
    attributes.forEach(a -> wide.define(a, "page/p" + a, ValueType.STRING, false));
    wide.commit();
    List<Datom> bodies = ledger.facts(Scan.attribute(BODY), ledger.t());
    attributes.forEach(a -> wide.set(FOLDER, a, bodies.get(a - 200).v()).commit());
    RealStorage runs = new RealStorage(host, RunConfig.defaults());
    runs.flush(wide.frames, wide.schema(wide.t()));
    Db db = runs.open(withReadBytes(4 << 20)).latest();

    assertThat(db.facts(FOLDER, attributes.getFirst())).hasSize(1);
    long before = runs.segments.bytesRead();
    List<String> names = attributes.stream().map(a -> "page/p" + a).toList();
    assertThatThrownBy(() -> Pull.pull(db, PullPattern.parse(names), FOLDER))
        .hasMessageContaining("needs over 4 MiB");
    assertThat(runs.segments.bytesRead() - before).isLessThan(15L * LENGTH);
    try (Allowance read = db.allowance()) {
      Db counted = new Batches(db, read).db;
      assertThatThrownBy(() -> counted.facts(FOLDER)).hasMessageContaining("needs over 4 MiB");
      Scan all = Scan.entity(FOLDER, Scan.ANY);
      assertThat(Ledger.list(counted.scan(all)).equals(wide.facts(all, wide.t()))).isTrue();
    }
  }

  @Test
  void aLongValueThatWasAskedAboutIsNotKept() {
    Db db = storage.open(DbConfig.defaults()).latest();
    WeakReference<String> text = sieved(db, "x".repeat(LENGTH));

    System.gc();

    assertThat(text.refersTo(null)).isTrue();
    assertThat(db.facts(documents.getFirst(), NAME)).hasSize(1);
  }

  private static WeakReference<String> sieved(Db db, String text) {
    db.sieve(Ledger.NUMBER, text, 20);
    return new WeakReference<>(text);
  }
}

package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.varve.db.Db;
import dev.varve.model.ConflictException;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.tx.LargeRuns.Series;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.rules.TxRules;
import dev.varve.tx.rules.Unjudged;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Sends each operation against ten million refs, values, revisions and tuples. Before each of its
 * turns another write changes the same entities. No turn may ask storage or do much.
 */
class SerialStageTest {
  private static final int MANY = 10_000_000;
  private static final int MOST_TURNS = 3;

  /** What a turn may read of the database, and the memory that it may use on any other work. */
  private static final int MOST_DATOMS = 100;

  private static final long MOST_BYTES = 2 << 20;

  /** Ten million claims refer to it. */
  private static final long PARTY = Ids.of(1, 0);

  /** It has ten million codes. */
  private static final long LIST = Ids.of(2, 0);

  /** Its count has had ten million revisions, each a retraction and an assertion. */
  private static final long COUNTER = Ids.of(3, 0);

  /** 300,000 claims refer to it. */
  private static final long ADJUSTER = Ids.of(4, 0);

  private static final long PLAIN = Ids.of(5, 0);
  private static final int FIRST_CLAIM = 6;

  private static final String SCHEMA =
      """
      {:db/ident :claim/party :db/valueType :ref :db/cardinality :one}
      {:db/ident :claim/adjuster :db/valueType :ref :db/cardinality :one}
      {:db/ident :claim/codes :db/valueType :long :db/cardinality :many}
      {:db/ident :claim/count :db/valueType :long :db/cardinality :one}
      {:db/ident :claim/serial :db/valueType :long :db/cardinality :many :db/index true}
      {:db/ident :claim/parts :db/valueType :ref :db/cardinality :many :db/isComponent true}
      {:db/ident :claim/mark :db/valueType :long :db/cardinality :one}
      {:db/ident :claim/both :db/valueType :tuple :db/cardinality :one
       :db/tupleAttrs [:claim/count :claim/mark]}
      {:db/ident :claim/counted :db.entity/attrs :claim/count}
      {:db/ident :claim/coded :db.entity/preds test/reader}
      """;
  private static final String TUPLES =
      "{:db/ident :claim/share :db/valueType :tuple :db/cardinality :one :db/tupleTypes [:db.type/ref :db.type/long]}";

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private LargeRuns runs;
  private Ledger ledger;
  private long mostBytes = MOST_BYTES;
  private long writes;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [:db/retractEntity PARTY]                                  | too-large
          [:db/add PLAIN :claim/parts PARTY]                         | 1
          [:db/retractEntity LIST]                                   | too-large
          [:db/retract LIST :claim/codes]                            | too-large
          [:db/retract LIST :claim/codes 7] [:db/add LIST :claim/codes 8] | 1
          [:db/add COUNTER :claim/count -1]                          | 4
          [:db/cas COUNTER :claim/count 0 1]                         | cas
          [:db/retract COUNTER :claim/count]                         | 1
          [:db/retractEntity COUNTER]                                | 3
          [:db/unchangedSince COUNTER 2]                             | changed
          [:db/unchangedSince PLAIN 2]                               | 0
          {:db/id COUNTER :db/ensure :claim/counted}                 | 0
          {:db/id LIST :db/ensure :claim/coded}                      | 0
          [:db/add :claim/serial :db/unique :value]                  | 1
          [:db/add :claim/serial :db/cardinality :one]               | 2
          [:db/add :claim/codes :db/cardinality :one]                | contradiction
          [:db/add :claim/party :db/unique :value]                   | too-large
          [:db/add :claim/both :db/unique :value]                    | unique
          """)
  void noTurnLoadsOrScans(String operations, String expected) {
    start(SCHEMA);
    assertThat(send(operations)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [:db/add :claim/serial :db.attr/min -1000]              | 1
          [:db/add :claim/serial :db.attr/max 5]                  | check
          [:db/add :claim/party :db.attr/requires :claim/party]   | 1
          [:db/add :claim/party :db.attr/requires :claim/mark]    | check
          [:db/add :claim/party :db.attr/targetHas :claim/party]  | check
          """)
  void norADeclaredConstraint(String operations, String expected) {
    start(SCHEMA);
    ledger.tx("[:db/enableConstraints]");
    assertThat(send(operations)).isEqualTo(expected);
  }

  @Test
  void norDoesTheDeletionOfAnOwnerOfAMuchUsedComponent() {
    start(SCHEMA);
    ledger.tx(named("[:db/add PLAIN :claim/parts PARTY]"));
    assertThat(send("[:db/retractEntity PLAIN]")).isEqualTo("too-large");
    assertThat(runs.datoms).as("it is refused at the limit").isLessThan(Limits.FACTS * 11L / 10);
  }

  @Test
  void norADeletionAmongTuples() {
    start(SCHEMA + TUPLES);
    assertThat(send("[:db/retractEntity PLAIN]")).isEqualTo("2");
    assertThat(runs.datoms).as("they are read once").isBetween(1L * MANY, MANY * 11L / 10);
  }

  @Test
  void norAFunctionThatReadsAnAttribute() {
    start(SCHEMA);
    int serial = ledger.db().attribute("claim/serial").id();
    String call = Reader.call(db -> db.scan(Scan.attribute(serial)).forEachRemaining(_ -> {}));
    assertThat(send(call)).isEqualTo("0");
    assertThat(runs.datoms).as("it runs once").isBetween(1L * MANY, MANY * 11L / 10);
  }

  @Test
  void norAPolicyWhoseConditionRestsOnALongHistory() {
    start(SCHEMA);
    ledger.tx("[:db/enableRights]");
    ledger.tx("[:db/setPolicy [{:group \"*\" :write [*] :where [:claim/count 7]}]]");
    ledger.author = new Author("bob", false, () -> false, Viewer.of("bob"));
    assertThat(send("[:db/add COUNTER :claim/mark 1]")).isEqualTo("forbidden");
    assertThat(send("{:claim/count 7 :claim/party PARTY}")).isEqualTo("forbidden");
    assertThat(send("{:claim/count 7 :claim/parts [{:claim/mark 1}]}")).isEqualTo("5");
  }

  /** Its turn takes time for each fact that it saves, and that is all. */
  @Test
  void aLargeDeletionIsSavedWithTheRefsThatCameAndWentMeanwhile() {
    start(SCHEMA);
    Ledger.Sent sent = ledger.send(named("[:db/retractEntity ADJUSTER]")).rehearse();
    assertThat(turn(sent)).isEmpty();
    sent.prepare();
    writeBeside();
    mostBytes = 16 << 20;
    TxRules.Outcome drafted = turn(sent).orElseThrow();
    assertThat(drafted.asRehearsed()).isTrue();
    assertThat(drafted.frame().datomCount()).isEqualTo(300_000 + 2 + 2);

    long gone = Ids.of(FIRST_CLAIM + 5, 0);
    ledger.tx(
        named(
            "[:db/retract " + gone + " :claim/adjuster] [:db/add PLAIN :claim/adjuster ADJUSTER]"));
    mostBytes = 300_000 * 1000;
    assertThat(turn(sent).orElseThrow().frame().datoms().stream().map(Datom::e))
        .hasSize(300_000 + 2 + 2)
        .contains(PLAIN)
        .doesNotContain(gone);
  }

  @Test
  void writesThatComeTogetherLoadALongHistoryOnce() {
    start(SCHEMA);
    runs.beforeScan = () -> ledger.host.await(ledger.host.delay(Duration.ofMillis(100)));
    for (int i = 0; i < 20; i++) {
      ledger.host.spawn(() -> {
        ((CurrentValueCache) ledger.live).load(COUNTER, Scan.ANY);
        return true;
      });
    }
    ledger.world.runFor(Duration.ofSeconds(2));
    assertThat(ledger.host.metrics().values()).containsEntry("present_loads", 1.0);
  }

  private void start(String schema) {
    Ledger small = new Ledger(schema, "{:claim/mark 0}".repeat(FIRST_CLAIM - 1));
    Db db = small.db();
    int party = db.attribute("claim/party").id();
    int adjuster = db.attribute("claim/adjuster").id();
    int codes = db.attribute("claim/codes").id();
    int count = db.attribute("claim/count").id();
    int serial = db.attribute("claim/serial").id();
    int share = schema.contains(TUPLES) ? db.attribute("claim/share").id() : party;
    runs =
        new LargeRuns(
            db,
            List.of(
                new Series(MANY, i -> new Datom(claim(i), party, PARTY, 2, true)),
                new Series(300_000, i -> new Datom(claim(i), adjuster, ADJUSTER, 2, true)),
                new Series(MANY, i -> new Datom(claim(i), serial, (long) i, 2, true)),
                new Series(MANY, i -> new Datom(LIST, codes, (long) i, 2, true)),
                new Series(
                    2 * MANY + 1,
                    i -> new Datom(COUNTER, count, i / 2L, 3 + (i + 1) / 2, i % 2 == 0)),
                share == party
                    ? new Series(1, _ -> new Datom(PARTY, serial, -1L, 2, true))
                    : new Series(
                        MANY, i -> new Datom(claim(i), share, List.of(PARTY, (long) i), 2, true))));
    ledger = new Ledger(true, 1 << 20, runs.runs());
    ledger.position = new Position(ledger.db().t(), Ledger.NOW_MICROS + MANY, true);
  }

  private static long claim(int i) {
    return Ids.of(FIRST_CLAIM + i, 0);
  }

  /** Returns how many facts it changes, or why it is refused. */
  private String send(String operations) {
    Ledger.Sent sent = ledger.send(named(operations)).rehearse();
    for (int turns = 0; turns < MOST_TURNS; turns++) {
      writeBeside();
      try {
        Optional<TxRules.Outcome> outcome = turn(sent);
        if (outcome.isPresent()) {
          return String.valueOf(outcome.get().frame().datomCount() - 2);
        }
      } catch (VarveException e) {
        return e instanceof ConflictException c ? c.detail().reason().label() : e.code().label();
      }
      sent.prepare();
    }
    return "overloaded";
  }

  private Optional<TxRules.Outcome> turn(Ledger.Sent sent) {
    Counting counting = new Counting();
    Db db = counting.of(ledger.db());
    long reads = runs.reads;
    long bytes = threads.getCurrentThreadAllocatedBytes();
    try {
      return sent.turn(db);
    } finally {
      assertThat(threads.getCurrentThreadAllocatedBytes() - bytes).isLessThan(mostBytes);
      assertThat(runs.reads).as("reads of storage").isEqualTo(reads);
      assertThat(counting.facts).isLessThan(MOST_DATOMS);
    }
  }

  /** Gives the party another ref, the list another value and the counter another revision. */
  private void writeBeside() {
    long t = ledger.db().t() + 1;
    long count = MANY + writes++;
    List<Datom> datoms = new ArrayList<>();
    datoms.add(new Datom(LIST, id("claim/codes"), count, t, true));
    datoms.add(new Datom(COUNTER, id("claim/count"), count, t, false));
    datoms.add(new Datom(COUNTER, id("claim/count"), count + 1, t, true));
    datoms.add(new Datom(Ids.of(ledger.db().nextFamily(), 0), id("claim/party"), PARTY, t, true));
    ledger.commit(Unjudged.of(t, ledger.position.settledMicros() + 1, datoms, ledger.recent));
  }

  private int id(String attribute) {
    return ledger.db().attribute(attribute).id();
  }

  private static String named(String operations) {
    return operations
        .replace("PARTY", "" + PARTY)
        .replace("LIST", "" + LIST)
        .replace("COUNTER", "" + COUNTER)
        .replace("ADJUSTER", "" + ADJUSTER)
        .replace("PLAIN", "" + PLAIN);
  }
}

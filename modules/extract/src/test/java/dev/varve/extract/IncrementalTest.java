package dev.varve.extract;

import static dev.varve.extract.Warehouse.attribute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Bookmark;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.audit.backup.Backup;
import dev.varve.audit.store.FolderStore;
import dev.varve.linux.DirectoryDisk;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Instants;
import dev.varve.model.Viewer;
import dev.varve.node.Embedded;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IncrementalTest {
  private static final String MANY = ":db/cardinality :db.cardinality/many";

  @AutoClose private final Warehouse warehouse;
  private final Path dir;

  IncrementalTest(@TempDir Path dir) throws Exception {
    this.dir = dir;
    warehouse = new Warehouse(dir);
    warehouse.transact(
        List.of(
                attribute("claim/number", "long", ":db/unique :db.unique/identity"),
                attribute("claim/status", "string", ""),
                attribute("claim/tags", "string", MANY),
                attribute("claim/notes", "ref", MANY + " :db/isComponent true"),
                attribute("note/body", "string", ""),
                attribute("review/score", "long", ""))
            .toString());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theWarehouseEqualsTheDatabaseAfterEveryExtract(long seed) throws Exception {
    Random random = new Random(seed);
    Map<Long, List<String>> expected = new TreeMap<>();
    warehouse.open(connection -> {
      for (int step = 0; step < 150; step++) {
        long t = connection.transact(change(random, step, connection.db())).t();
        if (random.nextInt(12) == 0 || step == 149) {
          expected.put(t, facts(connection.db()));
        }
      }
      return null;
    });
    Set<String> tables = new TreeSet<>();
    for (Map.Entry<Long, List<String>> moment : expected.entrySet()) {
      Manifest manifest = warehouse.extract(moment.getKey(), Extract.LAST).manifest();
      manifest.tables().forEach(table -> tables.add(table.name()));
      tables.removeIf(name -> name.startsWith("db"));
      assertThat(loaded(manifest, tables)).containsExactlyInAnyOrderElementsOf(moment.getValue());
      assertThat(
              warehouse.sql(
                  "SELECT count(*) FROM '%s/*/db_tx/*.parquet' WHERE txAuthor NOTNULL"
                      .formatted(warehouse.books)))
          .containsExactly(moment.getKey().toString());
    }
  }

  /** The extracts that the folder loses stay with the warehouse, as its own tables would. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itAlsoDoesWithWithholdingsAndLostExtracts(long seed) throws Exception {
    Random random = new Random(seed);
    warehouse.transact("[[:db/enableRights]]");
    Files.createDirectories(warehouse.books);
    List<String> withheld = new ArrayList<>();
    Set<String> tables = new TreeSet<>();
    Path folder = dir.resolve("nightly");
    Object since = Extract.LAST;
    for (int night = 0; night < 7; night++) {
      int first = night * 20;
      List<String> expected =
          warehouse.open(connection -> {
            for (int step = first; step < first + 20; step++) {
              connection.transact(change(random, step, connection.db()));
            }
            Connection admin = connection.as(new Viewer("admin", List.of(), true));
            withholdAndRelease(random, connection, userFacts(admin.db()), withheld);
            return facts(admin.db());
          });
      Extract.Result made =
          warehouse.extract(new Extract.Request(folder, null, since, null, Map.of()));
      Files.createSymbolicLink(warehouse.books.resolve(made.path().getFileName()), made.path());
      made.manifest().tables().forEach(table -> tables.add(table.name()));
      tables.removeIf(name -> name.startsWith("db"));
      assertThat(loaded(made.manifest(), tables)).containsExactlyInAnyOrderElementsOf(expected);

      boolean isLost = random.nextBoolean();
      folder = isLost ? dir.resolve("nightly-" + night) : folder;
      since = isLost ? (Object) made.manifest().t() : Extract.LAST;
    }
  }

  private static void withholdAndRelease(
      Random random, Connection connection, List<Fact> shown, List<String> withheld) {
    for (String mark : List.copyOf(withheld)) {
      if (random.nextInt(3) == 0) {
        connection.transact("[[:db/release %s]]".formatted(mark));
        withheld.remove(mark);
      }
    }
    for (Fact fact : shown) {
      if (random.nextInt(4) == 0) {
        Object v = fact.v() instanceof String text ? '"' + text + '"' : fact.v();
        withheld.add("%d %s %d %s".formatted(fact.e(), fact.a(), fact.t(), v));
        connection.transact("[[:db/withhold %s]]".formatted(withheld.getLast()));
      }
    }
  }

  private static String change(Random random, int step, Database db) {
    String claim = ":claim/number " + random.nextInt(12);
    List<Fact> facts = userFacts(db);
    Fact fact = facts.isEmpty() ? null : facts.get(random.nextInt(facts.size()));
    String operation =
        switch (step) {
          case 30 -> "[:db/add :claim/status :db/ident :claim/state]";
          case 50 -> "[:db/add :review/score :db/ident :claim/score]";
          case 70 -> "[:db/add :note/body " + MANY + "]";
          case 90 -> "[:db/add :claim/tags :db/ident :claim/labels]";
          case 110 -> "[:db/add :note/body :db/cardinality :db.cardinality/one]";
          case 130 -> attribute("review/late", "long", "");
          case 140 -> "{%s :review/late 1}".formatted(claim);
          default ->
              switch (random.nextInt(fact == null ? 5 : 9)) {
                case 0 -> "{%s :claim/status \"s%d\"}".formatted(claim, random.nextInt(3));
                case 1 -> "{%s :claim/tags [\"a%d\" \"b\"]}".formatted(claim, random.nextInt(3));
                case 2 -> "{%s :claim/notes [{:note/body \"n%d\"}]}".formatted(claim, step);
                case 3 -> "{%s :review/score %d}".formatted(claim, step);
                case 4 ->
                    "[:db/add %d :review/score %d]"
                        .formatted(Ids.transaction(1 + random.nextLong(db.t())), step);
                case 5 -> Ids.isTransaction(fact.e()) ? "" : "[:db/retractEntity " + fact.e() + "]";
                default ->
                    "[:db/retract %d %s %s]"
                        .formatted(
                            fact.e(),
                            fact.a(),
                            fact.v() instanceof String text ? '"' + text + '"' : fact.v());
              };
        };
    return "[" + operation + "]";
  }

  private static List<Fact> userFacts(Database db) {
    List<Fact> facts = new ArrayList<>();
    db.datoms(Index.AEVT).forEach(facts::add);
    facts.removeIf(fact -> fact.a().text().startsWith("db"));
    return facts;
  }

  private static List<String> facts(Database db) {
    return userFacts(db).stream()
        .map(fact -> fact.a().text() + "|" + fact.e() + "|" + fact.v())
        .toList();
  }

  /**
   * Lists the cells of every table that there has been. One in a column that has gone has no
   * attribute.
   */
  private List<String> loaded(Manifest manifest, Set<String> tables) throws SQLException {
    Map<String, String> attributes = new HashMap<>();
    for (Manifest.TableEntry table : manifest.tables()) {
      table
          .columns()
          .forEach(
              column -> attributes.put(table.name() + "." + column.name(), column.attribute()));
    }
    List<String> cells = new ArrayList<>();
    for (String table : tables) {
      Set<String> ids = new HashSet<>();
      for (String column :
          warehouse.sql(
              "SELECT column_name FROM (DESCRIBE FROM books('%s')) WHERE column_name != '_id'"
                  .formatted(table))) {
        for (String row :
            warehouse.sql(
                "SELECT _id, %1$s FROM books('%2$s') WHERE %1$s NOTNULL"
                    .formatted(column, table))) {
          cells.add(attributes.get(table + "." + column) + "|" + row);
          ids.add(row.substring(0, row.indexOf('|')));
        }
      }
      assertThat(Set.copyOf(warehouse.sql("SELECT _id FROM books('" + table + "')")))
          .isEqualTo(ids);
    }
    return cells;
  }

  @Test
  void onlyTheRowsThatChangedAreWritten() throws Exception {
    long t =
        warehouse.transact(
            "[{:claim/number 1 :claim/tags [\"a\"] :review/score 1} {:claim/number 2}]");
    warehouse.transact(
        "[{:claim/number 1 :claim/tags [\"b\"]} [:db/retract [:claim/number 1] :review/score 1]]");
    assertThat(warehouse.extract(null, t).manifest().tables())
        .filteredOn(table -> table.rows() > 0)
        .map(table -> table.name() + " " + table.rows())
        .containsExactlyInAnyOrder("db_tx 1", "claim_tags 2", "review 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", MANY})
  void aColumnNeverPassesToAnotherAttribute(String cardinality) throws Exception {
    warehouse.transact(
        "[" + attribute("claim/paid-total", "double", cardinality) + "]",
        "[[:db/add \"c\" :claim/paid-total 1.5]]");
    warehouse.extract(null, Extract.LAST);
    warehouse.transact("[[:db/add :claim/paid-total :db/ident :legacy/paid]]");
    warehouse.extract(null, Extract.LAST);
    warehouse.transact(
        "[" + attribute("claim/paid_total", "bigdec", cardinality) + "]",
        "[[:db/add \"c\" :claim/paid_total 12345678901234567.890000001M]]");
    Manifest manifest = warehouse.extract(null, Extract.LAST).manifest();
    Set<String> tables = new TreeSet<>();
    manifest.tables().forEach(table -> tables.add(table.name()));
    tables.removeIf(name -> name.startsWith("db"));
    List<String> expected = warehouse.open(connection -> facts(connection.db()));
    assertThat(loaded(manifest, tables)).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void aFolderTakesOnlyTheExtractThatComesNext() throws Exception {
    warehouse.transact("[{:claim/number 1}]", "[{:claim/number 2}]", "[{:claim/number 3}]");
    assertThat(warehouse.extract(2L, null).isNew()).isTrue();
    assertThat(warehouse.extract(2L, null).isNew()).isFalse();
    for (Long since : Arrays.asList(null, 1L, 3L)) {
      assertThatThrownBy(() -> warehouse.extract(null, since)).hasMessageContaining("up to t = 2");
    }
    assertThatThrownBy(() -> warehouse.extract(1L, Extract.LAST))
        .hasMessageContaining("before it starts");
    assertThatThrownBy(() -> warehouse.extract(5L, 2L)).hasMessageContaining("no transaction 5");
    assertThatThrownBy(() -> warehouse.extract(Instant.parse("2999-01-01T00:00:00Z"), 2L))
        .hasMessageContaining("not settled");
    try (ExtractFolder _ = new ExtractFolder(warehouse.books)) {
      assertThatThrownBy(() -> warehouse.extract(null, 2L)).hasMessageContaining("in use");
    }
    assertThat(warehouse.extract(null, 2L).isNew()).isTrue();
    assertThat(warehouse.extract(null, 2L).isNew()).isFalse();
    assertThat(warehouse.books.toFile().list())
        .containsExactlyInAnyOrder("lock", "000000000002-whole", "000000000004-since-2");

    assertThatThrownBy(
            () -> warehouse.extract(new Extract.Request(dir, null, null, null, Map.of())))
        .hasMessageContaining("which is no extract");
    warehouse.database = dir.resolve("other");
    warehouse.transact("[]", "[]", "[]", "[]", "[]");
    assertThatThrownBy(() -> warehouse.extract(null, Extract.LAST))
        .hasMessageContaining("has extracts of database");
  }

  @Test
  void aDateMeansTheLastTransactionByThen() throws Exception {
    long micros =
        warehouse.open(connection -> connection.transact("[{:claim/number 1}]").instantMicros());
    warehouse.transact("[{:claim/number 2}]");
    warehouse.extract(Instants.ofMicros(micros), Instants.ofMicros(micros - 1));
    assertThat(warehouse.sql("SELECT number FROM books('claim')")).containsExactly("1");
  }

  @Test
  void afterARestoreItGoesOnOnlyFromWhatWasKept() throws Exception {
    warehouse.transact("[{:claim/number 1}]");
    UUID parent = warehouse.extract(null, null).manifest().db();
    backUp();
    warehouse.transact("[{:claim/number 2}]");
    Extract.Request ahead =
        new Extract.Request(dir.resolve("ahead"), null, Extract.LAST, null, Map.of());
    warehouse.extract(ahead);

    warehouse.database = dir.resolve("restored");
    UUID restored = Embedded.restore(dir.resolve("backup"), warehouse.database).id();
    try (Connection connection = Embedded.open(warehouse.database, restored)) {
      connection.transact("[{:claim/number 3}]");
    }
    assertThatThrownBy(() -> warehouse.extract(ahead))
        .hasMessageContaining("has lost what came after t = 2");
    assertThatThrownBy(() ->
            warehouse.extract(new Extract.Request(dir.resolve("new"), null, 3L, null, Map.of())))
        .hasMessageContaining("must name it");
    for (UUID named : Arrays.asList(null, parent, UUID.randomUUID())) {
      for (Path folder : List.of(warehouse.books, dir.resolve("new"))) {
        Extract.Request nightly = new Extract.Request(folder, null, Extract.LAST, named, Map.of());
        assertThatThrownBy(() -> warehouse.extract(nightly)).hasMessageContaining("" + restored);
      }
    }
    warehouse.extract(new Extract.Request(warehouse.books, null, Extract.LAST, restored, Map.of()));
    assertThat(warehouse.sql("SELECT number FROM books('claim') ORDER BY 1"))
        .containsExactly("1", "3");

    warehouse.database = dir.resolve("db");
    Extract.Request whole = new Extract.Request(dir.resolve("new"), null, null, restored, Map.of());
    assertThatThrownBy(() -> warehouse.extract(whole)).hasMessageContaining("this is " + parent);
  }

  @Test
  void aRestoreMustKeepTheWithholdingsThatAnExtractOfThePastApplied() throws Exception {
    String fact = "[:claim/number 1] :claim/status 2";
    long t =
        warehouse.transact(
            "[{:claim/number 1 :claim/status \"card\"}]",
            "[[:db/enableRights]]",
            "[[:db/withhold %s]]".formatted(fact));
    backUp();
    warehouse.transact("[[:db/release %s]]".formatted(fact));
    Path first = warehouse.extract(t, null).path();

    warehouse.database = dir.resolve("restored");
    UUID restored = Embedded.restore(dir.resolve("backup"), warehouse.database).id();
    Extract.Request nightly =
        new Extract.Request(warehouse.books, null, Extract.LAST, restored, Map.of());
    assertThatThrownBy(() -> warehouse.extract(nightly))
        .hasMessageContaining("has lost what came after t = " + t);

    UUID parent = Manifest.read(first.resolve("manifest.json")).db();
    try (Connection connection = Embedded.open(warehouse.database, restored)) {
      connection.transact("[]");
    }
    loadFromNewFolder(new Bookmark(parent, t), restored);
    assertThat(warehouse.sql("SELECT number, status FROM books('claim')"))
        .containsExactly("1|null");
  }

  @Test
  void aWarehousesNumberIsNotTakenForARestoredDatabases() throws Exception {
    long kept = warehouse.transact("[{:claim/number 1}]");
    UUID parent = warehouse.extract(null, null).manifest().db();
    backUp();
    long lost = warehouse.transact("[{:claim/number 2}]");

    warehouse.database = dir.resolve("restored");
    UUID restored = Embedded.restore(dir.resolve("backup"), warehouse.database).id();
    try (Connection connection = Embedded.open(warehouse.database, restored)) {
      connection.transact("[{:claim/number 3}]");
    }
    for (Object since : List.of(kept, lost, Ids.transaction(lost), new Bookmark(parent, lost))) {
      assertThatThrownBy(() -> loadFromNewFolder(since, restored))
          .hasMessageContaining("load the warehouse afresh");
    }
    assertThatThrownBy(() -> loadFromNewFolder(new Bookmark(UUID.randomUUID(), kept), restored))
        .hasMessageContaining("this is " + restored);
    loadFromNewFolder(new Bookmark(parent, kept), restored);
    try (Connection connection = Embedded.open(warehouse.database, restored)) {
      connection.transact("[{:claim/number 4}]");
    }
    loadFromNewFolder(new Bookmark(restored, lost), restored);
    assertThat(warehouse.sql("SELECT number FROM books('claim') ORDER BY 1"))
        .containsExactly("1", "3", "4");
    for (long known : List.of(lost, lost + 1)) {
      Extract.Request again = new Extract.Request(warehouse.books, null, known, restored, Map.of());
      assertThat(warehouse.extract(again).isNew()).isFalse();
    }
  }

  @Test
  void aNumberFromAnotherRestoreIsNotTakenForTheParents() throws Exception {
    warehouse.transact("[{:claim/number 1}]");
    backUp();
    UUID first = Embedded.restore(dir.resolve("backup"), dir.resolve("first")).id();
    warehouse.transact("[{:claim/number 2}]");
    backUp();
    warehouse.database = dir.resolve("first");
    try (Connection connection = Embedded.open(warehouse.database, first)) {
      connection.transact("[{:claim/number 3}]");
    }
    Extract.Request whole = new Extract.Request(warehouse.books, null, null, first, Map.of());
    long loaded = warehouse.extract(whole).manifest().t();

    warehouse.database = dir.resolve("second");
    UUID second = Embedded.restore(dir.resolve("backup"), warehouse.database).id();
    assertThatThrownBy(() -> loadFromNewFolder(loaded, second))
        .hasMessageContaining("Give it as " + loaded + "@DB");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aValueComesBackIfItsWithholdingIsLostWithTheExtractThatAppliedIt(boolean byDate)
      throws Exception {
    long t =
        warehouse.transact("[{:claim/number 1 :claim/status \"card\"}]", "[[:db/enableRights]]");
    backUp();
    warehouse.transact("[[:db/withhold [:claim/number 1] :claim/status 2]]");
    Manifest loaded = warehouse.extract(t, null).manifest();

    warehouse.database = dir.resolve("restored");
    UUID restored = Embedded.restore(dir.resolve("backup"), warehouse.database).id();
    Instant date;
    try (Connection connection = Embedded.open(warehouse.database, restored)) {
      connection.transact("[]");
      date = connection.log(t, t).iterator().next().provenance().instant();
    }
    loadFromNewFolder(byDate ? date : new Bookmark(loaded.db(), t), restored);
    assertThat(warehouse.sql("SELECT number, status FROM books('claim')"))
        .containsExactly("1|card");
  }

  @Test
  void anExtractThatEndsWhereItStartsRepeatsNoRow() throws Exception {
    long t =
        warehouse.transact("[{:claim/number 1 :claim/status \"card\"}]", "[[:db/enableRights]]");
    warehouse.extract(t, null);
    assertThat(warehouse.extract(ofNoChange(t, "empty")).manifest().facts()).isZero();
    warehouse.transact("[[:db/withhold [:claim/number 1] :claim/status 2]]");

    assertThatThrownBy(() -> warehouse.extract(ofNoChange(t, "again")))
        .hasMessageContaining("later moment");
    assertThat(dir.resolve("again")).isDirectoryNotContaining(Files::isDirectory);
  }

  private Extract.Request ofNoChange(long t, String folder) {
    return new Extract.Request(dir.resolve(folder), t, t, null, Map.of());
  }

  @Test
  void aChoiceOfPlacesIsRefusedIfNoExtractWouldRememberIt() throws Exception {
    long t = warehouse.extract(null, null).manifest().t();
    warehouse.transact("[" + attribute("fx/rate", "bigdec", "") + "]");
    Extract.Request again =
        new Extract.Request(warehouse.books, t, Extract.LAST, null, Map.of("fx/rate", "18"));
    assertThatThrownBy(() -> warehouse.extract(again)).hasMessageContaining("--decimal");
  }

  private void loadFromNewFolder(Object since, UUID database) throws IOException {
    Path folder = Files.createTempDirectory(dir, "new");
    Path made =
        warehouse.extract(new Extract.Request(folder, null, since, database, Map.of())).path();
    Files.createSymbolicLink(warehouse.books.resolve(made.getFileName()), made);
  }

  private void backUp() throws IOException {
    try (DirectoryDisk disk = DirectoryDisk.forWriting(dir.resolve("backup"))) {
      warehouse.read(source -> Backup.run(source, new FolderStore(disk), _ -> {}));
    }
  }
}

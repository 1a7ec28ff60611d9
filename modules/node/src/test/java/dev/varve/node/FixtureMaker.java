package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Export;
import dev.varve.api.ExportRequest;
import dev.varve.index.log.StretchWriter;
import dev.varve.indexer.IndexerConfig;
import dev.varve.indexer.Tiering;
import dev.varve.model.TxRequest;
import dev.varve.peer.PeerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Adds the next fixture, in this release's formats. It is no part of the build: run it by name. It
 * never touches an existing fixture, since the point of one is that an earlier release wrote it.
 */
class FixtureMaker {
  private static final String SCHEMA =
      """
      [{:db/ident :claim/number :db/valueType :db.type/string :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
       {:db/ident :claim/notes :db/valueType :db.type/ref :db/cardinality :db.cardinality/many :db/isComponent true}
       {:db/ident :note/body :db/valueType :db.type/string :db/cardinality :db.cardinality/one :db/fulltext true}
       {:db/ident :is/tuple :db/valueType :db.type/tuple :db/cardinality :db.cardinality/one :db/index true
        :db/tupleTypes [:db.type/long :db.type/string]}]\
      """;

  private static final String CONSTRAINTS =
      """
      [{:db/id :is/bigdec :db.attr/max 1250.50M}
       {:db/id :is/date :db.attr/min #date "1969-07-20"}
       {:db/id :is/keyword :db.attr/oneOf [:status/open :closed] :db.attr/requires :claim/number}
       {:db/id :claim/notes :db.attr/targetHas :note/body}]\
      """;

  /** Two values of each type that has no attribute above. */
  private static final Map<String, List<String>> VALUES =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("keyword", List.of(":status/open", ":closed")),
              Map.entry("long", List.of("-9223372036854775808", "7")),
              Map.entry("bigdec", List.of("1250.50M", "-123456789012345678901234567890.001M")),
              Map.entry(
                  "instant",
                  List.of(
                      "#inst \"1969-07-20T20:17:40.000001Z\"", "#inst \"2024-03-01T00:00:00Z\"")),
              Map.entry(
                  "uuid",
                  List.of(
                      "#uuid \"f81d4fae-7dec-11d0-a765-00a0c91e6bf6\"",
                      "#uuid \"00000000-0000-0000-0000-000000000001\"")),
              Map.entry("date", List.of("#date \"1969-07-20\"", "#date \"2024-02-29\"")),
              Map.entry("boolean", List.of("true", "false")),
              Map.entry("bytes", List.of("\"AP8Q\"", "\"\"")),
              Map.entry("double", List.of("1e300", "-0.25")),
              Map.entry("float", List.of("1.5", "-3.25")),
              Map.entry("bigint", List.of("123456789012345678901234567890N", "-1N")),
              Map.entry("uri", List.of("\"https://example.com/a?b=c\"", "\"urn:claim:1\"")),
              Map.entry("symbol", List.of("\"claims/settle\"", "\"x\""))));

  @Test
  void add(@TempDir Path dir) throws IOException {
    Path parent = dir.resolve("parent");
    try (Connection varve = open(parent, null, 1)) {
      varve.transact(SCHEMA);
      varve.transact(
          VALUES.keySet().stream()
              .map(type ->
                  "{:db/ident :is/%s :db/valueType :db.type/%<s :db/cardinality :db.cardinality/one :db/index true}"
                      .formatted(type))
              .collect(Collectors.joining(" ", "[", "]")));
      varve.transact("[[:db/enableConstraints]]");
      varve.transact(CONSTRAINTS);
      varve.transact("[{:claim/number \"C-1\" :is/tuple [1 nil] " + values(0) + "}]");
      awaitIndexed(varve);
    }
    try (Connection varve = open(parent, null, 300)) {
      // One run in which a value is common, and has so few holders at the end that it has eras.
      varve.transact(flags(100, true));
      varve.transact(flags(70, false));
      awaitIndexed(varve);
    }
    Fixture.backUp(parent, dir.resolve("first"));

    // The database is a restored one, so that its identity has a fork.
    Path database = dir.resolve("database");
    UUID identity = Embedded.restore(dir.resolve("first"), database).id();
    try (Connection varve = open(database, identity, 40)) {
      varve.transact("[{:claim/number \"C-1\" :is/tuple [2 \"b\"] " + values(1) + "}]");
      for (int i = 0; varve.status().indexedT() < 14; i++) {
        note(varve, i);
      }
    }
    Path fixture =
        Files.createDirectories(Fixture.ALL).resolve("%02d".formatted(Fixture.all().size() + 1));
    try (Connection varve = open(database, identity, Long.MAX_VALUE)) {
      varve.transact("[[:db/add :note/body :db/ident :note/text]]");
      // The writer stores the refusal of a key.
      TxRequest refused = TxRequest.of(List.of(Map.of("no/such", 1))).withKey("refused");
      assertThatThrownBy(() -> varve.transact(refused)).hasMessageContaining("no/such");
      varve.transact("[{:claim/number \"C-1\" " + values(0) + "}]");
      Export export = varve.export(Basis.NEWEST, new ExportRequest(Fixture.CLAIM, List.of(), 3L));
      Files.createDirectory(fixture);
      Files.write(fixture.resolve("export.json"), export.toJson());
      Files.writeString(fixture.resolve("checkpoint"), export.checkpoint().toString());
      Files.write(
          fixture.resolve("answers.edn"), Fixture.answers(varve, export.checkpoint().size()));
    }
    Fixture.backUp(database, dir.resolve("backup"));
    Fixture.copy(database, fixture.resolve("database"));
    Fixture.copy(dir.resolve("backup"), fixture.resolve("backup"));
    assertThat(Fixture.all()).endsWith(fixture);
  }

  private static String flags(int claims, boolean value) {
    return IntStream.range(0, claims)
        .mapToObj(i -> "{:claim/number \"F-" + i + "\" :is/boolean " + value + "}")
        .collect(Collectors.joining(" ", "[", "]"));
  }

  private static String values(int which) {
    return VALUES.entrySet().stream()
        .map(type -> ":is/" + type.getKey() + " " + type.getValue().get(which))
        .collect(Collectors.joining(" "));
  }

  /** Each note is long enough to be stored apart, and each count retires the one before. */
  private static void note(Connection varve, int i) {
    Object note =
        Map.of("note/body", "Grêle sur le toit, façade nord \uD83C\uDF28, visite numéro " + i);
    Object claim = Map.of("claim/number", "C-1", "is/long", (long) i, "claim/notes", List.of(note));
    varve.transact(
        TxRequest.of(List.of(claim))
            .withKey("note-" + i)
            .withUser("adjuster")
            .withReason("A visit"));
    LockSupport.parkNanos(Duration.ofMillis(250).toNanos());
  }

  private static void awaitIndexed(Connection varve) {
    while (varve.status().indexedT() < varve.db().t()) {
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
    }
  }

  /** Opens it with tiny blocks and segments, flushing only at so many facts, and never merging. */
  private static Connection open(Path database, @Nullable UUID identity, long flushAfterFacts) {
    IndexerConfig tiny = IndexerConfig.tiny();
    IndexerConfig.Timing timing = tiny.timing();
    Tiering never = new Tiering(100, 1 << 20, 1 << 30);
    IndexerConfig indexer =
        new IndexerConfig(
            flushAfterFacts,
            new IndexerConfig.Timing(
                timing.poll(), Duration.ofDays(1), timing.idle(), timing.lease(), timing.grace()),
            IndexerConfig.defaults().limits(),
            never,
            never,
            tiny.runs(),
            new StretchWriter.Sizes(200, 600));
    NodeConfig usual = NodeConfig.defaults();
    return Embedded.open(
        database,
        new NodeConfig(
            usual.log(),
            usual.segments(),
            usual.transactor(),
            indexer,
            usual.transactorRuns(),
            usual.feed(),
            NodeConfig.defaults().relay()),
        PeerConfig.defaults().withDatabase(identity));
  }
}

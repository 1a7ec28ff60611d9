package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Connection;
import dev.varve.api.HistoryRequest;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An id that a restore has lost never comes to name another entity. */
class RestoredIdsTest {
  private static final String SCHEMA =
      """
      [{:db/ident :claim/number :db/valueType :string :db/cardinality :one :db/unique :identity}
       {:db/ident :claim/notes :db/valueType :ref :db/cardinality :many :db/isComponent true}
       {:db/ident :note/body :db/valueType :string :db/cardinality :one :db/index true}]
      """;

  @TempDir Path dir;

  @Test
  void lostIdsNameNothingInAnyLaterGeneration() throws IOException {
    Path parent = dir.resolve("0");
    List<Long> kept = new ArrayList<>();
    List<Long> lost = new ArrayList<>();
    try (Connection varve = Embedded.open(parent)) {
      varve.transact(SCHEMA);
      kept.addAll(write(varve, "first"));
    }
    for (int generation = 1; generation <= 3; generation++) {
      Path backup = dir.resolve("backup-" + generation);
      Fixture.backUp(parent, backup);
      try (Connection varve = Fixture.openByName(parent)) {
        lost.addAll(write(varve, "lost" + generation));
      }
      parent = dir.resolve(Integer.toString(generation));
      Embedded.restore(backup, parent);
      for (String round : List.of("a", "b")) {
        try (Connection varve = Fixture.openByName(parent)) {
          kept.addAll(write(varve, round + generation));
          check(varve, kept, lost);
        }
      }
    }
    try (Connection varve = Fixture.openByName(parent)) {
      assertThat(
              varve
                  .db()
                  .query(
                      "[:find (count ?n) . :where [?c :claim/number \"C\"] [?c :claim/notes ?n]]"))
          .isEqualTo(7L * 40);
      long claim =
          (Long)
              varve.db().pull("[:db/id]", List.of("claim/number", "C")).get(new Keyword("db/id"));
      assertThat(varve.db().history(HistoryRequest.of(claim).withComponents()).changes())
          .hasSize(1 + 7 * 40 * 2);
    }
  }

  /** The backup then shows nothing of where the parent's own ids start. */
  @Test
  void aParentThatWasBackedUpStraightAfterItsOwnRestoreIsSkippedToo() throws IOException {
    Path parent = dir.resolve("0");
    try (Connection varve = Embedded.open(parent)) {
      varve.transact(SCHEMA);
    }
    List<Long> families = new ArrayList<>();
    List<Long> named = new ArrayList<>();
    for (int generation = 1; generation <= 5; generation++) {
      Path backup = dir.resolve("backup-" + generation);
      Fixture.backUp(parent, backup);
      try (Connection varve = Fixture.openByName(parent)) {
        Map<String, Long> lost =
            varve
                .transact("[{:db/id \"c\" :claim/number \"C\"} {:db/id \"i\" :db/ident :x/y}]")
                .tempids();
        families.add(lost.get("c"));
        named.add(lost.get("i"));
      }
      parent = dir.resolve(Integer.toString(generation));
      Embedded.restore(backup, parent);
    }
    for (int i = 1; i < named.size(); i++) {
      assertThat(named.get(i) - named.get(i - 1)).isGreaterThan(25_000);
      assertThat(Ids.family(families.get(i) - families.get(i - 1))).isGreaterThan(60_000_000);
    }
  }

  /** Its parent may have given any id that follows one of its own. */
  @Test
  void aDatabaseThatWasRestoredWithNoSkipGivesNoMoreIdsAgain() throws IOException {
    Fixture.copy(Fixture.ALL.resolve("01/database"), dir.resolve("db"));
    List<Long> next = new ArrayList<>();
    List<Long> kept = new ArrayList<>();
    for (String round : List.of("a", "b")) {
      try (Connection varve = Fixture.openByName(dir.resolve("db"))) {
        if (kept.isEmpty()) {
          long note = (Long) varve.db().query("[:find (max ?n) . :where [_ :claim/notes ?n]]");
          long claim = (Long) varve.db().query("[:find (max ?c) . :where [?c :claim/number]]");
          next.addAll(List.of(note + 1, note + 2, Ids.of(Ids.family(claim) + 1, 0)));
          kept.addAll(List.of(note, claim));
        }
        kept.addAll(
            varve
                .transact(
                    """
                    [{:claim/number "C-1" :claim/notes [{:db/id "n" :note/text "x"}]}
                     {:db/id "c" :claim/number "%s"}]
                    """
                        .formatted(round))
                .tempids()
                .values());
        assertThat(varve.db().pullMany("[*]", next)).containsOnlyNulls();
        for (long e : next) {
          assertThatThrownBy(() -> varve.transact(List.of(List.of("db/add", e, "db/doc", "x"))))
              .hasMessageContaining("has never existed");
        }
        varve.transact(kept.stream().map(e -> List.of("db/add", e, "db/doc", round)).toList());
      }
    }
    assertThat(kept).doesNotHaveDuplicates();
  }

  private static void check(Connection varve, List<Long> kept, List<Long> lost) {
    assertThat(kept).doesNotHaveDuplicates().doesNotContainAnyElementsOf(lost);
    assertThat(varve.db().pullMany("[*]", kept)).doesNotContainNull();
    assertThat(varve.db().pullMany("[*]", lost)).containsOnlyNulls();
    for (long e : lost) {
      TxRequest write = TxRequest.of(List.of(List.of("db/add", e, "db/doc", "x")));
      assertThatThrownBy(() -> varve.transact(write)).hasMessageContaining("has never existed");
    }
    List<Long> named = kept.stream().filter(Ids::isOrdinary).toList();
    varve.transact(named.stream().map(e -> List.of("db/retract", e, "db/doc")).toList());
  }

  /** Makes claims, parts of them and of an old claim, an attribute and an ident, many at once. */
  private static List<Long> write(Connection varve, String name) {
    List<Long> ids = new ArrayList<>();
    ids.addAll(
        varve
            .transact(
                """
                [{:db/id "a" :db/ident :%1$s/size :db/valueType :long :db/cardinality :one}
                 {:db/id "i" :db/ident :region/%1$s}]
                """
                    .formatted(name))
            .tempids()
            .values());
    varve.transact("[{:claim/number \"C\"}]");
    IntStream.range(0, 40)
        .mapToObj(i ->
            varve.transactAsync(
                TxRequest.of(
                    List.of(
                        claim("C", "old"),
                        claim(name + i, "new"),
                        List.of("db/add", "new", name + "/size", i)))))
        .toList()
        .forEach(reply ->
            List.of("old-note", "new", "new-note")
                .forEach(tempid -> ids.add(reply.join().tempids().get(tempid))));
    return ids;
  }

  private static Map<String, Object> claim(String number, String tempid) {
    return Map.of(
        "db/id", tempid,
        "claim/number", number,
        "claim/notes", List.of(Map.of("db/id", tempid + "-note", "note/body", number)));
  }
}

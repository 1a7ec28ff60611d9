package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.query.ast.Steering;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A text that was cut inside a character finds the same with an index as without one. */
class HalfCharactersTest {
  private static final List<String> CUT =
      List.of("山\ud842", "山\ud842a", "山\udfb7", "\ud842", "山\ud842\ud842", "山\ud83d");

  private final Desk desk = new Desk(1, DbConfig.defaults());

  HalfCharactersTest() {
    desk.transact(
        """
        [{:db/ident :x/plain :db/valueType :db.type/string :db/cardinality :db.cardinality/one}
         {:db/ident :x/indexed :db/valueType :db.type/string :db/cardinality :db.cardinality/one :db/index true}]
        """);
    StringBuilder names = new StringBuilder();
    for (String start : List.of("山?", "山田", "山😀", "山𠮷", "川", "𠮷")) {
      for (int i = 0; i < 200; i++) {
        names.append("{:x/plain \"%s\" :x/indexed \"%<s\"}".formatted(start + i));
      }
    }
    desk.transact("[" + names + "]");
    desk.index();
  }

  @Test
  void aQueryHasOneAnswer() {
    Db db = desk.cold(DbConfig.defaults());
    Datalog datalog = desk.datalog(Steering.NONE);
    for (String test : List.of("[(< ?v ?x)]", "[(>= ?v ?x)]", "[(= ?v ?x)]", "[?e %<s ?x]")) {
      String query = "[:find (count ?e) :in $ ?x :where [?e %s ?v] " + test + "]";
      for (String cut : CUT) {
        assertThat(Desk.ask(datalog, db, query.formatted(":x/indexed"), cut).toList())
            .as("%s of text %d", test, CUT.indexOf(cut))
            .isEqualTo(Desk.ask(datalog, db, query.formatted(":x/plain"), cut).toList());
      }
    }
  }

  @Test
  void aRangeOfTheIndexHasAllItsFacts() {
    Db db = desk.cold(DbConfig.defaults());
    int a = Objects.requireNonNull(db.attribute("x/indexed")).id();
    List<Datom> all = new ArrayList<>();
    db.scan(Scan.range(a, null, null)).forEachRemaining(all::add);
    for (String cut : CUT) {
      Scan.Bound bound = new Scan.Bound(cut, true);
      for (Scan range : List.of(Scan.range(a, bound, null), Scan.range(a, null, bound))) {
        List<Datom> found = new ArrayList<>();
        db.scan(range).forEachRemaining(found::add);
        assertThat(found).isEqualTo(all.stream().filter(range::contains).toList());
      }
    }
  }
}

package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.model.ConflictException;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.tx.rules.TxRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random writes and declarations overtake each other between rehearsal and turn. A twin database
 * keeps the declarations in plain attributes, and is searched whole after each.
 */
class DeclaredRaceTest {
  private static final String SCHEMA =
      """
      {:db/ident :x/id :db/valueType :long :db/cardinality :one :db/unique :identity}
      {:db/ident :x/one :db/valueType :long :db/cardinality :one}
      {:db/ident :x/many :db/valueType :long :db/cardinality :many}
      {:db/ident :x/ref :db/valueType :ref :db/cardinality :one}
      {:db/ident :x/parts :db/valueType :ref :db/cardinality :many :db/isComponent true}
      """;
  private static final String PLAIN =
      """
      {:db/ident :plain/min :db/valueType :long :db/cardinality :one}
      {:db/ident :plain/requires :db/valueType :keyword :db/cardinality :many}
      {:db/ident :plain/targetHas :db/valueType :keyword :db/cardinality :many}
      """;
  private static final List<String> NUMBERS = List.of(":x/one", ":x/many");
  private static final List<String> REFS = List.of(":x/ref", ":x/parts");
  private static final List<String> ALL = List.of(":x/id", ":x/one", ":x/many", ":x/ref");

  private record Waiting(String operations, Ledger.Sent sent) {}

  private Random random;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aTransactionIsRefusedJustIfItWouldBreakOne(long seed) {
    random = new Random(seed);
    Ledger ledger = new Ledger(SCHEMA, "[:db/enableConstraints]");
    Ledger twin = new Ledger(SCHEMA, PLAIN);
    List<Waiting> waiting = new ArrayList<>();
    int saved = 0;
    int refused = 0;
    for (int i = 0; i < 3000; i++) {
      String next =
          IntStream.range(0, 1 + random.nextInt(3))
              .mapToObj(_ -> operation())
              .collect(Collectors.joining(" "));
      waiting.add(new Waiting(next, ledger.send(next).rehearse()));
      if (waiting.size() < 4) {
        continue;
      }
      Waiting one = waiting.remove(random.nextInt(waiting.size()));
      TxRules.Outcome plain;
      try {
        plain = turn(twin, twin.send(one.operations().replace("db.attr/", "plain/")));
      } catch (VarveException e) {
        continue;
      }
      boolean keeps = keepsAll(twin.db().with(plain.frame()));
      try {
        ledger.commit(turn(ledger, one.sent()));
        assertThat(keeps).as("saved: %s", one.operations()).isTrue();
        twin.commit(plain);
        saved++;
      } catch (ConflictException e) {
        assertThat(keeps).as("%s: %s", one.operations(), e).isFalse();
        assertThat(e.detail().reason()).isEqualTo(ConflictException.Reason.CHECK);
        refused++;
      }
    }
    assertThat(List.of(saved, refused)).allMatch(count -> count > 300);
  }

  private static TxRules.Outcome turn(Ledger ledger, Ledger.Sent sent) {
    return sent.turn(ledger.db()).or(() -> sent.prepare().turn(ledger.db())).orElseThrow();
  }

  private String operation() {
    String e = "[:x/id " + random.nextInt(4) + "]";
    String upsert = "{:x/id " + random.nextInt(4) + " ";
    return switch (random.nextInt(13)) {
      case 0, 1, 2 -> upsert + any(NUMBERS) + " " + random.nextInt(4) + "}";
      case 3 -> upsert + ":x/ref " + e + "}";
      case 4 -> upsert + ":x/parts {" + any(NUMBERS) + " " + random.nextInt(4) + "}}";
      case 5 -> "[:db/retract %s %s %d]".formatted(e, any(NUMBERS), random.nextInt(4));
      case 6 -> "[:db/retract %s %s]".formatted(e, any(ALL.subList(1, 4)));
      case 7 -> "[:db/retractEntity " + e + "]";
      case 8 -> "[:db/add %s :db.attr/min %d]".formatted(any(NUMBERS), random.nextInt(3));
      case 9 -> "[:db/add %s :db.attr/requires %s]".formatted(any(ALL), any(ALL));
      case 10 -> "[:db/add %s :db.attr/targetHas %s]".formatted(any(REFS), any(ALL));
      case 11 -> "[:db/retract %s :db.attr/requires]".formatted(any(ALL));
      default -> "[:db/retract %s :db.attr/targetHas]".formatted(any(REFS));
    };
  }

  private String any(List<String> names) {
    return names.get(random.nextInt(names.size()));
  }

  private static boolean keepsAll(Db db) {
    return all(db, "plain/min", rule -> all(db, rule.e(), it -> (Long) it.v() >= (Long) rule.v()))
        && all(db, "plain/requires", rule -> all(db, rule.e(), it -> has(db, it.e(), rule)))
        && all(
            db, "plain/targetHas", rule -> all(db, rule.e(), it -> has(db, (Long) it.v(), rule)));
  }

  private static boolean has(Db db, long e, Datom rule) {
    return !db.facts(e, db.attribute(rule.v()).id()).isEmpty();
  }

  private static boolean all(Db db, Object attribute, Predicate<Datom> test) {
    List<Datom> facts = new ArrayList<>();
    db.scan(Scan.attribute(db.attribute(attribute).id())).forEachRemaining(facts::add);
    return facts.stream().allMatch(test);
  }
}

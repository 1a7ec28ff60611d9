package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs random queries by random plans and join methods, on a changing database and its past. */
class AnyPlanTest {
  private static final int DESKS = 4;
  private static final List<String> STATUSES = List.of(":open", ":closed", ":held");
  private static final String RULES =
      """
      [[(under ?a ?b) [?a :desk/above ?b]] [(under ?a ?b) [?a :desk/above ?m] (under ?m ?b)]
       [(pending ?c ?d) [?c :claim/status :open] [?c :claim/adjuster ?d]]
       [(pending ?c ?d) [?c :claim/parts ?p] [?p :claim/status :held] [?c :claim/adjuster ?d]]]
      """;
  private static final List<String> CLAUSES =
      List.of(
          "[?c :claim/status :open]",
          "[?c :claim/status ?wanted]",
          "[?c :claim/status ?s]",
          "[?c :claim/tags 1]",
          "[?c :claim/reserve ?r]",
          "[?c :claim/reserve 2M]",
          "[?c :claim/adjuster [:desk/number 2]]",
          "[?c :claim/reserve ?r] [(> ?r 2)]",
          "[?c :claim/reserve ?r] [(<= ?r 3.0M)]",
          "[?c :claim/days ?x] [(quot 12 ?x) ?y]",
          "[?c :claim/days ?x] [(pos? ?x)]",
          "[?c :claim/days ?x] [?c :claim/tags ?x]",
          "[?c :claim/parts ?p] [?p :claim/status :open]",
          "[?c :claim/reserve ?r] [?o :claim/reserve ?r] [?o :claim/status :held]",
          "[?c ?a :closed]",
          "[(get-else $ ?c :claim/days 7) ?x]",
          "[?d :desk/number 1]",
          "(under ?d ?top) [?top :desk/number 0]",
          "(pending ?c ?d)",
          "(not [?c :claim/status :closed])",
          "(or [?c :claim/tags 0] [?c :claim/status :held])");

  /** Small enough that sieves are gathered, and that their eras are joined. */
  private static final DbConfig TINY = new DbConfig(96 << 10, 1 << 20, 1 << 10, 128, 64, 80 << 20);

  /** So little that rows go to disk, and that few attributes fit in a hash table. */
  private static final long CRAMPED_BYTES = 48 << 10;

  private static final Steering PLAIN =
      new Steering() {
        @Override
        public boolean uses(Method method, boolean planned) {
          return false;
        }
      };

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noAnswerDependsOnThePlan(long seed) {
    askAnyWay(new Desk(seed, TINY), new Random(seed), AnyPlanTest::query);
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 5, 6, 7, 8, 9})
  void noListDependsOnThePlan(long seed) {
    DbConfig roomy = TINY.withCacheBytes(4 << 20);
    Desk desk = new Desk(seed, seed % 2 == 0 ? TINY : roomy);
    askAnyWay(desk, new Random(seed), AnyPlanTest::listOfOneDesk);
  }

  private static void askAnyWay(Desk desk, Random random, Function<Random, String> queries) {
    Datalog plain = desk.datalog(PLAIN);
    Datalog planned = desk.datalog(Steering.NONE);
    Datalog forced =
        desk.datalog(
            new Steering() {
              @Override
              public int next(int clauses) {
                return random.nextInt(clauses);
              }

              @Override
              public boolean uses(Method method, boolean planned) {
                return random.nextInt(3) > 0;
              }
            });
    for (int i = 0; i < DESKS; i++) {
      desk.transact(
          "[{:desk/number "
              + i
              + (i == 0 ? "" : " :desk/above [:desk/number " + (i - 1) + "]")
              + "}]");
    }
    int sieved = 0;
    int found = 0;
    for (int round = 0; round < 120; round++) {
      desk.transact(change(random));
      if (random.nextInt(20) == 0) {
        desk.index();
      }
      desk.world.runFor(Duration.ofMillis(1));
      Db now = desk.live.latest();
      for (Db db :
          List.of(
              now,
              now.asOf(random.nextLong(DESKS + 1, now.t() + 1)),
              now.with(desk.speculate(change(random))))) {
        String query = queries.apply(random);
        String wanted = STATUSES.get(random.nextInt(3));
        List<String> plan = new ArrayList<>();
        String expected = outcome(plain, db, false, query, wanted, plan);
        boolean cramped = true;
        for (Datalog other : List.of(planned, forced, forced, forced)) {
          cramped = !cramped;
          assertThat(outcome(other, db, cramped, query, wanted, plan))
              .as("%s at %d", query, db.t())
              .isEqualTo(expected);
        }
        sieved += plan.toString().contains("sieved") ? 1 : 0;
        found += expected.startsWith("[[") ? 1 : 0;
      }
    }
    assertThat(sieved).isGreaterThan(30);
    assertThat(found).isGreaterThan(100);
  }

  private static String outcome(
      Datalog datalog, Db db, boolean cramped, String query, String wanted, List<String> plan) {
    try {
      Answer answer =
          Desk.ask(datalog, db, cramped ? CRAMPED_BYTES : 16 << 20, cramped, query, RULES, wanted);
      plan.addAll(answer.plan());
      return Edn.print(answer.toList());
    } catch (VarveException e) {
      assertThat(e.getMessage()).startsWith("[(quot 12 ?x) ?y]: ").contains("by zero");
      return "failed";
    }
  }

  private static String query(Random random) {
    List<String> clauses = new ArrayList<>(CLAUSES);
    Collections.shuffle(clauses, random);
    String where = String.join(" ", clauses.subList(0, random.nextInt(1, 4)));
    String find =
        !where.contains("?r") ? "?c ?d" : random.nextBoolean() ? "?c ?r" : "?d (sum ?r) :with ?c";
    String page =
        find.contains("sum") || random.nextBoolean()
            ? ""
            : " :order-by ["
                + find.split(" ", -1)[random.nextInt(2)]
                + (random.nextBoolean() ? " :asc" : " :desc")
                + "] :limit "
                + random.nextInt(1, 4);
    return "[:find "
        + find
        + " :in $ % ?wanted :where [?c :claim/adjuster ?d] "
        + where
        + page
        + "]";
  }

  private static String listOfOneDesk(Random random) {
    return query(random)
        .replace(":where", ":where [?d :desk/number " + random.nextInt(DESKS) + "]")
        .replace(":find ?c ?d", ":find ?c ?d (pull ?c [:claim/days :claim/status])");
  }

  private static String change(Random random) {
    StringBuilder data = new StringBuilder("[");
    random
        .ints(0, 40)
        .distinct()
        .limit(4)
        .forEach(number ->
            data.append(
                String.format(
                    Locale.ROOT,
                    "{:claim/number %d :claim/status %s :claim/adjuster [:desk/number %d] :claim/reserve %d.%sM :claim/days %d :claim/tags %d %s}",
                    number,
                    STATUSES.get(random.nextInt(3)),
                    random.nextInt(DESKS),
                    random.nextInt(6),
                    random.nextBoolean() ? "0" : "00",
                    random.nextInt(12),
                    random.nextInt(12),
                    random.nextInt(12) > 0
                        ? ""
                        : ":claim/parts [{:claim/number "
                            + (100 + number)
                            + " :claim/status "
                            + STATUSES.get(random.nextInt(3))
                            + "}]")));
    return data.append("]").toString();
  }
}

package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds pages of open claims against a plain model, on peers that have little or nothing cached.
 */
class WorklistTest {
  private static final int DESKS = 3;
  private static final int PAGE = 4;
  private static final String PAGE_OF_OPEN_CLAIMS =
      """
      [:find ?n (pull ?c [:claim/days :claim/reserve]) :in $ ?desk
       :where [?c :claim/number ?n] [?c :claim/status :open] [?c :claim/adjuster ?d] [?d :desk/number ?desk]
       :limit 4]
      """;

  /** Has room for the holders of a value and for some single values, but for few families. */
  private static final DbConfig SMALL =
      new DbConfig(160 << 10, 1 << 20, 1 << 10, 2048, 64, 80 << 20);

  private static final DbConfig ROOMY = SMALL.withCacheBytes(4 << 20);

  private record Claim(long id, long number, int desk, boolean open, @Nullable Integer days) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyPageIsTheModels(long seed) {
    Desk desk = new Desk(seed, SMALL);
    askAsClaimsChange(desk, SMALL, new Random(seed));
    assertThat(desk.count("db_searched_entities")).isGreaterThan(500);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyPageIsTheModelsOnceSpansAreKnown(long seed) {
    Desk desk = new Desk(seed, ROOMY);
    askAsClaimsChange(desk, ROOMY, new Random(seed));
    assertThat(desk.count("db_spans")).isPositive();
  }

  private static void askAsClaimsChange(Desk desk, DbConfig config, Random random) {
    Datalog datalog = desk.datalog(Steering.NONE);
    desk.transact("[{:desk/number 0} {:desk/number 1} {:desk/number 2}]");
    TreeMap<Long, List<Claim>> states = new TreeMap<>();
    List<Claim> claims = new ArrayList<>();
    for (int round = 0; round < 150; round++) {
      change(desk, claims, random);
      open(desk, claims, random);
      states.put(desk.live.latest().t(), List.copyOf(claims));
      Db now = desk.live.latest();
      if (round == 70 || (round > 70 && random.nextInt(6) == 0)) {
        desk.index();
        now = random.nextBoolean() ? now : desk.cold(config);
      }
      desk.world.runFor(Duration.ofMillis(1));
      for (long t : List.of(now.t(), now.t() - 2L * random.nextInt(states.size()))) {
        int asked = random.nextInt(DESKS);
        assertThat(Edn.print(Desk.ask(datalog, now.asOf(t), PAGE_OF_OPEN_CLAIMS, asked).toList()))
            .as("desk %d at %d", asked, t)
            .isEqualTo(page(Objects.requireNonNull(states.get(t)), asked));
      }
    }
  }

  private static String page(List<Claim> claims, int desk) {
    return claims.stream()
        .filter(claim -> claim.open() && claim.desk() == desk)
        .sorted(Comparator.comparingLong(Claim::number))
        .limit(PAGE)
        .map(claim ->
            "["
                + claim.number()
                + (claim.days() == null ? " {}]" : " {:claim/days " + claim.days() + "}]"))
        .collect(Collectors.joining(" ", "[", "]"));
  }

  private static void open(Desk desk, List<Claim> claims, Random random) {
    List<Claim> opened = new ArrayList<>();
    StringBuilder data = new StringBuilder();
    for (int i = 0; i < 8; i++) {
      opened.add(new Claim(0, random.nextLong(1L << 50), random.nextInt(DESKS), true, null));
      data.append(
          "{:claim/number "
              + opened.getLast().number()
              + " :claim/status :open :claim/adjuster [:desk/number "
              + opened.getLast().desk()
              + "]}");
    }
    desk.transact("[" + data + "]");
    for (Claim claim : opened) {
      long id = desk.live.latest().resolve(List.of("claim/number", claim.number()));
      claims.add(new Claim(id, claim.number(), claim.desk(), true, null));
    }
  }

  /** Closes some claims, and reopens, renumbers, moves or clears a few. */
  private static void change(Desk desk, List<Claim> claims, Random random) {
    StringBuilder data = new StringBuilder();
    for (int i = 0; i < claims.size(); i++) {
      Claim old = claims.get(i);
      if (random.nextInt(old.open() ? 4 : 300) == 0) {
        Claim next =
            new Claim(
                old.id(),
                random.nextInt(10) == 0 ? random.nextLong(1L << 50) : old.number(),
                random.nextInt(10) == 0 ? random.nextInt(DESKS) : old.desk(),
                random.nextInt(3) > 0,
                random.nextInt(4) == 0 ? null : random.nextInt(9));
        claims.set(i, next);
        data.append(
            "{:db/id "
                + next.id()
                + " :claim/number "
                + next.number()
                + " :claim/status "
                + (next.open() ? ":open" : ":closed")
                + " :claim/adjuster [:desk/number "
                + next.desk()
                + "]}");
        data.append(
            next.days() == null
                ? "[:db/retract " + next.id() + " :claim/days]"
                : "[:db/add " + next.id() + " :claim/days " + next.days() + "]");
      }
    }
    desk.transact("[" + data + "]");
  }
}

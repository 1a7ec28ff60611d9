package dev.varve.db.rights;

import static dev.varve.db.Ledger.BODY;
import static dev.varve.db.Ledger.FRIENDS;
import static dev.varve.db.Ledger.NAME;
import static dev.varve.db.Ledger.NOTES;
import static dev.varve.db.Ledger.PARTY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.FakeStorage;
import dev.varve.db.Ledger;
import dev.varve.db.RealStorage;
import dev.varve.db.TieredDb;
import dev.varve.db.ViewDb;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.pull.Pull;
import dev.varve.db.pull.PullPattern;
import dev.varve.index.run.RunConfig;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.model.Viewer;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Judging a family at once, or beside a scan, must agree with climbing from each entity. */
class FamilyTreeTest {
  private static final int RULES = 140;
  private static final int MEDICAL = 141;
  private static final Viewer ANN = Viewer.of("ann", "staff");

  private final Host host = new SimWorld(1).host("peer", Role.PEER);
  private final Ledger ledger = new Ledger();

  @BeforeEach
  void setThePolicy() {
    ledger.define(RULES, RightsSchema.RULES.text(), ValueType.STRING, false);
    ledger
        .define(MEDICAL, "claim/medical", ValueType.REF, true)
        .set(MEDICAL, BuiltIns.IS_COMPONENT, true);
    ledger.commit();
    ledger.set(
        RULES,
        RULES,
        """
        [{:group "staff" :read ["claim/*" "note/*"] :except ["claim/medical"] :where ["party/name" "north"]}
         {:group "staff" :read ["party/*"] :except ["claim/notes"]}
         {:group "staff" :read ["note/*"] :where ["claim/party" "party/name" "south"]}]
        """);
    ledger.commit();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 40));
  }

  /** The database follows most frames, jumps over some, and is now and then opened anew. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aFamilyIsJudgedAsItsMembersAre(int seed) {
    Random random = new Random(seed);
    FakeStorage storage = new FakeStorage(ledger);
    TieredDb tiered = storage.open(host, DbConfig.defaults());
    for (int i = 0; i < 50; i++) {
      change(random, Ids.of(random.nextInt(1, 7), random.nextInt(4)), 6, 12);
      if (random.nextInt(25) == 0) {
        ledger.set(
            FRIENDS,
            BuiltIns.IS_COMPONENT,
            !ledger.schema(ledger.t()).attributeOf(FRIENDS).component());
      }
      ledger.commit();
      switch (random.nextInt(12)) {
        case 0 -> tiered = storage.open(host, DbConfig.defaults());
        case 1 -> tiered.adopt(storage.index(ledger.t()));
        case 2, 3, 4 -> tiered.adopt(storage.index(ledger.t() - 1));
        default -> {}
      }
      Db db = ledger.feed(tiered).asOf(ledger.t() - random.nextInt(2));
      Rights quick = new PolicyCache().rights(db, ANN);
      Rights climbing = climbing(db);
      for (int entity = 0; entity < 24; entity++) {
        long e = Ids.of(1 + entity / 4, entity % 4);
        assertThat(quick.coverage.judge(e))
            .as("at %d", db.t())
            .isEqualTo(climbing.coverage.judge(e));
      }
    }
  }

  /** A busy peer follows the frames itself, and hears from relays that are ahead or behind. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aRelaysWordOnOwnersIsKeptOnlyWhileItHolds(int seed) {
    Random random = new Random(seed);
    long policyT = ledger.t();
    FakeStorage storage = new FakeStorage(ledger);
    TieredDb relay = storage.open(host, DbConfig.defaults());
    TieredDb peer = storage.open(host, DbConfig.defaults());
    for (int i = 0; i < 50; i++) {
      change(random, Ids.of(random.nextInt(1, 7), random.nextInt(4)), 6, 6);
      if (random.nextInt(15) == 0) {
        boolean was = ledger.schema(ledger.t()).attributeOf(FRIENDS).component();
        ledger.set(FRIENDS, BuiltIns.IS_COMPONENT, !was);
      }
      ledger.commit();
      switch (random.nextInt(6)) {
        case 0 -> ledger.feed(relay);
        case 1 -> peer.adopt(storage.index(ledger.t()));
        case 2 -> ledger.feed(peer);
        default -> {}
      }
      long relayT = relay.latest().t();
      List<Key> owners = List.of(Key.owners(random.nextInt(1, 7)));
      relay
          .load(
              owners,
              relayT,
              (key, answer) -> {
                peer.offer(key, answer, relayT);
                return true;
              })
          .join();
      Db db = peer.latest();
      for (int entity = 0; entity < 24 && db.t() >= policyT; entity++) {
        long e = Ids.of(1 + entity / 4, entity % 4);
        assertThat(new PolicyCache().rights(db, ANN).coverage.judge(e))
            .as("at %d", db.t())
            .isEqualTo(climbing(db).coverage.judge(e));
      }
    }
  }

  @Test
  void aRelaysWordSavesTheSearchAtEveryLaterT() {
    ledger.set(Ids.of(1, 0), NAME, "north").commit();
    TieredDb peer = new FakeStorage(ledger).open(host, DbConfig.defaults());
    peer.offer(Key.owners(1), History.EMPTY, ledger.feed(peer).t());
    ledger.set(Ids.of(1, 0), NAME, "south").commit();

    assertThat(peer.peek(Key.owners(1), ledger.feed(peer).t())).isSameAs(History.EMPTY);
  }

  @Test
  void aLongScanIsJudgedWithoutItsFamilies() {
    Random random = new Random(1);
    int families = 6000;
    for (int round = 0; round < 4; round++) {
      for (int family = 1; family <= families; family++) {
        long claim = Ids.of(family, 0);
        if (round == 0) {
          ledger.set(claim, NAME, family % 3 == 0 ? "south" : "north");
          IntStream.range(1, 4)
              .forEach(i -> ledger.set(claim, NOTES, claim + i).set(claim + i, BODY, "text"));
        } else if (random.nextInt(40) == 0) {
          change(random, claim + random.nextInt(4), families, 30);
        }
      }
      ledger.commit();
    }
    RealStorage storage = new RealStorage(host, RunConfig.defaults());
    storage.flush(ledger.frames.subList(0, (int) ledger.t() - 1), ledger.schema(ledger.t() - 1));
    Db db = ledger.feed(storage.open(DbConfig.defaults()));

    List<Datom> shown =
        Ledger.list(new PolicyCache().rights(db, ANN).filter(db).scan(Scan.attribute(BODY)));

    // Those of the first 4,096 datoms are fetched, and so is what is tangled or lies on a path.
    assertThat(host.metrics().values().get("db_fetched_keys")).isLessThan(families / 2.0);
    assertThat(shown)
        .hasSizeBetween(families, 2 * families + families / 10)
        .isEqualTo(Ledger.list(climbing(db).filter(db).scan(Scan.attribute(BODY))));
  }

  @Test
  void aClaimIsJudgedWithOneSearchAndThenWithNone() {
    long claim = Ids.of(1, 0);
    ledger.set(claim, NAME, "north");
    IntStream.range(1, 50)
        .forEach(i -> ledger.set(claim, NOTES, claim + i).set(claim + i, BODY, "text"));
    ledger.commit();
    FakeStorage storage = new FakeStorage(ledger);
    storage.index(ledger.t());
    TieredDb tiered = storage.open(host, DbConfig.defaults());
    PolicyCache policies = new PolicyCache();
    policies.rights(tiered.latest(), ANN);
    int before = storage.fetches.get();

    assertThat(notes(tiered, policies, claim)).hasSize(49);
    ledger.set(claim, NOTES, claim + 50).set(claim + 50, BODY, "text").commit();
    assertThat(notes(tiered, policies, claim)).hasSize(50);
    assertThat(storage.fetches).hasValue(before + 2);

    ledger.set(Ids.of(2, 0), MEDICAL, claim + 7).commit();
    assertThat(notes(tiered, policies, claim)).hasSize(49);
  }

  private List<?> notes(TieredDb tiered, PolicyCache policies, long claim) {
    Db db = ledger.feed(tiered);
    return (List<?>)
        Pull.pull(
                policies.rights(db, ANN).filter(db),
                PullPattern.parse("[{:claim/notes [:note/body]}]"),
                claim)
            .get(new Keyword("claim/notes"));
  }

  /** Families are judged whole only in a value that is no view. */
  private static Rights climbing(Db db) {
    return new PolicyCache().rights(new ViewDb(db, -1, false), ANN);
  }

  /** One in so many of its refs leads to another family. */
  private void change(Random random, long e, int families, int oneIn) {
    long family = random.nextInt(oneIn) == 0 ? random.nextInt(1, families + 1) : Ids.family(e);
    int a = List.of(NAME, NOTES, NOTES, MEDICAL, PARTY, FRIENDS).get(random.nextInt(6));
    Object value =
        a == NAME
            ? (random.nextBoolean() ? "north" : "south")
            : (Object) Ids.of(family, random.nextInt(4));
    if (random.nextInt(4) == 0) {
      ledger.retract(e, a, value);
    } else {
      ledger.set(e, a, value);
    }
  }
}

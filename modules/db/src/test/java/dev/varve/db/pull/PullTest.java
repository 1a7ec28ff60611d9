package dev.varve.db.pull;

import static dev.varve.db.Ledger.BODY;
import static dev.varve.db.Ledger.FRIENDS;
import static dev.varve.db.Ledger.NAME;
import static dev.varve.db.Ledger.NOTES;
import static dev.varve.db.Ledger.NUMBER;
import static dev.varve.db.Ledger.PARTY;
import static dev.varve.db.Ledger.STATUS;
import static dev.varve.db.Ledger.TAGS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.FakeStorage;
import dev.varve.db.Ledger;
import dev.varve.db.TieredDb;
import dev.varve.model.BuiltIns;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.ValueType;
import dev.varve.model.text.Edn;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PullTest {
  private static final long CLAIM = Ids.of(1, 0);
  private static final long HAIL = Ids.of(1, 1);
  private static final long ROOF = Ids.of(1, 2);
  private static final long ANN = 200;
  private static final long BEN = Ids.of(2, 0);
  private static final long CAT = Ids.of(3, 0);

  private final Host host = new SimWorld(1).host("peer", Role.PEER);
  private final Ledger ledger = new Ledger();

  @BeforeEach
  void writeAClaim() {
    ledger.set(CLAIM, NUMBER, "C-1").set(CLAIM, TAGS, 3L).set(CLAIM, TAGS, 1L).set(CLAIM, TAGS, 2L);
    ledger
        .set(CLAIM, PARTY, ANN)
        .set(CLAIM, NOTES, ROOF)
        .set(CLAIM, NOTES, HAIL)
        .set(CLAIM, STATUS, new Keyword("status/open"));
    ledger.set(HAIL, BODY, "hail").set(ROOF, BODY, "roof").set(ROOF, PARTY, BEN);
    ledger.set(ANN, NAME, "Ann").set(BEN, NAME, "Ben").set(CAT, NAME, "Cat");
    ledger.set(ANN, FRIENDS, BEN).set(BEN, FRIENDS, CAT).set(CAT, FRIENDS, ANN).commit();
  }

  @Test
  void theWildcardFollowsComponentsAndNoOtherRefs() {
    expect(
        "[*]",
        CLAIM,
        """
        {:db/id 1048576 :claim/number "C-1" :claim/status :status/open
         :claim/notes [{:db/id 1048577 :note/body "hail"}
                       {:db/id 1048578 :note/body "roof" :claim/party {:db/id 2097152}}]
         :claim/party {:db/id 200} :claim/tags [1 2 3]}\
        """);
  }

  @Test
  void aSelectionOverridesTheWildcard() {
    expect(
        "[* {:claim/party [:party/name]}]",
        ROOF,
        "{:db/id 1048578 :note/body \"roof\" :claim/party {:party/name \"Ben\"}}");
  }

  @Test
  void aRenamedSelectionTakesTheKeyThatAWildcardGave() {
    expect(
        "[* [:claim/party :as :note/body] [:db/id :xform str]]",
        ROOF,
        "{:db/id \"1048578\" :note/body {:db/id 2097152}}");
  }

  @Test
  void aRenamedSelectionThatFindsNothingLeavesTheKeyToTheWildcard() {
    expect(
        "[* {[:claim/party :as :note/body] [:claim/number]}]",
        ROOF,
        "{:db/id 1048578 :note/body \"roof\"}");
  }

  @Test
  void aLargePatternIsRefusedAndALongNameIsNotCopied() {
    String names = IntStream.range(0, 30_000).mapToObj(n -> ":c" + n).collect(joining(" "));
    String nested = "[{:a/" + "x".repeat(500_000) + " [" + names + "]}]";

    assertThatThrownBy(() -> Pull.pull(warm(), PullPattern.parse(nested), CLAIM))
        .hasMessageContaining("unknown attribute");
    for (Object large :
        List.of("[" + "* ".repeat(600_000) + "]", Collections.nCopies(70_000, "*"))) {
      assertThatThrownBy(() -> PullPattern.parse(large)).hasMessageContaining("at most");
    }
  }

  @Test
  void aTransformThatCouldOnlyDropItsValuesIsRefused() {
    refuse(
        "[[:claim/tags :xform name]]",
        "pattern[0]: only str transforms :claim/tags, which is not one text, keyword or symbol");
    refuse(
        "[[:db/id :xform name]]",
        "pattern[0]: only str transforms :db/id, which is not one text, keyword or symbol");
  }

  @Test
  void anEntityThatIsNamedTwiceIsReadByEachPattern() {
    ledger.set(HAIL, PARTY, BEN).set(CLAIM, PARTY, BEN).commit();

    expect(
        "[{:claim/party [:db/id]} {:claim/notes [{:claim/party [:party/name]}]}]",
        CLAIM,
        """
        {:claim/party {:db/id 2097152}
         :claim/notes [{:claim/party {:party/name "Ben"}} {:claim/party {:party/name "Ben"}}]}\
        """);
  }

  @Test
  void theWildcardFetchesComponentsOfOtherFamiliesAtAnyDepth() {
    ledger.set(HAIL, NOTES, Ids.of(7, 0)).set(Ids.of(7, 0), NOTES, Ids.of(8, 0));
    ledger.set(Ids.of(8, 0), BODY, "far").commit();

    expect(
        "[*]",
        HAIL,
        """
        {:db/id 1048577
         :claim/notes [{:db/id 7340032 :claim/notes [{:db/id 8388608 :note/body "far"}]}]
         :note/body "hail"}\
        """);
  }

  @Test
  void aReverseRefIsAListUnlessItIsAComponents() {
    expect("[:claim/_party]", ANN, "{:claim/_party [{:db/id 1048576}]}");
    expect("[{:claim/_notes [:claim/number]}]", HAIL, "{:claim/_notes {:claim/number \"C-1\"}}");
  }

  @Test
  void optionsRenamePageDefaultAndTransform() {
    expect(
        "[[:claim/tags :offset 1 :limit 1 :as \"tag\"] (default :claim/amount 0) (limit :claim/tags 2) [:claim/status :xform name] [:db/id :as :id]]",
        CLAIM,
        "{:tag [2] :claim/amount 0 :claim/tags [1 2] :claim/status \"open\" :id 1048576}");
    expect(
        "[{[:claim/notes :offset 1] [:note/body]}]",
        CLAIM,
        "{:claim/notes [{:note/body \"roof\"}]}");
  }

  @Test
  void jsonSaysTheSameWithStrings() {
    expect(
        List.of(
            List.of("claim/tags", "limit", 1),
            List.of("default", "claim/amount", 0L),
            Map.of("[:claim/notes :limit 1]", List.of("*"))),
        CLAIM,
        "{:claim/tags [1] :claim/amount 0 :claim/notes [{:db/id 1048577 :note/body \"hail\"}]}");
  }

  @Test
  void recursionStopsAtItsLimitOrAtACycle() {
    expect(
        "[:party/name {:party/friends 1}]",
        ANN,
        "{:party/name \"Ann\" :party/friends [{:party/name \"Ben\"}]}");
    expect(
        "[:party/name {:party/friends ...}]",
        ANN,
        """
        {:party/name "Ann" :party/friends [{:party/name "Ben" :party/friends
          [{:party/name "Cat" :party/friends
            [{:party/name "Ann"}]}]}]}\
        """);
  }

  @Test
  void whereARecursionEndsOnlyIdsAreLeft() {
    expect(
        "[:db/id :party/name {:party/friends 1}]",
        ANN,
        """
        {:db/id 200 :party/name "Ann" :party/friends
         [{:db/id 2097152 :party/name "Ben" :party/friends [{:db/id 3145728}]}]}\
        """);
  }

  @Test
  void aComponentReachedAgainThroughItsParentIsWhole() {
    assertThat(Pull.pull(warm(), PullPattern.parse("[* {:claim/_notes [*]}]"), HAIL))
        .extractingByKey(new Keyword("claim/_notes"))
        .isEqualTo(Pull.pull(warm(), PullPattern.parse("[*]"), CLAIM));
  }

  @Test
  void aCycleOfComponentsEnds() {
    ledger.set(HAIL, NOTES, HAIL).commit();

    expect("[*]", HAIL, "{:db/id 1048577 :claim/notes [{:db/id 1048577}] :note/body \"hail\"}");
  }

  @Test
  void whatMatchesNothingIsLeftOut() {
    expect(
        "[{:claim/notes [{:claim/party [:party/name]}]}]",
        CLAIM,
        "{:claim/notes [{:claim/party {:party/name \"Ben\"}}]}");
    expect("[{:claim/notes [{:claim/party [:note/body]}]}]", CLAIM, "{}");
    expect("[{[:claim/party :default \"none\"] [:note/body]}]", ROOF, "{:claim/party \"none\"}");
    assertThat(
            Pull.pull(warm(), PullPattern.parse("[:db/id [:note/body :default 1]]"), Ids.of(9, 9)))
        .isNull();
  }

  @Test
  void thePastIsReadWithItsOwnSchema() {
    ledger
        .set(NOTES, BuiltIns.IS_COMPONENT, false)
        .define(140, "claim/late", ValueType.REF, false)
        .commit();
    Db db = warm();
    PullPattern pattern = PullPattern.parse("[[:claim/notes :limit 1] {:claim/late [*]}]");

    assertThat(Pull.pull(db, pattern, CLAIM))
        .isEqualTo(Edn.parse("{:claim/notes [{:db/id 1048577}]}"));
    assertThat(Pull.pull(db.asOf(2), pattern, CLAIM))
        .isEqualTo(Edn.parse("{:claim/notes [{:db/id 1048577 :note/body \"hail\"}]}"));
    assertThat(Pull.pull(db.asOf(1), pattern, CLAIM)).isNull();
  }

  @Test
  void aColdClaimIsOneFetchEachForItsNumberItsFamilyAndAllItsParties() {
    FakeStorage storage = new FakeStorage(ledger);
    storage.index(ledger.t());
    Db db = storage.open(host, DbConfig.defaults()).latest();
    PullPattern pattern =
        PullPattern.parse(
            "[* {:claim/party [:party/name]} {:claim/notes [* {:claim/party [:party/name]}]}]");

    Map<Keyword, Object> claim = Pull.pull(db, pattern, db.resolve(List.of("claim/number", "C-1")));

    assertThat(claim.toString()).contains("Ann", "Ben");
    assertThat(storage.fetches).hasValue(3);
  }

  @Test
  void manyEntitiesComeBackInTheOrderAsked() {
    assertThat(Pull.pullMany(warm(), PullPattern.parse("[:party/name]"), CAT, Ids.NONE, ANN))
        .isEqualTo(Edn.parse("[{:party/name \"Cat\"} nil {:party/name \"Ann\"}]"));
  }

  @Test
  void errorsNameThePlace() {
    refuse(
        "[:claim/number {:claim/notes [:note/bdy]}]",
        "pattern[1].claim/notes[0]: unknown attribute :note/bdy");
    refuse(
        "[{:claim/number [*]}]",
        "pattern[0].claim/number: :claim/number is of type string, and only a ref can be followed");
    refuse("[[:claim/tags :limit 0]]", "pattern[0]: 0 is not a whole number of at least 1");
    refuse(
        "[[:claim/tags :top 1]]",
        "pattern[0]: :top is not an option: use as, default, limit, offset or xform");
    refuse(
        "[[:claim/tags :xform java.lang.System/exit]]",
        "pattern[0]: java.lang.System/exit is not one of str, keyword, symbol, name and namespace");
    refuse("[* 7]", "pattern[1]: 7 is not a name");
    refuse("[]", "pattern: [] is not a pattern, which is a list of one or more attributes");
  }

  @Test
  void twoAttributesCannotShareAKey() {
    refuse(
        "[[:claim/number :as :x] [:claim/status :as :x]]",
        "pattern[1]: :x is the key of both :claim/number and :claim/status");
    refuse(
        "[:claim/number {[:claim/party :as :claim/number] [*]}]",
        "pattern[1].claim/party: :claim/number is the key of both :claim/number and :claim/party");
  }

  @Test
  void aResultThatExplodesOrNeverEndsIsTooLarge() {
    for (long i = 0; i < 300; i++) {
      ledger
          .set(Ids.of(5, 0) + i, PARTY, Ids.of(5, 1) + i)
          .set(Ids.of(6, 0) + i / 15, FRIENDS, Ids.of(6, 0) + i % 15);
    }
    ledger.commit();
    Db db = warm();

    assertThatThrownBy(() -> Pull.pull(db, PullPattern.parse("[{:claim/party ...}]"), Ids.of(5, 0)))
        .hasMessageContaining("more than 200 deep");
    assertThatThrownBy(
            () -> Pull.pull(db, PullPattern.parse("[:db/id {:party/friends ...}]"), Ids.of(6, 0)))
        .hasMessageContaining("over 80 MiB");
  }

  /** Pulls from novelty, and from runs with a cache that keeps nothing. Order counts. */
  private void expect(Object pattern, long e, String expected) {
    FakeStorage storage = new FakeStorage(ledger);
    storage.index(ledger.t());
    for (Db db :
        List.of(warm(), storage.open(host, DbConfig.defaults().withCacheBytes(0)).latest())) {
      assertThat(Edn.print(Pull.pull(db, PullPattern.parse(pattern), e)))
          .isEqualTo(Edn.print(Edn.parse(expected)));
    }
  }

  private void refuse(String pattern, String message) {
    assertThatThrownBy(() -> Pull.pull(warm(), PullPattern.parse(pattern), Ids.of(9, 9)))
        .hasMessage(message);
  }

  private Db warm() {
    return ledger.feed(TieredDb.empty(host, DbConfig.defaults()));
  }
}

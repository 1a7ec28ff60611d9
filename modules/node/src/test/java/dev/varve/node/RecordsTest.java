package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Ident;
import dev.varve.api.Records;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Results as an application reads them: by name, and as its own records. */
class RecordsTest {
  private static final Object CLAIM = List.of("claim/number", "C-1");
  private static final Instant NOON = Instant.parse("2024-03-31T12:00:00.123456Z");

  enum Status {
    OPEN,
    IN_REVIEW
  }

  @Ident("appeal")
  enum Appeal {
    OPEN
  }

  record Spot(long x, String name) {}

  record Note(String body) {}

  record Party(String name, Party parent) {}

  record Claim(
      String number,
      Status status,
      Keyword stage,
      @Ident("claim/stage") Status stageAsEnum,
      Instant lossDate,
      int visits,
      Optional<BigDecimal> reserve,
      Set<String> tags,
      Spot spot,
      List<Note> notes,
      Party party) {}

  private static Connection connection;

  @BeforeAll
  static void open(@TempDir Path dir) {
    connection = Embedded.open(dir);
    connection.transact(
        """
        [{:db/ident :claim/number :db/valueType :db.type/string :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
         {:db/ident :claim/status :db/valueType :db.type/keyword :db/cardinality :db.cardinality/one}
         {:db/ident :claim/stage :db/valueType :db.type/ref :db/cardinality :db.cardinality/one}
         {:db/ident :claim/loss-date :db/valueType :db.type/instant :db/cardinality :db.cardinality/one :db/index true}
         {:db/ident :claim/visits :db/valueType :db.type/long :db/cardinality :db.cardinality/one}
         {:db/ident :claim/reserve :db/valueType :db.type/bigdec :db/cardinality :db.cardinality/one}
         {:db/ident :claim/tags :db/valueType :db.type/keyword :db/cardinality :db.cardinality/many}
         {:db/ident :claim/spot :db/valueType :db.type/tuple :db/tupleTypes [:db.type/long :db.type/string] :db/cardinality :db.cardinality/one}
         {:db/ident :claim/notes :db/valueType :db.type/ref :db/cardinality :db.cardinality/many :db/isComponent true}
         {:db/ident :claim/party :db/valueType :db.type/ref :db/cardinality :db.cardinality/one}
         {:db/ident :note/body :db/valueType :db.type/string :db/cardinality :db.cardinality/one}
         {:db/ident :party/name :db/valueType :db.type/string :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
         {:db/ident :party/parent :db/valueType :db.type/ref :db/cardinality :db.cardinality/one}
         {:db/ident :stage/open}]
        """);
    connection.transact(
        """
        [{:db/id "group" :party/name "Group"}
         {:db/id "shop" :party/name "Shop" :party/parent "group"}
         {:claim/number "C-1" :claim/status :status/in-review :claim/stage :stage/open :claim/visits 2
          :claim/tags [:peril/hail] :claim/spot [7 "roof"] :claim/notes [{:note/body "Hail"}] :claim/party "shop"}
         {:claim/number "C-2" :claim/visits 5000000000}]
        """);
    connection.transact(List.of(List.of("db/add", CLAIM, "claim/loss-date", NOON.plusNanos(789))));
  }

  @AfterAll
  static void close() {
    connection.close();
  }

  @Test
  @SuppressWarnings("CollectionIncompatibleType")
  void aPulledEntityIsReadByName() {
    Map<Keyword, Object> claim = connection.db().pull("[*]", CLAIM);
    assertThat(claim.get("claim/number")).isEqualTo("C-1");
    assertThat(claim.get(":claim/visits")).isEqualTo(2L);
    assertThat(claim.containsKey("claim/reserve")).isFalse();
    assertThat(((Map<?, ?>) ((List<?>) claim.get("claim/notes")).getFirst()).get("note/body"))
        .isEqualTo("Hail");
  }

  @Test
  void anEnumThatNamesItsNamespaceTakesNoOther() {
    record Row(Appeal appeal) {}
    String query = "[:find ?k :where [(ground %s) ?k]]";
    assertThat(connection.db().query(Row.class, query.formatted(":appeal/open")))
        .containsExactly(new Row(Appeal.OPEN));
    assertThatThrownBy(() -> connection.db().query(Row.class, query.formatted(":stage/open")))
        .hasMessageContaining("cannot hold :stage/open");
  }

  @Test
  void anInstantIsCutToTheMicrosecondAsAValueAndAsAnArgument() {
    Database db = connection.db();
    Instant fine = NOON.plusNanos(1);
    assertThat(db.entity(CLAIM).get("claim/loss-date")).isEqualTo(NOON);
    assertThat(db.query("[:find (count ?c) . :in $ ?at :where [?c :claim/loss-date ?at]]", fine))
        .isEqualTo(1L);
    assertThat(db.query("[:find ?at . :in ?at]", fine)).isEqualTo(NOON);
    assertThat(db.indexRange("claim/loss-date", fine, null)).hasSize(1);
  }

  @Test
  void aRecordSaysWhatToPull() {
    assertThat(connection.db().pull(Claim.class, CLAIM))
        .isEqualTo(
            new Claim(
                "C-1",
                Status.IN_REVIEW,
                Keyword.of("stage/open"),
                Status.OPEN,
                NOON,
                2,
                Optional.empty(),
                Set.of("peril/hail"),
                new Spot(7, "roof"),
                List.of(new Note("Hail")),
                new Party("Shop", new Party("Group", null))));
    assertThat(connection.db().asOf(0).pull(Claim.class, CLAIM)).isNull();
  }

  @Test
  void namesCanBeGivenAndRefsFollowedBackwards() {
    @Ident("claim")
    record Brief(long id, long party) {}
    record Claimant(@Ident("claim/_party") List<Brief> claims) {}

    Database db = connection.db();
    Object shop = List.of("party/name", "Shop");
    assertThat(db.pull(Claimant.class, shop).claims())
        .containsExactly(new Brief(db.entity(CLAIM).id(), db.entity(shop).id()));
  }

  @Test
  void rowsAreReadByPosition() {
    record Line(String number, Note note) {}

    Database db = connection.db();
    String where = " :where [?c :claim/number ?n] [?c :claim/notes ?note]]";
    assertThat(db.query(Line.class, "[:find ?n (pull ?note [*])" + where))
        .containsExactly(new Line("C-1", new Note("Hail")));
    assertThat(
            db.query(
                Note.class,
                "[:find [(pull ?note p) ...] :in $ p" + where,
                Records.pattern(Note.class, db.schema())))
        .containsExactly(new Note("Hail"));
    assertThatThrownBy(() -> db.query(Line.class, "[:find ?n" + where))
        .hasMessage("Line needs a pulled entity or a row of 2 columns, not [C-1]");
  }

  @Test
  void namedColumnsAreReadByTheirNames() {
    record Line(String number, long visitCount) {}

    Database db = connection.db();
    String query = "[:find ?v ?n %s :where [?c :claim/visits ?v] [?c :claim/number ?n] :limit 1]";
    for (String kind : List.of(":keys", ":strs", ":syms")) {
      String named = query.formatted(kind + " visit-count number");
      assertThat(((Map<?, ?>) ((List<?>) db.query(named)).getFirst()).get("number"))
          .isEqualTo("C-1");
      assertThat(db.query(Line.class, named)).containsExactly(new Line("C-1", 2));
    }
    assertThatThrownBy(() -> db.query(Line.class, query.formatted(":keys visitCount claim")))
        .hasMessage("Line needs a column named number, and the row has only [:visitCount, :claim]");
  }

  @Test
  void anAttributeMayBeSpelledAsItsComponentIs() {
    @Ident("claim")
    record Closing(String number, Optional<Instant> closedAt) {}

    connection.transact(
        "[{:db/ident :claim/closedAt :db/valueType :db.type/instant :db/cardinality :db.cardinality/one}]");
    connection.transact(List.of(Map.of("claim/number", "C-2", "claim/closedAt", NOON)));
    assertThat(connection.db().pull(Closing.class, List.of("claim/number", "C-2")))
        .isEqualTo(new Closing("C-2", Optional.of(NOON)));
    assertThat(
            connection.db(Basis.NEWEST.asOf(2)).pull(Closing.class, List.of("claim/number", "C-2")))
        .isEqualTo(new Closing("C-2", Optional.empty()));
  }

  @Test
  void aMistakeIsNamedAndNeverReadAsNull() {
    record Typo(@Ident("claim/nubmer") String number) {}
    record Mistyped(@Ident("claim/number") long number) {}
    record Missing(@Ident("claim/reserve") double reserve) {}
    record Narrow(@Ident("claim/visits") int visits) {}
    record Unlisted(@Ident("claim/tags") List<Status> tags) {}

    Database db = connection.db();
    assertThatThrownBy(() -> db.pull(Typo.class, CLAIM)).hasMessageContaining("claim/nubmer");
    assertThatThrownBy(() -> db.pull(Mistyped.class, CLAIM))
        .hasMessage("Mistyped.number is of type Long, and cannot hold \"C-1\"");
    assertThatThrownBy(() -> db.pull(Missing.class, CLAIM))
        .hasMessageStartingWith("Missing.reserve has no value");
    assertThatThrownBy(() -> db.pull(Narrow.class, List.of("claim/number", "C-2")))
        .hasMessageEndingWith("cannot hold 5000000000");
    assertThatThrownBy(() -> db.pull(Unlisted.class, CLAIM))
        .hasMessageEndingWith("cannot hold :peril/hail");
  }

  @Test
  void aColumnWithANamespaceIsFoundOrMissed() {
    record Line(String number, long visits) {}
    @Ident("claim")
    record Named(String number, long visits) {}
    String query =
        "[:find ?n ?v :keys claim/number claim/visits :where [?c :claim/visits ?v] [?c :claim/number ?n] :limit 1]";

    assertThat(connection.db().query(Named.class, query)).containsExactly(new Named("C-1", 2));
    assertThatThrownBy(() -> connection.db().query(Line.class, query))
        .hasMessageStartingWith("Line needs a column named number");
  }

  @Test
  void aPullWithBareKeysIsReadByNameOrRefused(@TempDir Path dir) {
    record Person(String name, Long age) {}
    String query = "[:find [(pull ?e %s) ...] :where [?e :name]]";
    try (Connection own = Embedded.open(dir)) {
      own.transact(
          """
          [{:db/ident :name :db/valueType :db.type/string :db/cardinality :db.cardinality/one}
           {:db/ident :age :db/valueType :db.type/long :db/cardinality :db.cardinality/one}]
          """);
      own.transact("[{:name \"Ada\" :age 36} {:name \"Bo\"}]");

      assertThat(own.db().query(Person.class, query.formatted("[:name :age]")))
          .containsExactlyInAnyOrder(new Person("Ada", 36L), new Person("Bo", null));
      assertThatThrownBy(
              () -> own.db().query(Person.class, query.formatted("[:name [:age :as :aeg]]")))
          .hasMessageStartingWith("Person needs a column named age");
    }
  }

  @Test
  void aNestedEntityIsThereThoughItLacksEveryValue() {
    record Bare(@Ident("claim/reserve") Optional<BigDecimal> reserve) {}
    record Link(
        @Ident("claim/reserve") Optional<BigDecimal> reserve,
        @Ident("party/parent") Optional<Link> up) {}
    @Ident("claim")
    record Sparse(List<Bare> notes, Optional<Bare> party) {}
    Bare bare = new Bare(Optional.empty());

    assertThat(connection.db().pull(Sparse.class, CLAIM))
        .isEqualTo(new Sparse(List.of(bare), Optional.of(bare)));
    assertThat(connection.db().pull(Link.class, List.of("party/name", "Shop")).up())
        .contains(new Link(Optional.empty(), Optional.empty()));
  }

  @Test
  void twoComponentsReadOneRefInTwoWays() {
    record Name(@Ident("party/name") String name) {}
    record Above(@Ident("party/parent") Name parent) {}
    record Views(@Ident("claim/party") Name who, @Ident("claim/party") Above above) {}

    assertThat(connection.db().pull(Views.class, CLAIM))
        .isEqualTo(new Views(new Name("Shop"), new Above(new Name("Group"))));
  }

  @Test
  void aRenamedAttributeIsReadByEitherNameOnAnyDate(@TempDir Path dir) {
    record Name(@Ident("party/name") String name) {}
    record Old(@Ident("claim/client") Name who) {}
    record New(@Ident("claim/insured") Name who) {}
    String all = "[:find [(pull ?c [*]) ...] :where [?c :claim/client]]";
    try (Connection own = Embedded.open(dir)) {
      own.transact(
          """
          [{:db/ident :claim/client :db/valueType :db.type/ref :db/cardinality :db.cardinality/one :db/isComponent true}
           {:db/ident :party/name :db/valueType :db.type/string :db/cardinality :db.cardinality/one}]
          """);
      long t = own.transact("[{:db/ident :the/claim :claim/client {:party/name \"Ann\"}}]").t();
      own.transact("[[:db/add :claim/client :db/ident :claim/insured]]");
      Name ann = new Name("Ann");

      assertThat(own.db().query(Old.class, all)).containsExactly(new Old(ann));
      assertThat(own.db().asOf(t).query(New.class, all)).containsExactly(new New(ann));
      assertThat(Records.pattern(New.class, own.db().asOf(t).schema(), own.db().schema()))
          .startsWith("[{:claim/insured [:party/name");
    }
  }

  @Test
  void aDefaultCannotBeChangedThroughAResult() {
    Database db = connection.db();
    Object pulled =
        db.pull("[[:claim/reserve :default [[]]]]", CLAIM).get(Keyword.of("claim/reserve"));
    Object queried =
        db.query("[:find ?r . :in $ ?c :where [(get-else $ ?c :claim/reserve [[]]) ?r]]", CLAIM);

    for (Object outer : List.of(pulled, queried)) {
      for (Object list : List.of(outer, ((List<?>) outer).getFirst())) {
        assertThatThrownBy(() -> ((List<?>) list).add(null))
            .isInstanceOf(UnsupportedOperationException.class);
      }
    }
  }

  @Test
  void aRefToAnIdentIsReadInASinceViewAndFromAWildcard() {
    @Ident("claim")
    record Staged(Status stage) {}
    Database db = connection.db();

    assertThat(db.since(1).pull(Staged.class, CLAIM)).isEqualTo(new Staged(Status.OPEN));
    assertThat(db.query(Staged.class, "[:find [(pull ?c [*]) ...] :where [?c :claim/stage]]"))
        .containsExactly(new Staged(Status.OPEN));
  }

  @Test
  void severalValuesAreNoTupleAndAPulledEntityIsNoAmount() {
    record Text(@Ident("note/body") Object body) {}
    record Visits(@Ident("claim/visits") long visits) {}
    record Tag(Keyword tag) {}
    record OneNote(@Ident("claim/notes") Text note) {}
    record OneClaim(@Ident("claim/_party") Optional<Visits> claim) {}
    record OneTag(@Ident("claim/tags") Tag tag) {}
    Database db = connection.db();
    String pulls = "[:find (pull ?c %s) %s :where [?c :claim/party]]";

    assertThatThrownBy(() -> db.pull(OneNote.class, CLAIM))
        .hasMessageStartingWith("OneNote.note has a list of values");
    assertThatThrownBy(() -> db.pull(OneClaim.class, List.of("party/name", "Shop")))
        .hasMessageStartingWith("OneClaim.claim has a list of values");
    assertThatThrownBy(() -> db.pull(OneTag.class, CLAIM))
        .hasMessageStartingWith("OneTag.tag has a list of values");
    for (String keys : List.of("", ":keys visits")) {
      assertThatThrownBy(() -> db.query(Visits.class, pulls.formatted("[*]", keys)))
          .hasMessageStartingWith("Visits.visits is a number, and its column is a pull");
    }
    assertThat(db.query(Visits.class, pulls.formatted("[:db/id]", "")))
        .containsExactly(new Visits(db.entity(CLAIM).id()));
  }

  @Test
  void aCollectionHoldsOnlyWhatItsTypeSays() {
    record Bounded(@Ident("claim/notes") List<? extends Note> notes) {}
    record Twice(@Ident("claim/notes") Optional<List<Note>> notes) {}
    record Plain(@Ident("claim/tags") Optional<List<Keyword>> tags) {}
    Database db = connection.db();

    assertThat(db.pull(Bounded.class, CLAIM)).isEqualTo(new Bounded(List.of(new Note("Hail"))));
    assertThat(db.pull(Plain.class, CLAIM).tags()).contains(List.of(Keyword.of("peril/hail")));
    assertThatThrownBy(() -> db.pull(Twice.class, CLAIM)).hasMessageStartingWith("Twice.notes ");
  }

  @Test
  void anUnknownAttributeIsRefusedWhateverThePattern() {
    @Ident("claim")
    record Misspelt(String number, List<Long> nots) {}
    @Ident("claim")
    record Lacking(long id, BigDecimal reserve, @Ident("party/_parent") List<Long> below) {}
    @Ident("claim")
    record Aliased(String number, BigDecimal amount) {}
    Database db = connection.db();
    String query = "[:find [(pull ?c %s) ...] :where [?c :claim/party]]";

    assertThatThrownBy(() -> db.query(Misspelt.class, query.formatted("[*]")))
        .hasMessage("Misspelt.nots stands for the unknown attribute :claim/nots");
    assertThat(db.query(Lacking.class, query.formatted("[*]")))
        .containsExactly(new Lacking(db.entity(CLAIM).id(), null, List.of()));
    assertThat(db.query(Aliased.class, query.formatted("[* [:claim/reserve :as :amount]]")))
        .containsExactly(new Aliased("C-1", null));
  }

  @Test
  void aRecordMayNameAnAttributeThatOnlyASpeculationHas() {
    @Ident("claim")
    record Planned(String number, String zone) {}
    Map<String, String> zone =
        Map.of("db/ident", "claim/zone", "db/valueType", "string", "db/cardinality", "one");
    Database db = connection.db();
    String query = "[:find [(pull $s ?c [*]) ...] :in $ $s :where [$s ?c :claim/party]]";

    assertThat(db.query(Planned.class, query, db.with(TxRequest.of(List.of(zone))).after()))
        .containsExactly(new Planned("C-1", null));
  }

  @Test
  void aValueIsReadIntoARecordWhoseAttributeCameLater() {
    @Ident("claim")
    record Later(String number, String region) {}
    Database held = connection.db();
    connection.transact(
        "[{:db/ident :claim/region :db/valueType :db.type/string :db/cardinality :db.cardinality/one}]");

    assertThat(held.pull(Later.class, CLAIM)).isEqualTo(new Later("C-1", null));
    assertThat(held.query(Later.class, "[:find [(pull ?c [*]) ...] :where [?c :claim/party]]"))
        .containsExactly(new Later("C-1", null));
  }

  @Test
  void aSpeculationPullsManyByAnAttributeOfItsOwn() {
    Map<String, Object> code =
        Map.of(
            "db/ident", "claim/code",
            "db/valueType", "long",
            "db/cardinality", "one",
            "db/unique", "identity");
    Database defined = connection.db().with(TxRequest.of(List.of(code))).after();
    Database coded =
        defined.with(TxRequest.of(List.of(List.of("db/add", CLAIM, "claim/code", 7)))).after();

    assertThat(coded.pullMany("[:claim/code]", List.of(List.of("claim/code", 7), CLAIM)))
        .containsOnly(Map.of(Keyword.of("claim/code"), 7L));
    assertThatThrownBy(() -> coded.pullMany("[*]", List.of(List.of("claim/cod", 7), CLAIM)))
        .hasMessageContaining("unknown attribute");
  }

  @Ident("claim")
  record Noted(List<Note> notes) {}

  @Ident("claim")
  record Insured(Party party) {}

  @Test
  void aRecordOfOneComponentDoesNotTakeItsOwnPullForThatComponent() {
    Database db = connection.db();
    String rows = "[:find (pull ?c p) :in $ p :where [?c :claim/number \"C-2\"]]";

    for (String pattern : List.of(Records.pattern(Noted.class, db.schema()), "[*]")) {
      assertThatThrownBy(() -> db.query(Noted.class, rows, pattern))
          .hasMessageContaining("could be the whole record");
    }
    assertThat(
            db.query(Insured.class, "[:find (pull ?p [:party/name]) :where [_ :party/parent ?p]]"))
        .containsExactly(new Insured(new Party("Group", null)));
    assertThat(
            db.query(
                Insured.class, "[:find (pull ?p [*]) :keys party :where [_ :party/parent ?p]]"))
        .containsExactly(new Insured(new Party("Group", null)));
  }

  @Test
  void anEntityThatAPullDidNotReadIsNoRecordOfNulls() {
    Database db = connection.db();

    assertThatThrownBy(() -> Records.read(Insured.class, db.pull("[*]", CLAIM)))
        .hasMessageContaining("Party.name belongs to entity");
    assertThat(Records.read(Noted.class, db.pull("[*]", CLAIM)))
        .isEqualTo(new Noted(List.of(new Note("Hail"))));
  }

  @Test
  void aFractionThatIsADefaultIsOfItsAttributesKind() {
    List<Object> kinds =
        Stream.of("float", "double", "bigdec")
            .<Object>map(type ->
                Map.of("db/ident", "rate/" + type, "db/valueType", type, "db/cardinality", "one"))
            .toList();
    Database db = connection.db().with(TxRequest.of(kinds)).after();

    assertThat(
            db.pull(
                    "[[:rate/float :default 0.5M] [:rate/double :default 0.5M] [:rate/bigdec :default 0.5M]]",
                    CLAIM)
                .values())
        .containsExactly(0.5f, 0.5, new BigDecimal("0.5"));
  }

  @Test
  void aListOfTuplesReadsAnAttributeThatHasOneOrMany() {
    record Spots(
        @Ident("claim/spot") List<Spot> list,
        @Ident("claim/spot") Set<Spot> set,
        @Ident("claim/spot") List<List<Object>> plain) {}
    Spot spot = new Spot(7, "roof");
    TxRequest many =
        TxRequest.of(List.of(Map.of("db/ident", "claim/spot", "db/cardinality", "many")));

    for (Database db : List.of(connection.db(), connection.db().with(many).after())) {
      assertThat(db.pull(Spots.class, CLAIM))
          .isEqualTo(new Spots(List.of(spot), Set.of(spot), List.of(List.of(7L, "roof"))));
    }
  }

  @Test
  void aListOfPlainValuesReadsATuplesSlots() {
    record Route(@Ident("claim/route") List<Keyword> stops) {}
    Map<String, String> route =
        Map.of(
            "db/ident",
            "claim/route",
            "db/valueType",
            "tuple",
            "db/tupleType",
            "keyword",
            "db/cardinality",
            "one");
    Database db = connection.db().with(TxRequest.of(List.of(route))).after();
    db =
        db.with(TxRequest.of(List.of(List.of("db/add", CLAIM, "claim/route", List.of("a", "b")))))
            .after();

    assertThat(db.pull(Route.class, CLAIM).stops())
        .containsExactly(Keyword.of("a"), Keyword.of("b"));
  }

  @Test
  void aCycleIsRefusedAndNotCutShortWithNulls() {
    Object shop = List.of("party/name", "Shop");
    TxRequest loop = TxRequest.of(List.of(Map.of("party/name", "Group", "party/parent", shop)));

    assertThatThrownBy(() -> connection.db().with(loop).after().pull(Party.class, shop))
        .hasMessageContaining("go round in a cycle");
  }
}

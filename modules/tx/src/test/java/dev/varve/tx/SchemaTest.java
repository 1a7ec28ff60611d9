package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.rules.Plan;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchemaTest {
  private final Ledger ledger =
      new Ledger(
          Ledger.CLAIMS,
          """
          {:claim/number "C-1" :claim/tags ["a" "b"] :claim/amount 1.0M}
          {:claim/number "C-2" :claim/amount 1.00M}
          """);

  private Attribute attribute(String name) {
    return ledger.db().schema().attribute(Keyword.of(name));
  }

  @Test
  void aSchemaWrittenForOlderDatomicLoads() {
    assertThat(
            ledger.tx(
                """
                {:db/id #db/id[:db.part/db] :db/ident :place/name :db/valueType :db.type/string
                 :db/cardinality :db.cardinality/one :db/fulltext true :db/noHistory false
                 :db.install/_attribute :db.part/db}
                [:db/add :db.part/db :db.alter/attribute :claim/tags]
                """))
        .containsExactly(
            "+:place/name db/ident :place/name",
            "+:place/name db/valueType :db.type/string",
            "+:place/name db/cardinality :db.cardinality/one",
            "+:place/name db/fulltext true");
  }

  @Test
  void theSameSchemaAgainChangesNothing() {
    assertThat(ledger.tx(Ledger.CLAIMS)).isEmpty();
  }

  @Test
  void renamingLeavesAnAliasThatIsNeverRebound() {
    ledger.tx("[:db/add :claim/tags :db/ident :claim/labels]");
    assertThat(ledger.tx("[:db/add 1048576 :claim/tags \"c\"]"))
        .containsExactly("+1.0 claim/labels c");
    assertThat(ledger.refusal("{:db/ident :claim/tags :db/valueType :long :db/cardinality :one}"))
        .startsWith("unique data[0].db/ident: :claim/tags has named entity 133");
    assertThat(
            ledger.refusal(
                "[:db/add :note/body :db/ident :note/text] [:db/add :claim/code :db/ident :note/body]"))
        .startsWith("unique");
    ledger.tx("{:db/ident :region/ne}");
    ledger.tx("[:db/retractEntity :region/ne]");
    assertThat(ledger.refusal("{:db/ident :region/ne}")).startsWith("unique");
  }

  @Test
  void becomingSingleValuedIsCheckedAgainstTheStateAfter() {
    String change = "[:db/add :claim/tags :db/cardinality :one]";
    assertThat(ledger.refusal(change))
        .isEqualTo(
            "contradiction data[0]: :claim/tags cannot become single-valued: entity 1048576 has"
                + " both \"a\" and \"b\"");
    String fix = "[:db/retract 1048576 :claim/tags \"b\"]";
    assertThat(ledger.refusal(change + fix + "{:claim/tags [\"x\" \"y\"]}")).contains("\"x\"");
    ledger.tx(change + fix);
    assertThat(ledger.tx("[:db/add 1048576 :claim/tags \"z\"]"))
        .containsExactly("-1.0 claim/tags a", "+1.0 claim/tags z");
  }

  @Test
  void becomingUniqueIsCheckedByValue() {
    String change = "{:db/id :claim/amount :db/unique :identity}";
    assertThat(ledger.refusal(change))
        .endsWith("cannot become unique: entities 1048576 and 2097152 both have 1.00");
    ledger.tx(change + "[:db/add 2097152 :claim/amount 2]");
    assertThat(ledger.tx("{:claim/amount \"1.000\" :claim/code 1}"))
        .containsExactly("+1.0 claim/code 1");
  }

  @Test
  void aConstraintThatHeldWhenItWasRehearsedIsCheckedAgainstWhatCameSince() {
    ledger.tx("[:db/retract 1048576 :claim/tags \"b\"] [:db/add :claim/status :db/index true]");
    ledger.tx("[:db/add 1048576 :claim/status :open] [:db/add 1048576 :note/body \"x\"]");
    Map<String, String> spoilers =
        Map.of(
            "[:db/add :claim/tags :db/cardinality :one]", ":claim/tags \"late\"]",
            "[:db/add :claim/status :db/unique :value]", ":claim/status :open]",
            "[:db/add :note/body :db/unique :value]", ":note/body \"x\"]");
    ledger.tx("[:db/add 2097152 :claim/tags \"early\"]");
    new TreeMap<>(spoilers)
        .forEach((change, fact) -> {
          Plan plan = ledger.rules.plan(ledger.db(), EncodedRequest.of(Ledger.request(change)));
          ledger.rules.rehearse(ledger.db(), plan, ledger.recent);
          assertThat(plan.surveys.findings.values())
              .singleElement()
              .matches(found -> found.clash() == null);
          ledger.tx("[:db/add 2097152 " + fact);
          assertThatThrownBy(() -> ledger.commit(plan)).hasMessageContaining("cannot become");
          ledger.tx("[:db/retract 2097152 " + fact);
          assertThat(ledger.commit(plan).datoms()).anyMatch(d -> BuiltIns.shapesSchema(d.a()));
        });
  }

  @Test
  void indexAndComponentFlagsChangeBothWays() {
    ledger.tx("[:db/add :note/body :db/index true] [:db/add :claim/related :db/isComponent true]");
    ledger.tx("[:db/retract :claim/notes :db/isComponent] [:db/retract :claim/code :db/unique]");
    assertThat(attribute("note/body").indexed()).isTrue();
    assertThat(attribute("claim/related").component()).isTrue();
    assertThat(attribute("claim/notes").component()).isFalse();
    assertThat(attribute("claim/code").isUnique()).isFalse();
  }

  @Test
  void aSchemaWhoseNamesWouldFillAPeerIsRefused() {
    for (int round = 0; round < 2; round++) {
      ledger.commit(longIdents(round * 4000));
    }
    assertThat(ledger.failure(longIdents(8000)))
        .hasMessageContaining("names in the history of the schema")
        .hasMessageEndingWith("the limit is 33554432");
    assertThat(ledger.tx("{:db/ident :still/fits}")).hasSize(1);
  }

  @Test
  void aWriterCannotUseUpTheSchemaForAdmins() {
    ledger.author = new Author("app", false);
    ledger.commit(longIdents(0));
    assertThat(ledger.failure(longIdents(4000)))
        .hasMessageStartingWith("going past 31457280 bytes of names")
        .hasMessageEndingWith("needs the admin role");
    ledger.author = new Author("chief", true);
    ledger.commit(longIdents(4000));
    ledger.author = new Author("app", false);
    assertThat(ledger.refusal("{:db/ident :one/more}")).startsWith("forbidden");
    assertThat(ledger.tx("{:note/body \"a\"}")).hasSize(1);
  }

  @Test
  void eachLimitOnHistoryRefusesOnlyWhatAddsToIt() {
    Schema.Size full = new Schema.Size(Limits.IDENT_FACTS, Limits.DEFINITIONS, 0);
    Limits.check(new Schema.Size(0, 0, 0), full);
    Schema.Size identsPast = new Schema.Size(Limits.IDENT_FACTS + 1, 0, 0);
    assertThatThrownBy(() -> Limits.check(full, identsPast)).hasMessageContaining("idents");
    assertThatThrownBy(() -> Limits.check(full, new Schema.Size(0, Limits.DEFINITIONS + 1, 0)))
        .hasMessageContaining("attributes");
    Limits.check(identsPast, new Schema.Size(Limits.IDENT_FACTS + 1, 1, 0));
  }

  private static TxRequest longIdents(int first) {
    return TxRequest.of(
        IntStream.range(first, first + 4000)
            .mapToObj(i -> Map.of("db/ident", Keyword.of("n".repeat(4000) + i)))
            .toList());
  }

  @Test
  void illegalDefinitionsAndChangesAreRefused() {
    String one = " :db/cardinality :one}";
    new TreeMap<>(
            Map.ofEntries(
                Map.entry("{:db/ident :a/b :db/valueType :long}", "needs a db/cardinality"),
                Map.entry("{:db/ident :a/b" + one, "needs a db/valueType"),
                Map.entry("{:db/ident :a/b :db/valueType :text" + one, "ident :db.type/text"),
                Map.entry("{:db/ident :a/b :db/valueType :db/doc" + one, "needs a db/valueType"),
                Map.entry("{:db/valueType :long" + one, "needs db/ident"),
                Map.entry("{:db/ident :a/_b :db/valueType :long" + one, "underscore"),
                Map.entry("{:db/ident :db/mine}", "kept for built-in names"),
                Map.entry(
                    "{:db/id 1048576 :db/ident :a/b :db/valueType :long" + one, "cannot become"),
                Map.entry("[:db/add :note/body :db/valueType :long]", "change its :db/valueType"),
                Map.entry("[:db/add :note/body :db/isComponent true]", "is not a ref"),
                Map.entry("[:db/add :note/body :db/unique :db/doc]", "value or identity"),
                Map.entry("[:db/retract :note/body :db/ident]", "needs db/ident"),
                Map.entry("[:db/retract :note/body :db/cardinality]", "needs a db/cardinality"),
                Map.entry("[:db/retractEntity :note/body]", "cannot be retracted"),
                Map.entry("[:db/add :db/doc :db/cardinality :many]", "is built in"),
                Map.entry("[:db/add :db.type/long :note/body \"x\"]", "is built in"),
                Map.entry("[:db/retractEntity :db.type/uri]", "is built in"),
                Map.entry("[:db/add :note/body :db/noHistory true]", "would change past answers"),
                Map.entry("{:db/excise 1048576}", "would change past answers"),
                Map.entry(
                    "{:db/ident :a/b :db/valueType :long" + one + "{:a/b 1}", "unknown attribute")))
        .forEach((attempt, cause) ->
            assertThat(ledger.refusal(attempt)).startsWith("invalid data[").contains(cause));
  }
}

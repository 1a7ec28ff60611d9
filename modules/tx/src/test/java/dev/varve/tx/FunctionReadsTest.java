package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a function asks wrongly, or does not find, never turns into a quiet result. */
public class FunctionReadsTest {
  /** Resolves its first argument, and returns the rest with that in place of each "it". */
  public static final class OnFound implements TxFunction {
    @Override
    public String name() {
      return "on-found";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      return (List<?>)
          filled(arguments.subList(1, arguments.size()), before.resolve(arguments.getFirst()));
    }

    private static Object filled(Object form, long it) {
      return form instanceof List<?> items
          ? items.stream().map(item -> filled(item, it)).toList()
          : form.equals("it") ? it : form;
    }
  }

  /** Writes on what the schema gives for an ident. */
  public static final class OnIdent implements TxFunction {
    @Override
    public String name() {
      return "on-ident";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      long e = before.schema().entity((Keyword) arguments.getFirst());
      return List.of(List.of("db/add", e, "note/body", "x"));
    }
  }

  /** Notes how many holders of a value each kind of read finds. */
  public static final class Search implements TxFunction {
    @Override
    public String name() {
      return "search";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      int a = before.attribute(arguments.getFirst()).id();
      Object v = arguments.getLast();
      List<Integer> counts =
          List.of(
              before.lookup(a, v) == Ids.NONE ? 0 : 1,
              count(before.scan(Scan.value(a, v))),
              count(before.asOf(3).history(Scan.value(a, v), 0)),
              count(before.scan(Scan.range(a, new Scan.Bound(v, true), null))));
      return List.of(Map.of("note/body", counts.toString()));
    }

    private static int count(Iterator<Datom> datoms) {
      List<Datom> all = new ArrayList<>();
      datoms.forEachRemaining(all::add);
      return all.size();
    }
  }

  private final Ledger ledger =
      new Ledger(
          Ledger.CLAIMS,
          "{:db/ident :claim/key :db/valueType :tuple :db/tupleAttrs [:claim/code :claim/status] :db/cardinality :one :db/unique :value}",
          "{:db/id \"c\" :claim/number \"C-1\" :claim/code 7 :claim/status :open} {:review/of \"c\"}");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[:db/add \"it\" :claim/tags \"x\"]",
        "[does [:db/add \"it\" :claim/tags \"x\"]]",
        "[does] [:db/add \"it\" :claim/tags \"x\"]",
        "[:db/add 1048576 :claim/related \"it\"]"
      })
  void whatWasNotFoundIsNoTempid(String operations) {
    String call =
        "{:db/id -1 :note/body \"own\"} [on-found [:claim/number \"%s\"] " + operations + "]";
    assertThat(ledger.refusal(call.formatted("C-l")))
        .startsWith("invalid")
        .contains("found nothing");
    assertThat(ledger.tx(call.formatted("C-1"))).anyMatch(fact -> fact.startsWith("+1.0 "));
  }

  @Test
  @ExpectedToFail("W250: the -1 of schema().entity is taken as a tempid")
  void norIsWhatTheSchemaDidNotFind() {
    assertThat(ledger.refusal("[on-ident :no/such]")).contains("found nothing");
  }

  @Test
  void whatTheSchemaFoundIsWrittenOn() {
    ledger.tx("{:db/ident :cover/flood}");
    assertThat(ledger.tx("[on-ident :cover/flood]")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "search :claim/key #{7 :open}",
        "on-found [:claim/key #{7 :open}]",
        "on-found #{\"claim/number\" \"a-long-claim-number\"}"
      })
  void aSetIsNoTupleOrLookupRef(String call) {
    assertThat(ledger.refusal("[" + call + "]"))
        .startsWith("invalid")
        .contains("a set has no order");
  }

  @Test
  void otherTempidsStay() {
    assertThat(
            ledger.tx(
                """
                [on-found [:claim/number "C-2"] [:db/add -2 :claim/number "C-2"]]
                [does [:db/add -1 :note/body "a"]] [:db/add -1 :claim/tags "b"]
                """))
        .hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ":claim/code 7",
        ":claim/code \"7\"",
        ":claim/code 7M",
        ":claim/key [7 :open]",
        ":claim/key [\"7\" \"open\"]",
        ":review/of 1048576",
        ":review/of [:claim/number \"C-1\"]"
      })
  void aValueIsReadAsItsAttributeIsTyped(String asked) {
    assertThat(ledger.tx("[search " + asked + "]").getFirst()).endsWith("[1, 1, 1, 1]");
  }

  @Test
  void aBoundNeedNotBeAValueThatCouldBeStored() {
    assertThat(ledger.tx("[search :claim/key [7]] [search :review/of -1]"))
        .hasSize(2)
        .allMatch(fact -> fact.endsWith("[0, 0, 0, 1]"));
  }

  @ParameterizedTest
  @ValueSource(strings = {":claim/code \"seven\"", ":claim/number 1", ":claim/key 7"})
  void aValueOfAnotherTypeIsInvalid(String asked) {
    assertThat(ledger.refusal("[search " + asked + "]")).startsWith("invalid");
  }
}

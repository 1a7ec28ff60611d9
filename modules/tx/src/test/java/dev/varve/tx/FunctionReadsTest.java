package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.tx.functions.Extensions;
import dev.varve.tx.functions.FunctionRunner;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
      Keyword ident = (Keyword) arguments.getFirst();
      long e =
          switch (arguments.getLast().toString()) {
            case "earlier schema" -> before.schema().asOf(1).entity(ident);
            case "earlier database" -> before.asOf(1).schema().entity(ident);
            case "attribute" -> before.schema().attribute(ident) == null ? -1 : 0;
            default -> before.schema().entity(ident);
          };
      return List.of(List.of("db/add", e, "note/body", "x"));
    }
  }

  /** Reads its argument as a ref, and puts that in a tuple or expects it in a swap. */
  public static final class OnCoerced implements TxFunction {
    @Override
    public String name() {
      return "on-coerced";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      Object given = arguments.getFirst();
      Object ref = given == null ? null : before.coerce(before.attribute("review/of"), given);
      return List.of(
          arguments.getLast().equals("swap")
              ? Arrays.asList("db/cas", 1048576L, "review/of", ref, 2097152L)
              : List.of("db/add", 1048576L, "claim/share", Arrays.asList(ref, 50L)));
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

  @ParameterizedTest
  @ValueSource(strings = {"schema", "earlier schema", "earlier database"})
  void norIsWhatTheSchemaDidNotFind(String asked) {
    assertThat(ledger.refusal("[on-ident :no/such \"" + asked + "\"]")).contains("found nothing");
  }

  @Test
  void aMissingAttributeMayBeMadeUnderAnyTempid() {
    assertThat(ledger.tx("[on-ident :no/such \"attribute\"]")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"swap", "tuple"})
  void aRefThatWasNotFoundIsNoAbsentValue(String use) {
    ledger.tx(
        "{:db/ident :claim/share :db/valueType :tuple :db/tupleTypes [:db.type/ref :db.type/long] :db/cardinality :one}");
    String call = "[on-coerced %s \"" + use + "\"]";
    assertThat(ledger.refusal(call.formatted("[:claim/number \"C-l\"]")))
        .startsWith("invalid")
        .contains("found nothing");
    assertThat(ledger.tx(call.formatted("nil"))).hasSize(1);
  }

  /** Any other would answer from the built-in schema. */
  @Test
  void aWatchedSchemaPassesEveryLookUpOn() {
    Schema watched =
        new FunctionRunner(new Extensions(unused -> {}), null)
            .run(null, calls -> calls.watched(ledger.db()).schema());
    assertThat(watched.getClass().getMethods())
        .filteredOn(method -> method.getDeclaringClass() == Schema.class)
        .filteredOn(method -> !Modifier.isStatic(method.getModifiers()))
        .extracting(Method::getName)
        .containsOnly("sharing");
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

package dev.varve.node;

import static dev.varve.node.Office.ADMIN;
import static dev.varve.node.Office.refusal;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Fill;
import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.model.ErrorCode;
import dev.varve.model.Index;
import dev.varve.model.TxRequest;
import dev.varve.model.text.Edn;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FillTest {
  private static final String COMPOSITE =
      """
      {:db/ident :payment/id :db/valueType :tuple :db/cardinality :one
       :db/tupleAttrs [:payment/claim :payment/amount]}
      """;
  private static final String UNIQUE = "[:db/add :payment/id :db/unique :value]";

  @AutoClose private final Office office;

  FillTest(@TempDir Path dir) {
    office = new Office(Embedded.open(dir)).guarded();
  }

  private Object composite(String name) {
    return office.varve.db().entity(office.id(name)).get("payment/id");
  }

  /** Returns the connection, with another write just before its first. */
  private Connection racedBy(String operations) {
    AtomicBoolean raced = new AtomicBoolean();
    return (Connection)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Connection.class},
            (_, method, arguments) -> {
              if (method.getName().equals("transact") && !raced.getAndSet(true)) {
                office.write(ADMIN, operations);
              }
              try {
                return method.invoke(office.varve, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  @Test
  void itFillsEveryEntityAndUndoesNoOtherWrite() {
    office.write(
        ADMIN,
        forEach(2500, 1, "{:db/id \"p%1$d\" :payment/amount %1$d}")
            + "{:db/id \"bare\" :payment/claim $north} {:db/id \"db/tx\" :payment/amount -1}");
    office.write(ADMIN, COMPOSITE);
    office.write(ADMIN, "[:db/add $p7 :payment/claim $south]");
    Connection raced = racedBy("[:db/add $p1 :payment/amount 9000] [:db/retractEntity $p2]");

    Fill.Result result = Fill.run(raced, "payment/id");
    assertThat(result.refused()).isEmpty();
    assertThat(result.filled()).isEqualTo(2501);
    assertThat(office.varve.db().datoms(Index.AEVT, "payment/id")).hasSize(2501);
    assertThat(composite("p1")).isEqualTo(Arrays.asList(null, 9000L));
    assertThat(composite("bare")).isEqualTo(Arrays.asList(office.id("north"), null));

    long t = office.write(ADMIN, UNIQUE);
    refusal(ErrorCode.CONFLICT, () -> office.write(ADMIN, "{:payment/amount 2499}"));
    assertThat(Fill.run(office.varve, "payment/id").filled()).isZero();
    assertThat(office.varve.db().t()).isEqualTo(t);
  }

  @Test
  void entitiesThatOthersChangeMeanwhileCostNoTransactionEach() {
    office.write(ADMIN, forEach(200, 1, "{:db/id \"p%1$d\" :payment/amount %1$d}"));
    long t = office.write(ADMIN, COMPOSITE);
    Connection raced = racedBy(forEach(200, 4, "[:db/add $p%1$d :payment/amount 9%1$d9]"));

    assertThat(Fill.run(raced, "payment/id").filled()).isEqualTo(200);
    assertThat(office.varve.db().datoms(Index.AEVT, "payment/id")).hasSize(200);
    assertThat(composite("p4")).isEqualTo(Arrays.asList(null, 949L));
    assertThat(office.varve.db().t()).as("the other write, and two halves").isEqualTo(t + 3);
  }

  private static String forEach(int end, int step, String operation) {
    return IntStream.iterate(0, i -> i < end, i -> i + step)
        .mapToObj(operation::formatted)
        .collect(Collectors.joining());
  }

  @Test
  void aWithheldSourceCountsAndItsCompositeStaysHidden() {
    long t = office.write(ADMIN, "{:db/id \"p\" :payment/amount 5}");
    office.write(ADMIN, "[:db/withhold $p :payment/amount " + t + "]");
    office.write(ADMIN, COMPOSITE);
    assertThat(refusal(ErrorCode.CONFLICT, () -> office.write(ADMIN, UNIQUE)))
        .contains("varve fill payment/id");
    assertThat(Fill.run(office.varve, "payment/id").filled()).isOne();
    office.write(ADMIN, UNIQUE);
    assertThat(office.varve.as(ADMIN).db().history().datoms(Index.AEVT, "payment/id")).isEmpty();
  }

  @Test
  void anImportIsHeldToTheRuleAndMayFillItself() {
    String payment = "{:claim/number \"P\" :payment/amount 5}";
    assertThat(refusal(ErrorCode.CONFLICT, () -> importAll(payment, COMPOSITE, UNIQUE)))
        .contains("varve fill payment/id");
    importAll(payment, COMPOSITE, payment, UNIQUE);
    refusal(ErrorCode.CONFLICT, () -> office.write(ADMIN, "{:payment/amount 5}"));
  }

  private void importAll(String... transactions) {
    List<ImportItem> items =
        Stream.of(transactions)
            .<ImportItem>map(text -> () -> TxRequest.of(Edn.parseAll(text)))
            .toList();
    office.varve.importAll(Import.of("load", items));
  }

  @Test
  void onlyACompositeCanBeFilled() {
    for (String name : List.of("payment/amount", "payment/id")) {
      assertThat(refusal(ErrorCode.INVALID, () -> Fill.run(office.varve, name)))
          .contains("is not a composite");
    }
  }
}

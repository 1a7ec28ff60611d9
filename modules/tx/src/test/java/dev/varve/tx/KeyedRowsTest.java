package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.TxRequest;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.protocol.RowKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A row with a key changes only that key's entity, and gives no component a second parent. */
class KeyedRowsTest {
  private static final String NUMBER = "claim/number";
  private static final String ALIAS = "claim/alias";
  private static final String MOVE = "{:claim/number \"N\" :claim/_notes [:claim/number \"C-2\"]}";
  private static final String CUT =
      "[:db/retract [:claim/number \"C-1\"] :claim/notes [:claim/number \"N\"]]";

  private final Ledger ledger =
      new Ledger(
          Ledger.CLAIMS,
          """
          {:claim/number "C-1" :claim/alias "ann" :claim/notes {:claim/number "N"}}
          {:claim/number "C-2" :claim/alias "bob"}
          {:claim/alias "cy"}
          {:claim/number "loose"}
          """);

  @Test
  void onlyTheKeyFindsTheEntity() {
    for (String alias : new String[] {"ann", "cy"}) {
      assertThat(ledger.refusal(rows(NUMBER) + claim("C-3", alias))).startsWith("unique data[1]");
    }
    assertThat(ledger.tx(rows(NUMBER, NUMBER) + claim("C-1", "bob") + claim("C-2", "ann")))
        .containsExactlyInAnyOrder(
            "-1.0 claim/alias ann",
            "+1.0 claim/alias bob",
            "-2.0 claim/alias bob",
            "+2.0 claim/alias ann");
    assertThat(ledger.tx(rows(ALIAS) + claim("C-3", "cy")))
        .containsExactly("+3.0 claim/number C-3");
    assertThat(
            ledger.tx(
                rows(NUMBER, NUMBER)
                    + "[:db/retractEntity [:claim/number \"C-3\"]]"
                    + claim("C-4", "cy")))
        .contains("-3.0 claim/alias cy", "+5.0 claim/alias cy");
  }

  @Test
  void anotherRowMayNameTheEntityByItsNewValue() {
    String named = "{:claim/alias \"%s\" :claim/status :open}";
    assertThat(ledger.tx(rows(NUMBER, ALIAS) + claim("C-3", "di") + named.formatted("di")))
        .containsExactly("+5.0 claim/number C-3", "+5.0 claim/alias di", "+5.0 claim/status :open");
    assertThat(ledger.tx(rows(ALIAS, NUMBER) + named.formatted("ed") + claim("C-1", "ed")))
        .contains("+1.0 claim/alias ed", "+1.0 claim/status :open");
    assertThat(ledger.refusal(rows(NUMBER, ALIAS) + claim("C-4", "bob") + named.formatted("bob")))
        .startsWith("unique");
  }

  @Test
  void aComponentMovesOnlyIfItLeavesItsParent() {
    assertThat(ledger.refusal(rows(NUMBER) + MOVE))
        .contains("second parent", "retract claim/_notes by");
    assertThat(
            ledger.refusal(
                rows(NUMBER) + "{:claim/number \"C-2\" :claim/notes [:claim/number \"N\"]}"))
        .contains("second parent");
    String fresh = MOVE.replace("\"N\"", "\"new\"");
    assertThat(ledger.refusal(rows(NUMBER, NUMBER) + fresh + fresh.replace("C-2", "C-1")))
        .contains("second parent");
    assertThat(
            ledger.tx(
                rows(NUMBER, NUMBER, NUMBER)
                    + "[:db/retractEntity [:claim/number \"C-1\"]]"
                    + CUT
                    + MOVE))
        .containsExactlyInAnyOrder(
            "-1.0 claim/number C-1",
            "-1.0 claim/alias ann",
            "-1.0 claim/notes 1.1",
            "+2.0 claim/notes 1.1");
  }

  @Test
  void oneParentMayHoldAComponentTwice() {
    ledger.tx(
        "{:db/ident :claim/main :db/valueType :ref :db/cardinality :one :db/isComponent true}");
    String main = "{:claim/number \"C-1\" :claim/main [:claim/number \"N\"]}";
    assertThat(ledger.refusal(rows(NUMBER) + main.replace("C-1", "C-2"))).contains("second parent");
    assertThat(ledger.tx(rows(NUMBER) + main)).containsExactly("+1.0 claim/main 1.1");
    String both = (main + MOVE).replace("C-1", "C-2").replace("\"N\"", "\"loose\"");
    assertThat(ledger.tx(rows(NUMBER, NUMBER) + both)).hasSize(2);
  }

  @Test
  void theMarkDoesNotGrowWithTheRows() {
    List<@Nullable String> keys = new ArrayList<>(Collections.nCopies(1000, NUMBER));
    keys.add(null);
    List<?> mark = RowKeys.operation(keys);
    assertThat(mark).isEqualTo(Arrays.asList("db/rowKeys", NUMBER, 1000L, null, 1L));
    assertThat(RowKeys.keys(mark, 1001)).isEqualTo(keys);
    for (String count : List.of("", "0", "-1", "2", "4294967297", "nil")) {
      assertThat(ledger.refusal("[\"db/rowKeys\" :claim/number " + count + "]" + MOVE))
          .startsWith("invalid");
    }
  }

  @Test
  void otherWritesMayShareAComponent() {
    assertThat(ledger.tx(MOVE)).containsExactly("+2.0 claim/notes 1.1");
    assertThat(ledger.tx(rows(NUMBER) + MOVE)).isEmpty();
  }

  @Test
  void aParentThatCameSinceTheRehearsalCounts() {
    String adopt = MOVE.replace("\"N\"", "\"loose\"");
    Ledger.Sent sent = ledger.send(rows(NUMBER) + adopt).rehearse();
    ledger.tx(adopt.replace("C-2", "C-1"));
    assertThatThrownBy(() -> sent.turn(ledger.db()).or(() -> sent.prepare().turn(ledger.db())))
        .hasMessageContaining("second parent");
  }

  @Test
  void aRowMayNotEmptyWhatAnEarlierOneGaveUnderAnotherKey() {
    String gives = "{:claim/number \"C-1\" :claim/status :open}";
    String empties = "[:db/retract \"a\" :claim/status] {:db/id \"a\" :claim/alias \"ann\"}";
    assertThat(ledger.refusal(rows(NUMBER, ALIAS, ALIAS) + gives + empties))
        .startsWith("contradiction data[2]");
    assertThat(ledger.tx(rows(ALIAS, ALIAS, NUMBER) + empties + gives))
        .containsExactly("+1.0 claim/status :open");
  }

  @Test
  void theMarkIsOutsideTheDigest() {
    for (int count : new int[] {1, 127, 128}) {
      String data = claim("C-1", "ann").repeat(count);
      String mark = "[\"db/rowKeys\"" + " \"claim/number\" 1".repeat(count) + "]";
      assertThat(digest(mark + data)).isEqualTo(digest(data)).isNotEqualTo(digest(mark));
    }
    assertThat(ledger.refusal(rows() + MOVE)).startsWith("invalid");
    assertThat(ledger.refusal(MOVE + rows())).startsWith("invalid");
  }

  private static long digest(String operations) {
    TxRequest request = Ledger.request(operations).withUser("ann");
    return EncodedRequest.of(request).digest();
  }

  private static String rows(String... keys) {
    return "[\"db/rowKeys\""
        + (keys.length == 0 ? "" : " :" + String.join(" 1 :", keys) + " 1")
        + "] ";
  }

  private static String claim(String number, String alias) {
    return "{:claim/number \"%s\" :claim/alias \"%s\"} ".formatted(number, alias);
  }
}

package dev.varve.node;

import static dev.varve.node.Office.ABE;
import static dev.varve.node.Office.ADMIN;
import static dev.varve.node.Office.ANN;
import static dev.varve.node.Office.refusal;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WithholdingTest {
  @AutoClose private final Office office;

  WithholdingTest(@TempDir Path dir) {
    office = new Office(Embedded.open(dir)).guarded();
  }

  @Test
  void oneOfSeveralValuesIsReleasedAlone() {
    long t = office.write(ADMIN, "{:db/id $north :claim/tags [\"card\" \"harmless\" \"open\"]}");
    String operation = "[:db/%s $north :claim/tags " + t + " %s]";
    office.write(ADMIN, operation.formatted("withhold", "\"card\""));
    office.write(ADMIN, operation.formatted("withhold", "\"harmless\""));
    String shortForm = operation.formatted("release", "");
    assertThat(refusal(ErrorCode.INVALID, () -> office.write(ADMIN, shortForm)))
        .contains("2 values");

    office.write(ADMIN, operation.formatted("release", "\"harmless\""));
    assertThat(tags()).isEqualTo(List.of("harmless", "open"));
    for (String guess : List.of("card", "wrong")) {
      TxRequest tried =
          TxRequest.of(List.of(List.of("db/release", office.id("north"), "claim/tags", t, guess)));
      refusal(ErrorCode.FORBIDDEN, () -> office.varve.as(ADMIN).db().with(tried));
    }
    office.write(ADMIN, shortForm);
    assertThat(tags()).isEqualTo(List.of("card", "harmless", "open"));
  }

  @Test
  void aWithheldLinkStopsNoNewNote() {
    office.write(ADMIN, "[:db/withhold $north :claim/notes 2]");
    office.write(ANN, "{:db/id $north :claim/notes [{:note/body \"More\"}]}");
    office.forbids(ANN, "[:db/retract $north :claim/notes]");
  }

  @Test
  void aLookupRefConfirmsNoGuessAtAWithheldValue() {
    office.write(ADMIN, "[:db/withhold $north :claim/number 2]");
    for (String guess : List.of("C-1", "C-9")) {
      String change = "[:db/add [:claim/number \"" + guess + "\"] :claim/reserve 5]";
      refusal(ErrorCode.CONFLICT, () -> office.write(ANN, change));
    }
  }

  private Object tags() {
    return office.varve.as(ABE).db().entity(office.id("north")).get("claim/tags");
  }
}

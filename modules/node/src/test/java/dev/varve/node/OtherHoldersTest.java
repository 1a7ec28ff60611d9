package dev.varve.node;

import static dev.varve.node.Office.ADMIN;
import static dev.varve.node.Office.ANN;
import static dev.varve.node.Office.SAM;
import static dev.varve.node.Office.refusal;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.ExportRequest;
import dev.varve.api.HistoryRequest;
import dev.varve.model.ErrorCode;
import dev.varve.model.Index;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A claim number that is given again. */
class OtherHoldersTest {
  private static final List<Object> NUMBER = List.of("claim/number", "C-1");
  private static final String REGIONS = "[:find [?r ...] :in $ ?c :where [?c :claim/region ?r]]";

  @AutoClose private final Office office;

  OtherHoldersTest(@TempDir Path dir) {
    office = new Office(Embedded.open(dir)).guarded();
  }

  private long enterAgain(String name, String region) {
    office.write(ADMIN, "[:db/retractEntity [:claim/number \"C-1\"]]");
    return office.write(
        ADMIN,
        "{:db/id \"%s\" :claim/number \"C-1\" :claim/region \"%s\"}".formatted(name, region));
  }

  private void assertOthers(Database db, Object entity, String... names) {
    List<Long> ids = Stream.of(names).map(office::id).toList();
    HistoryRequest all = HistoryRequest.of(entity);
    assertThat(db.history(all).otherHolders()).isEqualTo(ids);
    assertThat(db.history(all.only("claim/tags").from(db.t())).otherHolders()).isEqualTo(ids);
    assertThat(db.since(db.t()).history(all).otherHolders()).isEqualTo(ids);
    String next = db.history(all.page(1, null)).next();
    assertThat(db.history(all.page(1, next)).otherHolders()).isEqualTo(ids);
    assertThat(db.diff(entity, db).otherHolders()).isEqualTo(ids);
    assertThat(db.diff(entity, db.asOf(0)).otherHolders()).isEqualTo(ids);
  }

  @Test
  void theyAreThoseUpToTheBasisWhateverComesLater() {
    long second = enterAgain("second", "north");
    long third = enterAgain("third", "north");
    office.write(ADMIN, "[:db/retract $third :claim/number]");
    long back = office.write(ADMIN, "[:db/add $north :claim/number \"C-1\"]");
    Database db = office.varve.db();
    assertOthers(db.asOf(second - 1), NUMBER);
    assertOthers(db.asOf(second), NUMBER, "north");
    assertOthers(db.asOf(third), NUMBER, "north", "second");
    assertOthers(db.asOf(back - 1), NUMBER, "north", "second");
    assertOthers(db, NUMBER, "second", "third");
    assertOthers(db, office.id("north"));
    assertOthers(db, List.of("claim/number", "C-9"));
  }

  @Test
  void aLookupRefInsideTheValueStandsForEachOfItsHolders() {
    office.write(
        ADMIN,
        "[:db/add :claim/related :db/unique :value] [:db/add :claim/role :db/unique :value]");
    office.write(ADMIN, "{:db/id \"review\" :claim/related $north :claim/role [7 $north]}");
    enterAgain("second", "north");
    List<Object> byRef = List.of("claim/related", NUMBER);
    List<Object> byTuple = List.of("claim/role", List.of(7, NUMBER));
    assertOthers(office.varve.db(), byRef, "review");
    office.write(ADMIN, "{:claim/related $second :claim/role [7 $second]}");
    assertOthers(office.varve.db(), byRef, "review");
    assertOthers(office.varve.db(), byTuple, "review");
  }

  @Test
  void anAnswerWithNoPlaceForThemIsRefusedAndNamesThem() {
    long second = enterAgain("second", "south");
    Database db = office.varve.db();
    assertThat(db.asOf(second - 1).history().query(REGIONS, NUMBER)).isEqualTo(List.of("north"));
    assertThat(db.query(REGIONS, NUMBER)).isEqualTo(List.of("south"));
    String both = List.of(office.id("north"), office.id("second")).toString();
    Connection admin = office.varve.as(ADMIN);
    for (Runnable read :
        List.<Runnable>of(
            () -> db.history().query(REGIONS, NUMBER),
            () -> db.history().datoms(Index.EAVT, NUMBER).forEach(_ -> {}),
            () -> office.varve.export(Basis.NEWEST, ExportRequest.history(NUMBER)),
            () -> admin.export(Basis.NEWEST, ExportRequest.history(NUMBER)))) {
      assertThat(refusal(ErrorCode.INVALID, read::run)).contains(both);
    }
  }

  @Test
  void aHolderThatIsHiddenOrWithheldIsNeverNamed() {
    office.write(ADMIN, "[:db/add $north :claim/number \"C-7\"]");
    office.write(ADMIN, "{:db/id \"second\" :claim/number \"C-1\" :claim/region \"south\"}");
    Connection sam = office.varve.as(SAM);
    assertOthers(sam.db(), NUMBER);
    assertThat(sam.db().history().query(REGIONS, NUMBER)).isEqualTo(List.of("south"));

    office.write(ADMIN, "[:db/withhold $north :claim/number 2]");
    Connection admin = office.varve.as(ADMIN);
    assertOthers(admin.db(), NUMBER);
    assertThat(admin.export(Basis.NEWEST, ExportRequest.history(NUMBER)).entity())
        .isEqualTo(office.id("second"));

    office.write(ADMIN, "[:db/release $north :claim/number 2]");
    enterAgain("third", "north");
    assertOthers(office.varve.as(ANN).db(), NUMBER, "north");
    assertOthers(office.varve.as(ADMIN).db(), NUMBER, "north", "second");
  }
}

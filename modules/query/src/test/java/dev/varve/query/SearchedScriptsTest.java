package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.query.ast.Steering;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchedScriptsTest {
  @ParameterizedTest
  @CsvSource({
    "IŞIK, ışık", "ışık, IŞIK", "KIRMIZI*, kırmızıdan", "İLİŞKİLİYDI, ilişkiliydı",
    "รถยนต, รถยนต์", "น้ำท่วม, น\u0e4d\u0e49าท่วม", "น\u0e4d\u0e49า, น้ำท่วม", "า, น้ำ"
  })
  void aSearchFindsEachFormWithTheIndexAndWithout(String search, String text) {
    Desk desk = new Desk(1, DbConfig.defaults());
    desk.transact(
        "[{:db/ident :note/body :db/valueType \"string\" :db/cardinality \"one\" :db/fulltext true}]");
    desk.transact("[{:note/body \"" + text + "\"} {:note/body \"ıslak รถไฟ\"}]");
    String query = "[:find [?t ...] :in $ ?s :where [(fulltext $ :note/body ?s) [[_ ?t]]]]";
    Datalog datalog = desk.datalog(Steering.NONE);

    assertThat(Desk.ask(datalog, desk.live.latest(), query, search).toList()).containsExactly(text);
    desk.index();
    assertThat(Desk.ask(datalog, desk.live.latest(), query, search).toList()).containsExactly(text);
  }
}

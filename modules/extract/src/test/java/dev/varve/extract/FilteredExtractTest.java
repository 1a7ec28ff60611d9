package dev.varve.extract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.Ids;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FilteredExtractTest {
  private static final long FIRST = Ids.of(1, 0);

  @AutoClose private final Warehouse warehouse;

  FilteredExtractTest(@TempDir Path dir) throws Exception {
    warehouse = new Warehouse(dir);
    warehouse.transact(
        List.of(
                Warehouse.attribute("claim/region", "string", ""),
                Warehouse.attribute("claim/text", "string", ""))
            .toString(),
        "[{:claim/region \"n\" :claim/text \"card\"} {:claim/region \"s\" :claim/text \"hail\"}]",
        "[[:db/enableRights]]");
  }

  @Test
  void theNextExtractTakesAWithheldFactOutOfTheWarehouseAndPutsAReleasedOneBack() throws Exception {
    assertThat(refreshed()).containsExactly("n|card", "s|hail");
    warehouse.transact("[[:db/withhold %d :claim/text 2]]".formatted(FIRST));
    assertThat(refreshed()).containsExactly("n|null", "s|hail");
    warehouse.transact("[[:db/release %d :claim/text 2]]".formatted(FIRST));
    assertThat(refreshed()).containsExactly("n|card", "s|hail");
  }

  @Test
  void anExtractOfThePastLacksWhatWasWithheldSince() throws Exception {
    warehouse.transact("[[:db/withhold %d :claim/text 2]]".formatted(FIRST));
    warehouse.extract(2L, null);
    assertThat(claims()).containsExactly("n|null", "s|hail");
  }

  @Test
  void anExtractIsNotGivenAgainOnceAFactOfItsTimeIsWithheldOrReleased() throws Exception {
    warehouse.extract(2L, null);
    var later = warehouse.open(varve -> varve.transact("[{:db/id \"c\" :claim/text \"later\"}]"));
    warehouse.transact(
        "[[:db/withhold %d :claim/text %d]]".formatted(later.tempids().get("c"), later.t()));
    assertThat(warehouse.extract(2L, null).isNew()).isFalse();

    warehouse.transact("[[:db/withhold %d :claim/text 2]]".formatted(FIRST));
    assertThatThrownBy(() -> warehouse.extract(2L, null)).hasMessageContaining("withheld");
    assertThatThrownBy(() -> warehouse.extract(2L, Extract.LAST)).hasMessageContaining("withheld");
    warehouse.extract(3L, Extract.LAST);
    assertThat(claims()).containsExactly("n|null", "s|hail");
    assertThat(warehouse.extract(3L, 2L).isNew()).isFalse();

    warehouse.transact("[[:db/release %d :claim/text 2]]".formatted(FIRST));
    assertThatThrownBy(() -> warehouse.extract(3L, 2L)).hasMessageContaining("released");
  }

  @Test
  void aRuleForEverybodyBringsNoWithheldFactIntoTheWarehouse() throws Exception {
    warehouse.transact(
        "[[:db/withhold %d :claim/text 2]]".formatted(FIRST),
        "[[:db/setPolicy [{:group \"*\" :read [\"claim/*\"] :withheld true}]]]");
    assertThat(refreshed()).containsExactly("n|null", "s|hail");
  }

  @Test
  void aGroupGetsItsOwnRecordsInAFolderOfItsOwn() throws Exception {
    Extract.Request south =
        new Extract.Request(warehouse.books, null, null, null, Map.of(), List.of("s"), false);
    assertThatThrownBy(() -> warehouse.extract(south)).hasMessageContaining("no policy");
    warehouse.transact("[[:db/setPolicy [{:group \"south\" :read [\"*\"]}]]]");
    assertThatThrownBy(() -> warehouse.extract(south)).hasMessageContaining("no rule for [s]");
    warehouse.transact(
        "[[:db/setPolicy [{:group \"*\" :read [\"claim/*\"] :whereGroup [:claim/region]}]]]");
    warehouse.extract(south);
    assertThat(claims()).containsExactly("s|hail");
    assertThatThrownBy(this::refreshed).hasMessageContaining("a folder of its own");
  }

  @Test
  void aHistoryHasEachVersionThatItsGroupSeesUpToItsMoment() throws Exception {
    long t =
        warehouse.transact(
            "["
                + Warehouse.attribute("claim/tags", "long", ":db/cardinality :db.cardinality/many")
                + "]",
            "[{:db/id %d :claim/text \"paid\" :claim/tags [1 2]} ]".formatted(FIRST),
            "[[:db/retract %d :claim/tags 1] [:db/withhold %<d :claim/text 2]]".formatted(FIRST));
    warehouse.transact(
        "[[:db/add %d :claim/text \"later\"]]".formatted(FIRST),
        "[[:db/setPolicy [{:group \"*\" :read [\"claim/*\"] :whereGroup [:claim/region]} ]]]");
    Path folder =
        warehouse
            .extract(
                new Extract.Request(warehouse.books, t, null, null, Map.of(), List.of("n"), true))
            .path();

    assertThat(folder.toString()).endsWith("6-history");
    assertThat(
            warehouse.sql(
"""
SELECT c.* EXCLUDE (_id), tx._id - 4503599627370496 FROM '%s/claim/*.parquet' c
JOIN '%<s/db_tx/*.parquet' tx ON tx.t = c._from_t ORDER BY c._from_t\
"""
                    .formatted(folder)))
        .containsExactly("n|null|2|5|2", "n|paid|5|null|5");
    assertThat(
            warehouse.sql(
                "SELECT * EXCLUDE (_id) FROM '%s/claim_tags/*.parquet'".formatted(folder)))
        .containsExactlyInAnyOrder("1|5|6", "2|5|null");
  }

  @Test
  void aHistoryKeepsEveryValueOfAnAttributeThatWentFromManyToOne() throws Exception {
    warehouse.transact(
        "["
            + Warehouse.attribute("claim/tag", "long", ":db/cardinality :db.cardinality/many")
            + "]");
    String tags = "[{:db/id %d :claim/tag 1} {:db/id \"c\" :claim/tag [7 8 9]}]".formatted(FIRST);
    Long other = warehouse.open(varve -> varve.transact(tags)).tempids().get("c");
    warehouse.transact(
        "[[:db/add %d :claim/tag 2] [:db/retractEntity %d]]".formatted(FIRST, other),
        "[[:db/retract %d :claim/tag 1]]".formatted(FIRST),
        "[[:db/add :claim/tag :db/cardinality :db.cardinality/one]]",
        "[[:db/add %d :claim/tag 3]]".formatted(FIRST));
    Path folder =
        warehouse
            .extract(new Extract.Request(warehouse.books, null, null, null, Map.of(), null, true))
            .path();

    String rows = "SELECT %s, _from_t, _to_t FROM '%s/%s/*.parquet'";
    assertThat(warehouse.sql(rows.formatted("text, tag", folder, "claim")))
        .containsExactlyInAnyOrder(
            "card|null|2|5",
            "card|1|5|6",
            "card|null|6|7",
            "card|2|7|9",
            "card|3|9|null",
            "hail|null|2|null",
            "null|null|5|6");
    assertThat(warehouse.sql(rows.formatted("value", folder, "claim_tag")))
        .containsExactlyInAnyOrder("1|5|7", "2|6|9", "3|9|null", "7|5|6", "8|5|6", "9|5|6");
  }

  @Test
  void aHistoryHasAFolderOfItsOwn() throws Exception {
    Extract.Request history =
        new Extract.Request(warehouse.books, null, null, null, Map.of(), null, true);
    warehouse.extract(history);
    assertThatThrownBy(this::refreshed).hasMessageContaining("a folder of its own");
  }

  private List<String> refreshed() throws Exception {
    warehouse.extract(null, Extract.LAST);
    return claims();
  }

  private List<String> claims() throws Exception {
    return warehouse.sql("SELECT region, text FROM books('claim') ORDER BY region");
  }
}

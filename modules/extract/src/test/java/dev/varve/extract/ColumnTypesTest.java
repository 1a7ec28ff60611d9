package dev.varve.extract;

import static dev.varve.extract.Warehouse.attribute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnTypesTest {
  @AutoClose private final Warehouse warehouse;

  ColumnTypesTest(@TempDir Path dir) throws Exception {
    warehouse = new Warehouse(dir);
  }

  @Test
  void everyTypeArrivesExactly() throws Exception {
    // A type, more of its definition, a value, and DuckDB's type and text.
    List<String[]> cases =
        """
        string||"=1+1 0012 Zoë 😀"|VARCHAR|=1+1 0012 Zoë 😀
        string||""|VARCHAR|
        keyword||:status/open|VARCHAR|status/open
        symbol||a/b|VARCHAR|a/b
        uri||"HTTP://a.example/%7e"|VARCHAR|HTTP://a.example/%7e
        long||-9223372036854775808|BIGINT|-9223372036854775808
        ref||:db/ident|BIGINT|1
        bigdec||-0.01M|DECIMAL(38,9)|-0.010000000
        bigdec||1E+3M|DECIMAL(38,9)|1000.000000000
        bigdec||0.500000000000M|DECIMAL(38,9)|0.500000000
        bigdec||-99999999999999999999999999999.999999999M|DECIMAL(38,9)|-99999999999999999999999999999.999999999
        bigint||12345678901234567890123456789012345678N|DECIMAL(38,0)|12345678901234567890123456789012345678
        double||0.1|DOUBLE|0.1
        float||0.1|FLOAT|0.1
        boolean||false|BOOLEAN|false
        instant||"1969-12-31T23:59:59.999999Z"|TIMESTAMP WITH TIME ZONE|1969-12-31 23:59:59.999999+00
        date||"1500-03-01"|DATE|1500-03-01
        uuid||"f0e1d2c3-0000-4000-8000-0123456789ab"|VARCHAR|f0e1d2c3-0000-4000-8000-0123456789ab
        bytes||#bytes "AP8="|BLOB|\\x00\\xFF
        tuple|:db/tupleType :db.type/long|[nil 2 nil 4]|BIGINT[]|[NULL, 2, NULL, 4]
        tuple|:db/tupleTypes [:db.type/long :db.type/bigdec]|[nil 1.5M]|STRUCT(v1 BIGINT, v2 DECIMAL(38,9))|{'v1': NULL, 'v2': 1.500000000}
        """
            .lines()
            .map(line -> line.split("\\|", -1))
            .toList();
    StringBuilder schema = new StringBuilder(attribute("x/bare", "boolean", ""));
    StringBuilder values = new StringBuilder();
    for (int i = 0; i < cases.size(); i++) {
      schema.append(attribute("x/c" + i, cases.get(i)[0], cases.get(i)[1]));
      values.append(" :x/c" + i + " " + cases.get(i)[2]);
    }
    warehouse.transact(
        "[" + schema + "]", "[{:x/bare true}]", "[{" + values + "}]", "[{:x/bare true}]");
    Manifest manifest = warehouse.extract(null, null).manifest();

    warehouse.sql("SET TimeZone = 'UTC'");
    for (int i = 0; i < cases.size(); i++) {
      String type = cases.get(i)[3];
      assertThat(
              warehouse.sql(
                  "SELECT typeof(c%1$d), c%1$d::TEXT FROM books('x') ORDER BY _id".formatted(i)))
          .containsExactly(type + "|null", type + "|" + cases.get(i)[4], type + "|null");
    }
    assertThat(
            warehouse.sql(
                "SELECT DISTINCT key::TEXT, value::TEXT FROM parquet_kv_metadata('%s/**/*.parquet')"
                    .formatted(warehouse.books)))
        .containsExactlyInAnyOrder(
            "varve.db|" + manifest.db(), "varve.t|4", "org.apache.spark.version|3.1.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.0000000001M", "1E+29M", "-1E+29M", "1E+900M", "1E-900M"})
  void aNumberThatDoesNotFitStopsTheExtract(String number) throws Exception {
    warehouse.transact(
        "[" + attribute("fx/rate", "bigdec", "") + "]", "[{:fx/rate " + number + "}]");
    assertThatThrownBy(() -> warehouse.extract(null, null))
        .hasMessageContainingAll("fx/rate of entity", "--decimal fx/rate=text");
    assertThat(warehouse.books.toFile().list()).containsExactly("lock");

    extractWith("fx/rate", "text");
    assertThat(new BigDecimal(warehouse.sql("SELECT rate FROM books('fx')").getFirst()))
        .isEqualByComparingTo(number.replace("M", ""));
  }

  @Test
  void aFolderOfTheFirstFormatKeepsItsUuidColumns() throws Exception {
    warehouse.transact("[]");
    Extract.Result first = warehouse.extract(null, null);
    Files.writeString(
        first.path().resolve("manifest.json"),
        """
        {"format": 1, "db": "%s", "t": 1, "since": null, "facts": 0, "decimals": {}, "tables": [], "groups": null}
        """
            .formatted(first.manifest().db()));
    warehouse.transact("[" + attribute("x/id", "uuid", "") + "]");
    String id = "f0e1d2c3-0000-4000-8000-0123456789ab";
    for (int night = 0; night < 2; night++) {
      warehouse.transact("[{:x/id \"%s\"}]".formatted(id));
      warehouse.extract(null, Extract.LAST);
    }
    assertThat(warehouse.sql("SELECT typeof(id), id FROM books('x')"))
        .containsExactly("UUID|" + id, "UUID|" + id);
  }

  /** Parquet keeps some objects for each entry of a dictionary, and the file shows their number. */
  @Test
  void theDictionariesOfAWideTableShareOneBound() throws Exception {
    List<String> transactions = new ArrayList<>();
    transactions.add(
        IntStream.range(0, 400)
            .mapToObj(i -> attribute("form/f" + i, "string", ""))
            .toList()
            .toString());
    transactions.add(
        IntStream.range(0, 12_000)
            .mapToObj(i -> "{:form/f0 \"%06d\" :form/f1 \"open\"}".formatted(i / 4))
            .toList()
            .toString());
    warehouse.transact(transactions.toArray(String[]::new));
    Path extract = warehouse.extract(null, null).path();
    assertThat(
            warehouse.sql(
                "SELECT path_in_schema FROM parquet_metadata('%s/form/*.parquet') WHERE path_in_schema IN ('f0', 'f1') AND contains(encodings, 'DICTIONARY')"
                    .formatted(extract)))
        .containsExactly("f1");
  }

  @Test
  void aFolderKeepsItsDecimalPlaces() throws Exception {
    warehouse.transact("[" + attribute("fx/rate", "bigdec", "") + "]");
    assertThatThrownBy(() -> extractWith("fx/rat", "12")).hasMessageContaining("no bigdec");
    assertThatThrownBy(() -> extractWith("fx/rate", "39")).hasMessageContaining("from 0 to 38");
    extractWith("fx/rate", "12");
    warehouse.transact("[{:fx/rate 1.000000000001M}]");
    assertThatThrownBy(() -> extractWith("fx/rate", "13")).hasMessageContaining("another type");
    warehouse.extract(null, Extract.LAST);
    assertThat(extractWith("fx/rate", "12").isNew()).isFalse();
    assertThat(warehouse.sql("SELECT rate FROM books('fx')")).containsExactly("1.000000000001");
  }

  @Test
  void aFolderThatWasLostDoesNotGuessTheWarehousesPlaces() throws Exception {
    long t =
        warehouse.transact(
            "[" + attribute("fx/rate", "bigdec", "") + attribute("fx/lots", "bigint", "") + "]");
    warehouse.transact("[" + attribute("fx/new", "bigdec", "") + "]", "[{:fx/rate 10.005M}]");
    assertThatThrownBy(() -> extractSince(t, Map.of()))
        .hasMessageContainingAll("fx/rate, fx/lots", "*=default")
        .hasMessageNotContaining("fx/new");
    assertThatThrownBy(() -> extractSince(t, Map.of("fx/rate", "3")))
        .hasMessageContaining("fx/lots");
    assertThatThrownBy(() -> extractSince(t, Map.of("fx/rate", "2", "fx/lots", "0")))
        .hasMessageContaining("does not fit");
    extractSince(t, Map.of("fx/rate", "3", "*", "default"));
    assertThat(extractSince(t, Map.of("fx/rate", "3", "*", "default")).isNew()).isFalse();
    warehouse.transact("[{:fx/rate 1M}]");
    warehouse.extract(null, Extract.LAST);
    assertThat(warehouse.sql("SELECT rate FROM books('fx') ORDER BY 1"))
        .containsExactly("1.000", "10.005");
  }

  private Extract.Result extractSince(long t, Map<String, String> decimals) throws IOException {
    return warehouse.extract(new Extract.Request(warehouse.books, null, t, null, decimals));
  }

  @Test
  void namesThatSqlWouldConfuseStayApart() throws Exception {
    List<String> names = List.of("x/a-b", "x/a_b", "x/A_B", "x/-id", "X/a", "x.y/z", "plain");
    warehouse.transact(
        names.stream()
            .map(name -> "[" + attribute(name, "string", "") + "]")
            .toArray(String[]::new));
    warehouse.transact(
        names.stream()
            .map(name -> ":%1$s \"%1$s\"".formatted(name))
            .collect(Collectors.joining(" ", "[{", "}]")));
    List<String> found = new ArrayList<>();
    for (Manifest.TableEntry table : warehouse.extract(null, null).manifest().tables()) {
      for (Manifest.ColumnEntry column : table.columns()) {
        if (names.contains(column.attribute())) {
          assertThat(
                  warehouse.sql(
                      "SELECT %s FROM books('%s')".formatted(column.name(), table.name())))
              .containsExactly(column.attribute());
          found.add(column.attribute());
        }
      }
    }
    assertThat(found).containsExactlyInAnyOrderElementsOf(names);
  }

  private Extract.Result extractWith(String attribute, String places) throws IOException {
    return warehouse.extract(
        new Extract.Request(warehouse.books, null, Extract.LAST, null, Map.of(attribute, places)));
  }
}

package dev.varve.cli.imports.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.ImportItem;
import dev.varve.cli.client.DataFile;
import dev.varve.model.Attribute.Uniqueness;
import dev.varve.model.TxRequest;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.tx.protocol.EncodedRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The files are a.csv, b.csv and so on. An attribute's name is its type, or {@code id}. */
class CsvTest {
  private static final String HISTORY = "{'transaction': 'tx', 'instant': 'at'}";

  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          long    | ~ -007 ~                  | {}                       | x/long=-7}
          long    | 1.000                     | {}                       | not a whole number
          long    | 1.23457E+11               | {}                       | not a whole number
          long    | 9223372036854775808       | {}                       | not of type long
          bigdec  | 1200.50                   | {}                       | x/bigdec=1200.50}
          bigdec  | 1,234                     | {}                       | not a number
          bigdec  | 1.2E+11                   | {}                       | not a number
          bigdec  | 1.234                     | {}                       | thousands separator
          bigdec  | 1.234                     | {'decimal': '.'}         | x/bigdec=1.234}
          bigdec  | 1,234                     | {'decimal': ','}         | x/bigdec=1.234}
          bigdec  | 1.234                     | {'decimal': ','}         | not a number
          double  | 1e-05                     | {}                       | x/double=1.0E-5}
          double  | NaN                       | {}                       | not a number
          float   | 1e60                      | {}                       | not of type float
          boolean | f                         | {}                       | x/boolean=false}
          boolean | TRUE                      | {}                       | x/boolean=true}
          boolean | 2                         | {}                       | not a boolean
          date    | 01/03/2024                | {}                       | give the mapping "dates"
          date    | 01/03/2024                | {'dates': 'd/M/yyyy'}    | x/date=2024-03-01}
          date    | 31/02/2024                | {'dates': 'd/M/yyyy'}    | a real day
          date    | 1/3/24                    | {'dates': 'd/M/y'}       | four-digit year
          date    | 1/3/24                    | {'dates': 'd/M/yy'}      | is not a pattern
          date    | 2024-03-01                | {'dates': 'yyyy-dd-MM'}  | is not a pattern
          date    | 2024-03-01 00:00:00       | {}                       | not of type date
          instant | 2024-03-01 09:30:00.5+01  | {}                       | =2024-03-01T08:30:00.500Z}
          instant | 2024-03-01 09:30:00       | {}                       | has no offset
          instant | 2024-07-01 9:30           | {'zone': 'Europe/Paris'} | =2024-07-01T07:30:00Z}
          instant | 2024-10-27 02:30          | {'zone': 'Europe/Paris'} | came twice
          instant | 2024-03-31 02:30          | {'zone': 'Europe/Paris'} | never came
          instant | 2024-03-01 9:30 PM        | {'zone': 'UTC'}          | not an ISO-8601 instant
          bytes   | \\x00ff                   | {}                       | x/bytes=AP8=}
          ref     | 17                        | {}                       | is no ident
          ref     | status/open               | {}                       | x/ref=:status/open}
          string  | ~ a ~                     | {}                       | ~x/string= a }~
          string  | ""                        | {}                       | {db/id=0}
          string  | ""                        | {'null': ''}             | x/string=}
          string  | NULL                      | {}                       | may stand for no value
          string  | NULL                      | {'null': ''}             | x/string=NULL}
          string  | NULL                      | {'null': 'NULL'}         | {db/id=0}
          string  | "NULL"                    | {'null': 'NULL'}         | x/string=NULL}
          tuple   | 1                         | {}                       | cannot hold a tuple
          string  | a                         | {'emtpy': 'retract'}     | no such setting
          string  | a                         | {'empty': 'retract'}     | this file's "key"
          string  | a                         | {'key': 'x/string'}      | identity
          string  | a                         | {'files': {'b.csv': {}}} | lists the files [b.csv]
          """)
  void aCellIsReadOrRefused(String type, String cell, String mapping, String expected)
      throws IOException {
    assertThat(read(mapping, "x/id;x/" + type + "\n1;" + cell))
        .map(line -> line.replace(", x/id=1", ""))
        .singleElement()
        .asString()
        .contains(expected);
  }

  @Test
  void theFormsOfAFileReadAlike() throws IOException {
    String plain = "x/id,x/string\n1,\"Zoë \"\"Z\"\"\"\n2,\n";
    List<String> expected =
        List.of("[{db/id=0, x/id=1, x/string=Zoë \"Z\"}]", "[{db/id=0, x/id=2}]");
    for (String text :
        List.of(
            plain,
            plain.strip(),
            "\uFEFF" + plain.replace("\n", "\r\n"),
            plain.replace('\n', '\r'),
            plain.replace(',', ';'),
            plain.replace(',', '\t'),
            "\n,\n" + plain.replace("\n", ",,\n,,,\n\n"))) {
      assertThat(read("{}", text)).as(text).isEqualTo(expected);
    }
    assertThat(readBytes("{}", ("\uFEFF" + plain).getBytes(UTF_16LE))).isEqualTo(expected);
    assertThat(readBytes("{'encoding': 'windows-1252'}", plain.getBytes(ISO_8859_1)))
        .isEqualTo(expected);
    assertThat(read("{'skip': 2}", "Claims; \"March\n\n" + plain)).isEqualTo(expected);
    assertThat(readBytes("{}", plain.getBytes(ISO_8859_1)).getFirst())
        .startsWith("a.csv, line 2: this is not text in UTF-8");
    assertThat(read("{}", "Claims\n" + plain).getFirst()).contains("line 1", "skip a title");
  }

  @Test
  void aFaultHasItsLineAndLaterRowsAreStillRead() throws IOException {
    assertThat(
            read(
                "{}",
                "x/id,x/string,\r\n1,\"a\r\nb\",\r\n\r\n2\r\nx/id,x/string,\r\n3,c,d\r\nz,,\r\n4,\"e,\r\n5,,"))
        .map(line -> line.substring(0, 34))
        .containsExactly(
            "[{db/id=0, x/id=1, x/string=a\r\nb}]",
            "a.csv, line 5: the header has 3 ce",
            "a.csv, line 6: this row repeats th",
            "a.csv, line 7: cell 3 has a value,",
            "a.csv, line 8: column \"x/id\": \"z\" ",
            "a.csv, line 9: a quoted cell does ");
    assertThat(read("{}", "x/string\n\"" + "a".repeat(34_000_000)).getFirst())
        .contains("line 2", "never closed");
  }

  @Test
  void filesAreMergedByInstantAndThenByTransaction() throws IOException {
    String at = ",2024-01-01T00:00Z,";
    assertThat(
            read(
                HISTORY,
                "tx,at,x/id\n10" + at + "1\n11,2024-01-01T00:00:00.000001Z,2",
                "tx,at,x/_ref by x/id,x/long\n9" + at + "1,5\n10" + at + "1,6"))
        .map(line -> line.replace("[db/add, db/tx, db/txInstant, 2024-01-01T00:00:00", "["))
        .containsExactly(
            "[{db/id=0, x/_ref=[x/id, 1], x/long=5}, [Z]]",
            "[{db/id=0, x/id=1}, {db/id=1, x/_ref=0, x/long=6}, [.000001Z]]",
            "[{db/id=0, x/id=2}, [.000002Z]]",
            "2 of the transactions had to move, to follow the one before: by at most 1 microsecond");
  }

  @Test
  void noTransactionIsSplitOrPutOutOfOrder() throws IOException {
    String head = "tx,at,x/id\n";
    String early = ",2024-01-01T00:00Z,1\n";
    String late = ",2024-01-02T00:00Z,1\n";
    assertThat(read(HISTORY, head + 1 + late + 2 + early))
        .anyMatch(line -> line.matches("a.csv, line 3: .*earlier than line 2.*"));
    assertThat(read(HISTORY, head + 1 + early, head + 1 + late))
        .anyMatch(line -> line.matches("b.csv, line 2: a.csv, line 2 .*another instant"));
    assertThat(read(HISTORY, head + 1 + early + 2 + early + 1 + early))
        .anyMatch(line -> line.matches("a.csv, line 4: .*began at a.csv, line 2.*"));
    assertThat(read("{'transaction': 'tx', 'user': 'u'}", "tx,u,x/id\n1,ann,1\n1,bo,2").getFirst())
        .contains("line 3", "\"bo\"", "\"ann\"");
  }

  @Test
  void aRowInsertsUpdatesOrDeletes() throws IOException {
    assertThat(
            read(
                """
                {'key': 'x/id', 'empty': 'retract', 'columns': {'old': 'retract x/_ref by x/id', 'junk': null},
                 'change': {'column': 'op', 'insert': 'I', 'update': 'U', 'delete': 'D'}}
                """,
                "op,x/id,x/long,old,x/_ref by x/id,junk\nI,1,,,7,\nU,1,5,7,7,\nU,1,,7,8,\nD,1,?,,,\nd,1,,,,\nU,,,,,"))
        .containsExactly(
            "[[db/cas, 0, x/id, null, 1], {db/id=0, x/_ref=[x/id, 7]}]",
            "[{db/id=[x/id, 1], x/_ref=[x/id, 7], x/id=1, x/long=5}]",
            "[[db/retract, [x/id, 1], x/long], [db/retract, [x/id, 7], x/ref, [x/id, 1]], {db/id=[x/id, 1], x/_ref=[x/id, 8], x/id=1}]",
            "[[db/retractEntity, [x/id, 1]]]",
            "a.csv, line 6: column \"op\": \"d\" is no change that the mapping names",
            "a.csv, line 7: column \"x/id\": this needs a value");
  }

  @Test
  void aRowMayNotEmptyWhatAnEarlierRowOfItsTransactionGave() throws IOException {
    String mapping = "{'key': 'x/id', 'empty': 'retract', 'transaction': 'tx'}";
    String head = "tx,x/id,x/long\n";
    assertThat(read(mapping, head + "1,7,5\n1,8,\n1,07,"))
        .singleElement()
        .asString()
        .startsWith("a.csv, line 4: column \"x/long\"")
        .contains("a.csv, line 2");
    assertThat(read(mapping, head + "1,7,5", head + "1,7,").getFirst()).startsWith("b.csv, line 2");
    assertThat(read(mapping, head + "1,7,\n1,7,5\n2,7,")).allMatch(line -> line.startsWith("["));
  }

  private List<String> read(String mapping, String... texts) throws IOException {
    return readBytes(mapping, Stream.of(texts).map(t -> t.getBytes(UTF_8)).toArray(byte[][]::new));
  }

  /** Returns each transaction's data or fault, and then what was moved. */
  private List<String> readBytes(String mapping, byte[]... texts) throws IOException {
    Path settings = Files.writeString(dir.resolve("mapping.json"), mapping.replace('\'', '"'));
    List<DataFile> files =
        Stream.of("a.csv", "b.csv").limit(texts.length).map(DataFile::new).toList();
    Merge merge = new Merge(new HashMap<>());
    try {
      List<Mapping> mappings = Mapping.of(new DataFile(settings.toString()), files);
      for (int i = 0; i < texts.length; i++) {
        merge.add(
            files.get(i).name(),
            new ByteArrayInputStream(texts[i]),
            mappings.get(i),
            CsvTest::named);
      }
    } catch (VarveException e) {
      return List.of(e.getMessage());
    }
    List<String> read = new ArrayList<>();
    merge.forEachRemaining(item -> read.add(describe(item)));
    Stream.ofNullable(merge.moves()).forEach(read::add);
    return read;
  }

  private static String describe(ImportItem item) {
    try {
      TxRequest request = item.request();
      return EncodedRequest.canonical(request.data()).toString();
    } catch (VarveException e) {
      return item.place(1, e) + ": " + e.getMessage();
    }
  }

  private static Column.Named named(String name) {
    if (!name.startsWith("x/")) {
      throw VarveException.invalid(name + " is not an attribute");
    }
    return name.equals("x/id")
        ? new Column.Named(name, -1, ValueType.LONG, Uniqueness.IDENTITY)
        : new Column.Named(
            name,
            0,
            ValueType.valueOf(name.substring(2).toUpperCase(Locale.ROOT)),
            Uniqueness.NONE);
  }
}

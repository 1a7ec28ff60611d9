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
import java.io.InputStream;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The files are a.csv, b.csv and so on. An attribute's name is its type, or one of {@link #named}.
 */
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
          instant | 2040-01-01 12:00          | {'zone': 'America/Edmonton'} | =2040-01-01T18:00:00Z}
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
          string  | ~~                        | {'null': 'NULL'}         | x/string=}
          string  | ~~                        | {'null': '#N/A'}         | {db/id=0}
          string  | ""                        | {'null': '#N/A'}         | {db/id=0}
          string  | "#N/A"                    | {'null': '#N/A'}         | may stand for no value
          string  | #REF!                     | {'null': '#N/A'}         | may stand for no value
          string  | #REF!                     | {'null': 'NULL'}         | may stand for no value
          string  | #REF!                     | {'null': ''}             | x/string=#REF!}
          string  | Err:502                   | {}                       | may stand for no value
          string  | #NV                       | {}                       | may stand for no value
          string  | #WERT!                    | {}                       | may stand for no value
          string  | #¿NOMBRE?                 | {}                       | may stand for no value
          string  | null                      | {}                       | may stand for no value
          string  | Null                      | {}                       | x/string=Null}
          string  | #FF0000                   | {}                       | x/string=#FF0000}
          string  | 1.2E+11                   | {}                       | x/string=1.2E+11}
          keyword | ~ NULL~                   | {}                       | may stand for no value
          keyword | #N/A                      | {'null': ''}             | may stand for no value
          name    | ~ ~                       | {}                       | would be one entity
          name    | ""                        | {'null': ''}             | would be one entity
          name    | ~~                        | {'null': 'NULL'}         | would be one entity
          name    | ~~                        | {'null': '#N/A'}         | {db/id=0}
          name    | 4.00123456789012E+016     | {}                       | has dropped
          name    | 4,00123E+16               | {'null': 'NULL'}         | has dropped
          name    | 4.001234567890123e+16     | {}                       | has dropped
          name    | 4.00123E+16               | {'null': ''}             | has dropped
          name    | 4E+16                     | {'null': ''}             | x/name=4E+16}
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

  /** Lines are parted by ¶, tabs are →, and a header lacks its namespace. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '~',
      textBlock =
          """
          id→string¶1→two\\nlines¶2→C:\\\\a           ! {}                ! 2 ! has escapes
          id→string¶1→\\N¶2→a\\tb                    ! {'null': '\\\\N'} ! 3 ! has escapes
          id,string¶1,\\N¶2,a\\tb                    ! {'null': '\\\\N'} ! 3 ! has escapes
          id→string¶1→\\N¶2→b                        ! {'null': '\\\\N'} ! 0 !
          id→string¶1→C:\\new                        ! {'null': ''}      ! 0 !
          id→string¶1→C:\\new¶2→C:\\claims            ! {}                ! 0 !
          id→string¶1→C:\\new¶2→"a¶b"                ! {}                ! 0 !
          id,string¶1,C:\\new                        ! {}                ! 0 !
          id→string¶1→"As is"¶2→plain                ! {}                ! 2 ! part of the text
          id|string¶1|"As is, no"¶2|b, c             ! {}                ! 2 ! part of the text
          id→string¶1→"a, b"¶2→plain¶3→"3\"""¶4→""    ! {}                ! 0 !
          id→string¶"1"→"a"¶"2"→"b"                  ! {}                ! 0 !
          id→string¶1→"a"¶2→17                       ! {}                ! 0 !
          id→string¶1→"Unit #7"¶2→High Road          ! {}                ! 0 !
          id→string¶1→"Unit #7"¶2→Flat #2            ! {}                ! 2 ! part of the text
          note|string¶"Ann Lee"|Hull¶Bob|"Köln"      ! {}                ! 0 !
          id|string¶1|"Ann Lee"¶2|Bob¶3|"a|b"        ! {}                ! 0 !
          note|string¶"As is"|a b¶Bob|"As was"       ! {}                ! 2 ! part of the text
          id→string¶1→a\\nb¶2→\\N                    ! {'null': ''}      ! 3 ! has escapes
          id→string¶1→"a¶b"¶2→\\N                    ! {'null': ''}      ! 0 !
          id→string¶1→Hail¶2→"¶3→Flood¶4→"           ! {}                ! 3 ! whole rows
          id→string→long¶1→"Roof→1¶2→3"→2            ! {'null': ''}      ! 2 ! whole rows
          id→string¶1→"a→b¶c"                        ! {}                ! 0 !
          id,string¶1,"High St¶Leeds, UK"            ! {}                ! 0 !
          name,string,bigdec¶C-1,a,1.5¶C-2,a,2¶,,3.5 ! {}                ! 4 ! row of totals
          name,string,long¶C-1,a,5¶C-2,a,6¶Sum,,11¶C-3,a,1 ! {}          ! 4 ! row of totals
          name,long¶C-1,5¶C-2,6¶C-3,7¶,¶Summe,18     ! {}                ! 6 ! row of totals
          id,string,long¶1,a,5¶2,a,6¶3,a,7¶3,,18     ! {}                ! 5 ! row of totals
          name,string,double¶Total,,18¶C-1,a,5¶C-2,a,6¶C-3,a,7 ! {}      ! 2 ! rows below
          name,bigdec¶C-1,0.33¶C-2,0.33¶C-3,0.33¶,1.00 ! {}              ! 5 ! row of totals
          name,n¶C-1,5¶C-2,6¶C-3,7¶Total,18 ! {'columns': {'x/n': null}} ! 5 ! row of totals
          long¶5¶6¶7¶18                              ! {}                ! 5 ! row of totals
          name,string,long¶C-1,a,100¶Total,,100      ! {}                ! 3 ! row of totals
          name,string,long¶C-1,a,2024¶,b,2024        ! {}                ! 0 !
          name,long¶C-1,1¶C-2,1¶C-3,2¶Total,4        ! {}                ! 5 ! row of totals
          name,string,long¶C-1,a,5¶C-2,,6¶Sum,,11¶C-3,a,1 ! {}           ! 4 ! row of totals
          name,string,long¶C-1,a,5¶C-2,,6¶C-3,a,7¶Sum,,18¶Mean,,6 ! {}   ! 5 ! row of totals
          name,note,bigdec¶C-1,,0.33¶C-2,a,0.33¶C-3,a,0.33¶Sum,,1.00 ! {} ! 5 ! row of totals
          name,note,long¶a,,51¶b,x,62¶c,x,73¶Sum,,186¶In EUR,, ! {}      ! 5 ! row of totals
          name,long¶north,5¶south,6¶east,7¶Total,18  ! {}                ! 5 ! row of totals
          name,note,long¶a,x,51¶b,x,62¶c,x,73¶Sum,all,186 ! {}           ! 5 ! row of totals
          name,note,long¶C-1,x,100¶C-2,y,200¶C-3,y,400¶Grand Total,All,700 ! {} ! 5 ! row of totals
          name,note,long¶C-1,x,100¶C-2,y,200¶C-3,y,400¶Sum,All,700¶C-4,x,1 ! {} ! 5 ! row of totals
          name,note,long,bigdec¶C-1,x,2024,100¶C-2,y,2024,200¶C-3,y,2024,400¶Sum,All,2024,700 ! {} ! 5 ! row of totals
          name,note,long,bigdec¶C-1,x,9,100¶C-2,y,9,200¶C-3,y,9,400¶MISC,x,9,700¶C-4,x,9,1 ! {} ! 0 !
          name,note,long¶C-1,x,100¶C-2,y,200¶Sum,All,300 ! {}            ! 4 ! row of totals
          name,bigdec¶north,1200.50¶south,317.25¶Total,1517.75 ! {}      ! 4 ! row of totals
          name,bigdec¶C-1,1200.50¶C-2,317.25¶C-3,1517.75 ! {}            ! 0 !
          name,note,long¶u1,x,1¶u2,x,1¶u3,x,1¶ann,x,3 ! {}               ! 0 !
          name,note,long¶u1,x,100¶u2,x,100¶ann,x,200¶bob,x,100 ! {}      ! 0 !
          name,long¶4.001234567890123E16,1           ! {}                ! 2 ! has dropped
          name,long¶4.00123E12,1                     ! {}                ! 2 ! has dropped
          name,long¶"4,00123E16",1                   ! {}                ! 2 ! has dropped
          name,long¶1.5E3,1¶2E16,2                   ! {}                ! 0 !
          note→string¶"As is"→"As was"¶none→none     ! {}                ! 2 ! part of the text
          note→string¶"Ann Lee"→"St Ives"¶Bob→Hull   ! {'null': ''}      ! 0 !
          name,long¶none,0¶low,1¶mid,2¶high,3        ! {}                ! 0 !
          name,note,long¶a,x,100¶b,x,200¶c,x,300¶d,x,600 ! {}            ! 0 !
          name,long,double¶a,1,41¶b,1,22¶c,1,30¶d,3,26 ! {}              ! 0 !
          name,note,long,double¶C-1,x,1,4¶C-2,x,0,2¶C-3,x,1,3¶C-4,,2,2 ! {} ! 0 !
          name,note,long¶u1,x,1¶u2,x,0¶u3,x,1¶ann,x,2 ! {}               ! 0 !
          note,long¶,125¶a,-125¶b,317¶,317¶c,1       ! {}                ! 0 !
          long¶100¶200¶300                           ! {}                ! 0 !
          string,note,long¶a,a,100¶b,b,200¶c,,300    ! {}                ! 0 !
          long,name¶1,a¶2,b¶3,                       ! {}                ! 0 !
          name,long¶C-1,10¶C-2,20¶C-3,30¶C-4,60      ! {}                ! 0 !
          date,long¶2024-01-01,1¶,2¶,3¶2024-01-04,6  ! {}                ! 0 !
          name¶C-1¶C-2¶(2 rows)                      ! {}                ! 4 ! count of the rows
          name,note¶----,----¶C-1,a                  ! {}                ! 2 ! underlines
          name,note¶C-1,a¶x/note,x/name¶b,C-2        ! {}                ! 3 ! repeats the header
          name,note¶C-1,a¶X/Name,X/Note              ! {}                ! 3 ! repeats the header
          name,note¶C-1,a¶\uFEFFC-2,b                ! {}                ! 3 ! byte order mark
          ~name,note¶C-1,a\032b¶C-2,b\032~           ! {}                ! 3 ! Ctrl-Z
          id,bigdec¶1,950¶2,12.500¶3,250.000         ! {}                ! 3 ! thousands separator
          id;double¶1;12.500                         ! {}                ! 2 ! thousands separator
          id,bigdec¶1,12.500                         ! {'decimal': '.'}  ! 0 !
          id,bigdec¶1,12.500¶2,0.125                 ! {}                ! 0 !
          id,bigdec¶1,12.5¶2,1.125                   ! {}                ! 0 !
          id;bigdec¶1;12.5¶2;1.125                   ! {}                ! 3 ! thousands separator
          id→bigdec¶1→12.500¶2→0.125                 ! {}                ! 2 ! thousands separator
          id;bigdec¶1;12.5¶2;1.125                   ! {'decimal': '.'}  ! 0 !
          name¶4E+16¶4E+16                           ! {'null': ''}      ! 3 ! has dropped
          bytes¶00ff00ff¶0x48656C6C6F                ! {}                ! 2 ! hexadecimal
          bytes¶abcd¶\\x00                           ! {}                ! 2 ! hexadecimal
          bytes¶abcd¶AP8=                            ! {}                ! 0 !
          name¶Home¶'0012345                         ! {}                ! 3 ! apostrophe
          ref by x/name¶'P-1                         ! {}                ! 2 ! apostrophe
          name¶'0012345                              ! {'null': ''}      ! 0 !
          name¶'tis¶O'Brien                          ! {}                ! 0 !
          name¶'95¶007                               ! {}                ! 0 !
          name¶'0012345¶9912348                      ! {}                ! 2 ! apostrophe
          name¶P-9¶'P-1                              ! {}                ! 3 ! apostrophe
          string¶17¶'+49 30 1                        ! {}                ! 3 ! apostrophe
          string¶'2024'¶'-'                          ! {}                ! 0 !
          string¶'95                                 ! {}                ! 0 !
          """)
  void aFileWithTwoReadingsIsRefusedAndAnOrdinaryOneIsNot(
      String lines, String mapping, int line, @Nullable String cause) throws IOException {
    String[] parts = lines.replace('→', '\t').split("¶", 2);
    String text = "x/" + parts[0].replaceAll("[,;|\t]", "$0x/") + "¶" + parts[1];
    for (String end : List.of("\n", "\r\n", "\r")) {
      List<String> faults =
          read(mapping, text.replace("¶", end)).stream().filter(s -> !s.startsWith("[")).toList();
      if (cause == null) {
        assertThat(faults).isEmpty();
      } else {
        assertThat(faults).singleElement().asString().contains("line " + line + ": ", cause);
      }
    }
  }

  @Test
  void varvesOwnApostrophesAreRefusedInAnyColumn() throws IOException {
    assertThat(read("{}", "\uFEFF\"x/string\"\r\n17\r\n\"'+44 20\"\r\n").getLast())
        .contains("line 3", "apostrophe");
  }

  @Test
  void aQuoteIsFoundFarIntoAFile() throws IOException {
    String sound = "x/string\tx/note\r\n" + "\"a\"\"\r\n\"\tb\r\n\t\"c, d\"\r\n".repeat(9_000);
    assertThat(read("{}", sound)).hasSize(18_000).allMatch(line -> line.startsWith("["));
    assertThat(read("{}", sound + "e\t\"f\"").getLast()).contains("line 27002", "part of the text");
  }

  @Test
  void aFileIsOpenOnlyDuringItsTurns() throws IOException {
    List<DataFile> files = Collections.nCopies(50, new DataFile("a.csv"));
    Path settings = Files.writeString(dir.resolve("m.json"), HISTORY.replace('\'', '"'));
    List<Mapping> mappings = Mapping.of(new DataFile(settings.toString()), files);
    List<WeakReference<InputStream>> streams = new ArrayList<>();
    Merge merge = new Merge(new HashMap<>());
    for (int i = 0; i < files.size(); i++) {
      String row = "%1$d,%1$d-01-01T00:00Z,1\n".formatted(2000 - i);
      Supplier<InputStream> open =
          () -> {
            InputStream bytes = new ByteArrayInputStream(("tx,at,x/id\n" + row).getBytes(UTF_8));
            streams.add(new WeakReference<>(bytes));
            return bytes;
          };
      merge.add("a.csv", open, mappings.get(i), CsvTest::named);
    }
    for (int year = 1951; year < 1975; year++) {
      assertThat(describe(merge.next())).contains(year + "-01-01");
    }
    System.gc();
    assertThat(streams).filteredOn(stream -> stream.get() != null).hasSizeLessThan(4);
    assertThat(merge.hasNext()).isTrue();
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
        byte[] text = texts[i];
        merge.add(
            files.get(i).name(),
            () -> new ByteArrayInputStream(text),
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
    return switch (name) {
      case "x/id" -> new Column.Named(name, -1, ValueType.LONG, Uniqueness.IDENTITY, false);
      case "x/name" -> new Column.Named(name, -2, ValueType.STRING, Uniqueness.IDENTITY, false);
      case "x/note" -> new Column.Named(name, -3, ValueType.STRING, Uniqueness.NONE, false);
      default ->
          new Column.Named(
              name,
              0,
              ValueType.valueOf(name.substring(2).toUpperCase(Locale.ROOT)),
              Uniqueness.NONE,
              false);
    };
  }
}

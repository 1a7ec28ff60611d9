package dev.varve.bench.wide;

import dev.varve.server.format.Format;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * A book of small claims that all name one carrier, one giant claim, and one that is often revised.
 * The values that are checked are {@link Marks}.
 *
 * @param claims how many small claims there are, and how many notes the giant has
 */
record Book(int claims) {
  static final int NOTES = 3;
  static final List<String> GIANT = List.of("claim/number", "giant");
  static final List<String> REVISED = List.of("claim/number", "revised");
  static final List<String> CARRIER = List.of("claim/number", "carrier");

  /** The schema and the carrier come first. */
  static final int FIRST_CLAIM_T = 3;

  static final int GIANT_NOTES_AT_ONCE = 200;
  private static final String SCHEMA =
      """
      [{"db/ident": "claim/number", "db/valueType": "string", "db/cardinality": "one", "db/unique": "identity"},
       {"db/ident": "claim/key", "db/valueType": "uuid", "db/cardinality": "one", "db/unique": "value"},
       {"db/ident": "claim/tag", "db/valueType": "string", "db/cardinality": "one", "db/index": true},
       {"db/ident": "claim/state", "db/valueType": "string", "db/cardinality": "one"},
       {"db/ident": "claim/version", "db/valueType": "long", "db/cardinality": "one"},
       {"db/ident": "claim/carrier", "db/valueType": "ref", "db/cardinality": "one"},
       {"db/ident": "claim/notes", "db/valueType": "ref", "db/cardinality": "many", "db/isComponent": true},
       {"db/ident": "note/text", "db/valueType": "string", "db/cardinality": "one"},
       {"db/ident": "note/amount", "db/valueType": "bigdec", "db/cardinality": "one"}]
      [{"claim/number": "carrier"}]
      """;

  int revisions() {
    return claims / 25;
  }

  static List<String> claim(int i) {
    return List.of("claim/key", key(i));
  }

  /** Returns the marks of a small claim: its tag and its notes. */
  static Marks marksOf(int i) {
    return Marks.of(i, i + 1L).plus(Marks.of((long) NOTES * i, NOTES * (i + 1L)));
  }

  static List<Object> notes(int from, int to) {
    return IntStream.range(from, to)
        .<Object>mapToObj(n ->
            Map.of(
                "note/text",
                Marks.text(n),
                "note/amount",
                BigDecimal.valueOf(n * 7919L % 100_000, 2)))
        .toList();
  }

  /** Writes the file to import, and returns its number of transactions. */
  long write(Path file) throws IOException {
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
      out.write(SCHEMA.getBytes(StandardCharsets.UTF_8));
      List<Map<String, ?>> later = new ArrayList<>();
      for (int i = 0; i < claims; i++) {
        Format.JSON.write(
            List.of(
                Map.of(
                    "claim/number", "C-" + i,
                    "claim/key", key(i),
                    "claim/tag", Marks.text(i),
                    "claim/carrier", CARRIER,
                    "claim/notes", notes(NOTES * i, NOTES * (i + 1)))),
            out);
      }
      for (int i = 0; i < claims; i += GIANT_NOTES_AT_ONCE) {
        later.add(
            Map.of(
                "claim/number",
                "giant",
                "claim/notes",
                notes(i, Math.min(claims, i + GIANT_NOTES_AT_ONCE))));
      }
      for (int i = 0; i < revisions(); i++) {
        later.add(Map.of("claim/number", "revised", "claim/state", Marks.text(i)));
      }
      later.forEach(change -> Format.JSON.write(List.of(change), out));
      return FIRST_CLAIM_T - 1L + claims + later.size();
    }
  }

  private static String key(int i) {
    return UUID.nameUUIDFromBytes(Integer.toString(i).getBytes(StandardCharsets.UTF_8)).toString();
  }
}

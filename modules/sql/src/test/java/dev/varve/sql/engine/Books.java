package dev.varve.sql.engine;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.query.value.Zone;
import dev.varve.sql.engine.Engine.Column;
import dev.varve.sql.engine.Engine.Context;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Claims with awkward values, and ways to ask about them. */
final class Books {
  static final Zone ZONE = Zone.UTC.named("America/New_York");

  private Books() {}

  static String attribute(String name, String type, String more) {
    return "{:db/ident :%s :db/valueType :db.type/%s :db/cardinality :db.cardinality/%s %s}"
        .formatted(name, type, more.contains("many") ? "many" : "one", more.replace("many", ""));
  }

  /** There are enough claims that a join goes over from look-ups to a hash table. */
  static void fill(Connection varve) {
    varve.transact(
        List.of(
                attribute("claim/number", "string", ":db/unique :db.unique/identity"),
                attribute("claim/region", "string", ":db/index true"),
                attribute("claim/status", "keyword", ""),
                attribute("claim/note", "string", ""),
                attribute("claim/loss", "date", ":db/index true"),
                attribute("claim/reported", "instant", ""),
                attribute("claim/reserve", "bigdec", ""),
                attribute("claim/size", "long", ":db/index true"),
                attribute("claim/score", "double", ""),
                attribute("claim/share", "float", ""),
                attribute("claim/sued", "boolean", ""),
                attribute("claim/parent", "ref", ""),
                attribute("claim/payments", "ref", "many :db/isComponent true"),
                attribute("payment/amount", "bigdec", ""),
                attribute("payment/kind", "string", ""))
            .toString());
    Random random = new Random(1);
    List<Map<String, Object>> claims = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      Map<String, Object> claim = new HashMap<>();
      claim.put("claim/region", one(random, "north", "south", "East", "west "));
      claim.put("claim/status", one(random, "open", "closed", "state/void"));
      claim.put(
          "claim/note",
          one(random, "", "Zoë", "😀 hail", "\uFB01re", "50%_off", "a'b\\c", "Straße", " x "));
      claim.put("claim/loss", LocalDate.of(2023, 12, 25).plusDays(random.nextInt(400)));
      claim.put(
          "claim/reported",
          Instant.parse(
                  one(
                      random,
                      "2024-03-10T05:30:00Z",
                      "2024-11-03T04:30:00.000001Z",
                      "2024-01-31T23:59:59.5Z"))
              .plusSeconds(1800L * random.nextInt(6)));
      claim.put(
          "claim/reserve",
          one(
              random,
              "0",
              "1.0",
              "1.00",
              "-2.5",
              "47132.05",
              "0.0000000000015",
              "12345678901234567890.125",
              "1E+3"));
      claim.put("claim/size", random.nextInt(12) - 3L);
      claim.put("claim/score", one(random, 0.5, -2.5, 3.0, 0.125, 1024.0));
      claim.put("claim/share", one(random, 0.25f, 1.5f, -8f));
      claim.put("claim/sued", random.nextBoolean());
      claim.put("claim/parent", "c" + random.nextInt(20));
      claim.put(
          "claim/payments",
          IntStream.range(0, random.nextInt(4))
              .mapToObj(_ ->
                  Map.of(
                      "payment/amount",
                      random.nextInt(900) + "." + random.nextInt(100),
                      "payment/kind",
                      one(random, "legal", "medical", "Legal")))
              .toList());
      claim.keySet().stream()
          .sorted()
          .filter(_ -> random.nextInt(6) == 0)
          .toList()
          .forEach(claim::remove);
      claim.put("db/id", "c" + i);
      claim.put("claim/number", "C-" + i);
      claims.add(new TreeMap<>(claim));
    }
    varve.transact(claims);
  }

  @SafeVarargs
  private static <T> T one(Random random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  static Context context(Database db) {
    return new Context(db, "abe", ZONE, Instant.now(), Duration.ofMinutes(1), name -> name);
  }

  /** Returns each row as its cells with bars between. */
  static List<String> ask(Database db, String sql, Object... arguments) {
    return rows(Engine.SHARED.prepare(context(db), sql, List.of()), context(db), arguments);
  }

  static List<String> rows(Engine.Prepared prepared, Context context, Object... arguments) {
    List<Column> columns = prepared.columns();
    List<String> rows = new ArrayList<>();
    try (Engine.Rows answer = prepared.run(context, Arrays.asList(arguments))) {
      for (Object[] row; (row = answer.next()) != null; ) {
        StringJoiner cells = new StringJoiner("|");
        for (int i = 0; i < row.length; i++) {
          cells.add(row[i] == null ? "NULL" : Texts.format(columns.get(i).type(), row[i], ZONE));
        }
        rows.add(cells.toString());
      }
    }
    return rows;
  }
}

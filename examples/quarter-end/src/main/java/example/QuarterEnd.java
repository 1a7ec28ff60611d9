package example;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.node.Embedded;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;

/** Makes a history around the end of a quarter, and reads it back as records. */
public final class QuarterEnd {
  private static final String SCHEMA =
      """
      [{:db/ident :claim/number :db/valueType :db.type/string :db/cardinality :db.cardinality/one
        :db/unique :db.unique/identity}
       {:db/ident :claim/reserve :db/valueType :db.type/bigdec :db/cardinality :db.cardinality/one}
       {:db/ident :claim/notes :db/valueType :db.type/ref :db/cardinality :db.cardinality/many
        :db/isComponent true}
       {:db/ident :note/body :db/valueType :db.type/string :db/cardinality :db.cardinality/one}]
      """;

  record Note(String body) {}

  record Claim(String number, BigDecimal reserve, List<Note> notes) {}

  private QuarterEnd() {}

  public static void main(String[] args) {
    List<String> claim = List.of("claim/number", "C-1");
    AtomicReference<Instant> now = new AtomicReference<>(Instant.parse("2024-03-28T09:00:00Z"));
    try (Connection connection = Embedded.open(Path.of(args[0]), now::get)) {
      connection.transact(SCHEMA);
      connection.transact(
          List.of(
              Map.of(
                  "claim/number", "C-1",
                  "claim/reserve", new BigDecimal("4000.00"),
                  "claim/notes", List.of(Map.of("note/body", "Hail damage")))));

      now.set(Instant.parse("2024-04-02T09:00:00Z"));
      connection.transact(
          List.of(List.of("db/add", claim, "claim/reserve", new BigDecimal("18500.00"))));

      Database march = connection.db(Basis.NEWEST.asOf(Instant.parse("2024-03-31T23:59:59Z")));
      System.out.println("On 31 March: " + march.pull(Claim.class, claim));
      System.out.println("Now: " + connection.db().pull(Claim.class, claim));
    }
  }
}

package dev.varve.query.reference;

import dev.varve.model.Ids;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** A few claims whose longs, keywords and texts look like their entities, and like each other. */
public final class Claims {
  static final String ENTITY = "ref";

  /** An attribute, its type, and its values. NEW is the id of the entity {@code :stage/new}. */
  private record Field(String name, String type, List<String> values) {}

  private static final List<Field> FIELDS =
      """
      :claim/days     | long         | 2 | 3 | 4 | NEW | TX3
      :claim/tags     | long         | 2 | 3 | 4
      :claim/reserve  | bigdec       | 2.00M | 2.50M | 3.00M | NEW.00M
      :claim/status   | keyword      | :open | :stage/new | :stage/paid
      :claim/adjuster | ref          | :stage/new | :stage/paid | TX3
      :claim/stage    | ref          | :stage/new | :stage/paid
      :claim/paid     | bigdec       | 2.00M | 2.50M
      :claim/note     | string       | "3" | "new" | "open" | ":stage/new"
      :claim/urgent   | boolean      | true | false
      :claim/loss     | date         | "2024-03-01" | "2024-06-01"
      :claim/due      | instant      | "2024-03-01T00:00:00Z" | "2024-06-01T00:00:00Z"
      :claim/uuid     | uuid         | "00000000-0000-0000-0000-000000000001" | "f0000000-0000-0000-0000-000000000002"
      :claim/share    | ref long     | [:stage/new 2] | [:stage/paid 3] | [TX3 3]
      :claim/label    | keyword long | [:stage/new 2] | [:open 3] | [:claim/number 3]
      :claim/span     | long long    | [NEW 2] | [3 3]
      """
          .lines()
          .map(line -> List.of(line.split(" *\\| ", -1)))
          .map(cells -> new Field(cells.get(0), cells.get(1), cells.subList(2, cells.size())))
          .toList();

  /** The first fields are in every desk's schema. */
  private static final int KNOWN = 5;

  private static final int CLAIMS = 6;

  private Claims() {}

  public static String schema() {
    return FIELDS.stream()
        .skip(KNOWN)
        .map(field ->
            "{:db/ident %s :db/cardinality \"one\" :db/valueType %s}"
                .formatted(
                    field.name,
                    isTuple(field.type)
                        ? "\"tuple\" :db/tupleTypes [:" + field.type.replace(" ", " :") + "]"
                        : Inputs.quoted(field.type)))
        .collect(Collectors.joining(" ", "[{:db/ident :stage/new} {:db/ident :stage/paid}", "]"))
        .replaceAll("(?<=[\\[ ]):(ref|long|keyword)\\b", ":db.type/$1");
  }

  /** Returns a transaction for each claim. The first has every attribute, and some have parts. */
  public static List<String> transactions(Random random, long idOfNew) {
    List<String> transactions = new ArrayList<>();
    for (int number = 1; number <= CLAIMS; number++) {
      StringBuilder claim = new StringBuilder("[{:claim/number " + number);
      for (Field field : FIELDS) {
        if (number == 1 || random.nextInt(5) > 0) {
          String value = field.values.get(random.nextInt(number == 1 ? 2 : field.values.size()));
          claim.append(" ").append(field.name).append(" ").append(value);
        }
      }
      claim.append(
          number % 3 == 1 ? "}]" : " :claim/parts [[:claim/number " + (number - 1) + "]]}]");
      transactions.add(
          claim.toString().replace("NEW", "" + idOfNew).replace("TX3", "" + Ids.transaction(3)));
    }
    return transactions;
  }

  static List<String> attributes(String type) {
    return FIELDS.stream().filter(field -> field.type.equals(type)).map(Field::name).toList();
  }

  /** Returns the type of each attribute, so the commoner ones come several times. */
  static List<String> types() {
    return FIELDS.stream().map(Field::type).toList();
  }

  static boolean isTuple(String type) {
    return type.contains(" ");
  }

  static List<String> slots(String type) {
    return List.of(type.split(" ", -1));
  }
}

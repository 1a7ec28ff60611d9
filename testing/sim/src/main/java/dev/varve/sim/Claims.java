package dev.varve.sim;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The schema, and requests that contend for a few claims. */
final class Claims {
  static final int CLAIMS = 12;
  static final int PARTIES = 4;
  static final List<String> STATUSES = List.of("open", "paid", "closed");

  static final List<Object> SCHEMA =
      List.of(
          attribute("claim/number", "string", "db/unique", "identity"),
          attribute("claim/reserve", "long", "db/cardinality", "one"),
          attribute("claim/status", "keyword", "db/index", true),
          attribute("claim/party", "ref", "db/cardinality", "one"),
          with(attribute("claim/notes", "ref", "db/isComponent", true), "db/cardinality", "many"),
          attribute("note/id", "long", "db/unique", "value"),
          attribute("note/body", "string", "db/cardinality", "one"),
          attribute("party/id", "long", "db/unique", "identity"),
          attribute("party/name", "string", "db/cardinality", "one"));

  private Claims() {}

  static List<Object> claim(int number) {
    return List.of("claim/number", "C-" + number);
  }

  /** Creates the claim if need be, so it never conflicts. */
  static List<Object> setReserve(int number, long reserve) {
    return List.of(map("claim/number", "C-" + number, "claim/reserve", reserve, "db/id", "claim"));
  }

  static List<Object> swap(int number, long from, long to) {
    return List.of(List.of("db/cas", claim(number), "claim/reserve", from, to));
  }

  /** Creates the claims if need be, and gives them all one party and status. */
  static List<Object> file(IntStream numbers, long party, String status) {
    List<Object> data = new ArrayList<>(List.of(map("db/id", "party", "party/id", party)));
    numbers.forEach(number ->
        data.add(
            map(
                "db/id",
                "claim" + number,
                "claim/number",
                "C-" + number,
                "claim/party",
                "party",
                "claim/status",
                status,
                "claim/reserve",
                (long) number)));
    return data;
  }

  /** Returns a request that never conflicts, given a serial number that no other has. */
  static List<Object> change(RandomGenerator random, int number, long serial) {
    Map<String, Object> claim = map("db/id", "claim", "claim/number", "C-" + number);
    Map<String, Object> party =
        map("db/id", "party", "party/id", random.nextLong(PARTIES), "party/name", "Name " + serial);
    String body = "Note " + serial + ". ";
    Map<String, Object> note =
        map(
            "db/id",
            "note",
            "note/id",
            serial,
            "note/body",
            body.repeat(Chance.among(random, 1, 1, 30)));
    return switch (random.nextInt(12)) {
      case 0, 1, 2 -> setReserve(number, serial);
      case 3, 4, 5 -> List.of(with(claim, "claim/status", Chance.among(random, STATUSES)));
      case 6, 7 -> List.of(with(claim, "claim/party", "party"), party);
      case 8 ->
          List.of(
              List.of(
                  serial % 2 == 0 ? "db/add" : "db/retract",
                  serial % 3 == 0 ? ":claim/reserve" : ":claim/status",
                  "db/index",
                  true));
      default -> List.of(with(claim, "claim/notes", List.of(note)));
    };
  }

  private static Map<String, Object> attribute(String name, String type, String key, Object value) {
    return with(
        map("db/id", name, "db/ident", name, "db/valueType", type, "db/cardinality", "one"),
        key,
        value);
  }

  private static Map<String, Object> with(Map<String, Object> map, String key, Object value) {
    map.put(key, value);
    return map;
  }

  /** Keeps its order, so that the bytes of a request are the same in every run. */
  private static Map<String, Object> map(Object... keysAndValues) {
    Map<String, Object> map = new LinkedHashMap<>();
    for (int i = 0; i < keysAndValues.length; i += 2) {
      map.put((String) keysAndValues[i], keysAndValues[i + 1]);
    }
    return map;
  }
}

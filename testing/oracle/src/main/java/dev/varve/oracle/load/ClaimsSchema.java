package dev.varve.oracle.load;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The attributes of the standard load, and the pattern that reads a whole claim. */
public final class ClaimsSchema {
  public static final String NUMBER = "claim/number";

  /** Counts a claim's transactions. Each one swaps it, so an answer says which story it shows. */
  public static final String VERSION = "claim/version";

  public static final String STATUS = "claim/status";
  public static final String ADJUSTER = "claim/adjuster";
  public static final String PARTIES = "claim/parties";
  public static final String OPEN = "status/open";
  public static final String CLOSED = "status/closed";

  /** What a field holds. */
  enum Sort {
    AMOUNT("bigdec"),
    DATE("instant"),
    CODE("keyword"),
    COUNT("long"),
    FLAG("boolean"),
    TEXT("string"),
    PARTY("ref"),
    ADJUSTER("ref");

    private final String type;

    Sort(String type) {
      this.type = type;
    }
  }

  /** A single-valued attribute, with the values that it may take if it is a code. */
  record Field(String name, Sort sort, List<String> codes) {}

  /**
   * A kind of component.
   *
   * @param link the claim's attribute that holds it
   * @param key its unique attribute
   * @param percent its share of all components, which sets the shares of text and of UUIDs
   * @param fields of which a component has the first one or more
   */
  record Part(String link, String key, boolean uuidKey, int percent, List<Field> fields) {}

  /** Set when a claim opens. */
  static final List<Field> FIXED =
      fields("claim", "description:TEXT line:CODE policy:COUNT lossAt:DATE");

  /** Set when a claim opens, and revised throughout its life. */
  static final List<Field> REVISED =
      fields("claim", "incurred:AMOUNT paid:AMOUNT outstanding:AMOUNT touchedAt:DATE dueAt:DATE");

  static final List<Part> PARTS =
      List.of(
          part(
              "exposure",
              false,
              15,
              "estimate:AMOUNT coverage:CODE claimant:PARTY openedAt:DATE limit:AMOUNT"
                  + " deductible:AMOUNT jurisdiction:CODE"),
          part(
              "reserve",
              false,
              27,
              "amount:AMOUNT costType:CODE category:CODE setAt:DATE setBy:ADJUSTER currency:CODE"
                  + " authority:COUNT"),
          part(
              "payment",
              true,
              30,
              "amount:AMOUNT payee:PARTY method:CODE issuedAt:DATE status:CODE currency:CODE"
                  + " cheque:COUNT"),
          part(
              "note",
              false,
              28,
              "body:TEXT author:ADJUSTER writtenAt:DATE topic:CODE confidential:FLAG audience:CODE"
                  + " followUpAt:DATE"));

  /** Pulls a claim with all its components, and the name of everyone that they refer to. */
  public static final List<Object> WHOLE_CLAIM = wholeClaim();

  private static final Set<Object> REFS =
      definitions().stream()
          .map(definition -> (Map<?, ?>) definition)
          .filter(definition -> "ref".equals(definition.get("db/valueType")))
          .<Object>map(definition -> Objects.requireNonNull(definition.get("db/ident")))
          .collect(Collectors.toUnmodifiableSet());

  private ClaimsSchema() {}

  public static List<String> attributes() {
    return definitions().stream()
        .map(definition -> String.valueOf(((Map<?, ?>) definition).get("db/ident")))
        .toList();
  }

  public static boolean isRef(String attribute) {
    return REFS.contains(attribute);
  }

  /** Returns the attribute that tells a claim's components apart, or null if this holds none. */
  public static @Nullable String keyUnder(String link) {
    for (Part part : PARTS) {
      if (part.link().equals(link)) {
        return part.key();
      }
    }
    return null;
  }

  static List<Object> definitions() {
    List<Object> data = new ArrayList<>();
    for (String kind : List.of("party", "adjuster")) {
      data.add(attribute(kind + "/key", "string", "db/unique", "identity"));
      data.add(attribute(kind + "/name", "string", "db/index", true));
    }
    data.add(attribute(NUMBER, "string", "db/unique", "identity"));
    data.add(attribute(VERSION, "long"));
    data.add(attribute(STATUS, "keyword", "db/index", true));
    data.add(attribute(ADJUSTER, "ref"));
    data.add(attribute(PARTIES, "ref", "db/cardinality", "many"));
    List<Field> plain = new ArrayList<>(FIXED);
    plain.addAll(REVISED);
    for (Part part : PARTS) {
      data.add(attribute(part.link(), "ref", "db/cardinality", "many", "db/isComponent", true));
      data.add(attribute(part.key(), part.uuidKey() ? "uuid" : "string", "db/unique", "identity"));
      plain.addAll(part.fields());
    }
    plain.forEach(field -> data.add(attribute(field.name(), field.sort().type)));
    return data;
  }

  /**
   * Returns all that an insurer could declare of these attributes. A ref to a person needs the name
   * and not the key, which its lookup ref would show without a read.
   */
  static List<Object> constraints() {
    List<Field> claim = Stream.concat(FIXED.stream(), REVISED.stream()).toList();
    List<String> required = new ArrayList<>(List.of(VERSION, STATUS, ADJUSTER, PARTIES));
    claim.forEach(field -> required.add(field.name()));
    List<Object> data = new ArrayList<>();
    data.add(declare(NUMBER, "requires", required));
    data.add(declare(VERSION, "min", 1L));
    data.add(declare(STATUS, "oneOf", List.of(OPEN, CLOSED)));
    data.add(declare(ADJUSTER, "targetHas", "adjuster/name"));
    data.add(declare(PARTIES, "targetHas", "party/name"));
    data.add(declare("adjuster/key", "requires", "adjuster/name"));
    data.add(declare("party/key", "requires", "party/name"));
    claim.forEach(field -> data.addAll(constraints(field)));
    for (Part part : PARTS) {
      data.add(declare(part.link(), "targetHas", part.key()));
      data.add(declare(part.key(), "requires", part.fields().getFirst().name()));
      part.fields().forEach(field -> data.addAll(constraints(field)));
    }
    return data;
  }

  private static List<Object> constraints(Field field) {
    String name = field.name();
    return switch (field.sort()) {
      case AMOUNT -> between(name, BigDecimal.ZERO, new BigDecimal("1000000000"));
      case DATE ->
          between(
              name, Instant.parse("1990-01-01T00:00:00Z"), Instant.parse("9000-01-01T00:00:00Z"));
      case COUNT -> List.of(declare(name, "min", 0L));
      case CODE -> List.of(declare(name, "oneOf", field.codes()));
      case PARTY -> List.of(declare(name, "targetHas", "party/name"));
      case ADJUSTER -> List.of(declare(name, "targetHas", "adjuster/name"));
      case FLAG, TEXT -> List.of();
    };
  }

  private static List<Object> between(String attribute, Object least, Object greatest) {
    return List.of(declare(attribute, "min", least), declare(attribute, "max", greatest));
  }

  private static Object declare(String attribute, String rule, Object value) {
    return Map.of("db/id", ":" + attribute, "db.attr/" + rule, value);
  }

  private static Map<Object, Object> attribute(String name, String type, Object... more) {
    Map<Object, Object> attribute = new LinkedHashMap<>();
    attribute.put("db/ident", name);
    attribute.put("db/valueType", type);
    attribute.put("db/cardinality", "one");
    for (int i = 0; i < more.length; i += 2) {
      attribute.put(more[i], more[i + 1]);
    }
    return attribute;
  }

  private static List<Object> wholeClaim() {
    List<Object> pattern = new ArrayList<>();
    pattern.addAll(List.of("*", named(ADJUSTER, "adjuster"), named(PARTIES, "party")));
    for (Part part : PARTS) {
      List<Object> inner = new ArrayList<>(List.of("*"));
      for (Field field : part.fields()) {
        if (field.sort() == Sort.PARTY || field.sort() == Sort.ADJUSTER) {
          inner.add(named(field.name(), field.sort() == Sort.PARTY ? "party" : "adjuster"));
        }
      }
      pattern.add(Map.of(part.link(), List.copyOf(inner)));
    }
    return List.copyOf(pattern);
  }

  private static Object named(String ref, String kind) {
    return Map.of(ref, List.of(kind + "/name"));
  }

  private static Part part(String kind, boolean uuidKey, int percent, String fields) {
    return new Part("claim/" + kind + "s", kind + "/key", uuidKey, percent, fields(kind, fields));
  }

  private static List<Field> fields(String kind, String namesAndSorts) {
    return Stream.of(namesAndSorts.split(" ", -1))
        .map(field -> field.split(":", 2))
        .map(field -> new Field(kind + "/" + field[0], Sort.valueOf(field[1]), codes(field[0])))
        .toList();
  }

  private static List<String> codes(String field) {
    return IntStream.range(0, 12).mapToObj(i -> field + "/" + Words.word(1000 + i)).toList();
  }
}

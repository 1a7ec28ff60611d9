package dev.varve.datomic;

import dev.varve.model.Attribute;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import dev.varve.model.text.Edn;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Makes schemas and changes to them, legal or not. */
final class SchemaGenerator {
  static final List<ValueType> SCALARS =
      Stream.of(ValueType.values())
          .filter(
              type -> type != ValueType.REF && type != ValueType.TUPLE && type != ValueType.BYTES)
          .filter(type -> type != ValueType.DATE) // Datomic has none.
          .toList();
  static final List<Keyword> KINDS =
      Stream.of("kind/a", "kind/b", "kind/c").map(Keyword::of).toList();

  /** Components keep these names whatever their flag, so that they always form trees. */
  static final String PART = "part";

  private static final String CORE =
      """
      [{:db/id "serial" :db/ident :item/serial :db/valueType :db.type/long :db/cardinality :db.cardinality/one :db/index true}
       {:db/id "note" :db/ident :audit/note :db/valueType :db.type/string :db/cardinality :db.cardinality/one}
       {:db/id "a" :db/ident :kind/a} {:db/id "b" :db/ident :kind/b} {:db/id "c" :db/ident :kind/c}]\
      """;

  private final Dice dice;
  private int names;

  SchemaGenerator(Dice dice) {
    this.dice = dice;
  }

  List<Object> first() {
    List<Object> data = new ArrayList<>((List<?>) Edn.parse(CORE));
    data.add(attribute("key", ValueType.STRING, false, ":db/unique :db.unique/identity"));
    data.add(
        attribute(
            "code",
            ValueType.LONG,
            false,
            ":db/unique :db.unique/" + dice.oneOf("value", "identity")));
    data.add(attribute("text", ValueType.STRING, false, ""));
    data.add(attribute("count", ValueType.LONG, false, ":db/index true"));
    for (boolean many : new boolean[] {false, true}) {
      data.add(attribute("link", ValueType.REF, many, ""));
      data.add(attribute(PART, ValueType.REF, many, ":db/isComponent true"));
    }
    for (int i = 4 + dice.below(6); i > 0; i--) {
      data.add(anyAttribute());
    }
    return data;
  }

  Object composite(Schema schema) {
    List<Keyword> sources =
        dice.shuffled(TxGenerator.ordinary(schema)).stream()
            .filter(one ->
                !one.many()
                    && one.type() != ValueType.TUPLE
                    && one.type() != ValueType.FLOAT
                    && !TxGenerator.isPart(one))
            .limit(2L + dice.below(2))
            .map(Attribute::ident)
            .toList();
    return attribute(
        "composite",
        ValueType.TUPLE,
        false,
        ":db/tupleAttrs "
            + Edn.print(sources)
            + dice.oneOf(
                "",
                "",
                " :db/index true",
                " :db/unique :db.unique/identity",
                " :db/unique :db.unique/value"));
  }

  /** Returns a change and what kind it is. */
  Map.Entry<String, Object> change(Schema schema) {
    Attribute old = dice.pick(TxGenerator.ordinary(schema));
    Attribute part = dice.pick(TxGenerator.ordinary(schema), TxGenerator::isPart);
    return switch (dice.below(11)) {
      case 0 -> Map.entry("new attribute", anyAttribute());
      case 1 -> Map.entry("new composite", composite(schema));
      case 2, 3 ->
          Map.entry(
              "rename",
              Edn.parse("[:db/add %s :db/ident %sr]".formatted(old.ident(), old.ident())));
      case 4, 5 ->
          Map.entry(
              "cardinality",
              Edn.parse(
                  "[:db/add %s :db/cardinality :db.cardinality/%s]"
                      .formatted(old.ident(), old.many() ? "one" : "many")));
      case 6 ->
          Map.entry(
              "index",
              Edn.parse("[:db/add %s :db/index %s]".formatted(old.ident(), !old.indexed())));
      case 7, 8 ->
          Map.entry(
              "uniqueness",
              Edn.parse(
                  old.isUnique()
                      ? "[:db/retract %s :db/unique :db.unique/%s]"
                          .formatted(old.ident(), old.uniqueness().name().toLowerCase(Locale.ROOT))
                      : "[:db/add %s :db/unique :db.unique/%s]"
                          .formatted(
                              old.ident(),
                              TxGenerator.isPart(old)
                                  ? "value"
                                  : dice.oneOf("value", "identity"))));
      case 9 ->
          Map.entry(
              "component flag",
              Edn.parse(
                  "[:db/add %s :db/isComponent %s]".formatted(part.ident(), !part.component())));
      default ->
          Map.entry(
              "type",
              Edn.parse(
                  "[:db/add %s :db/valueType %s]"
                      .formatted(old.ident(), dice.pick(SCALARS).ident())));
    };
  }

  private Object anyAttribute() {
    String flags =
        dice.percent(40)
            ? " :db/index true"
            : dice.percent(8) ? " :db/unique :db.unique/" + dice.oneOf("value", "identity") : "";
    boolean many = !flags.contains("unique") && dice.percent(30);
    return switch (dice.below(10)) {
      case 0 -> attribute("row", ValueType.TUPLE, false, ":db/tupleType " + slot() + flags);
      case 1 ->
          attribute(
              "pair",
              ValueType.TUPLE,
              many,
              ":db/tupleTypes [%s %s]%s"
                  .formatted(slot(), dice.percent(30) ? ValueType.REF.ident() : slot(), flags));
      case 2 -> attribute("link", ValueType.REF, many, flags);
      default -> {
        ValueType type = dice.pick(SCALARS);
        yield attribute(type.label(), type, many, flags);
      }
    };
  }

  private Keyword slot() {
    return dice.pick(SCALARS, type -> type != ValueType.FLOAT).ident();
  }

  private Object attribute(String stem, ValueType type, boolean many, String more) {
    String name = stem + names++;
    return Edn.parse(
        "{:db/id \"%s\" :db/ident :item/%s :db/valueType %s :db/cardinality :db.cardinality/%s %s}"
            .formatted(name, name, type.ident(), many ? "many" : "one", more));
  }
}

package dev.varve.datomic;

import dev.varve.model.Attribute;
import dev.varve.model.Keyword;
import dev.varve.model.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** Makes pull patterns from the whole grammar. */
final class PullGenerator {
  private final Dice dice;
  private final View view;
  private final Set<String> features;

  PullGenerator(Dice dice, View view, Set<String> features) {
    this.dice = dice;
    this.view = view;
    this.features = features;
  }

  static Keyword reverse(Attribute attribute) {
    return Keyword.of(attribute.ident().namespace() + "/_" + attribute.ident().name());
  }

  String pattern() {
    return pattern(0);
  }

  private String pattern(int depth) {
    List<String> specs = new ArrayList<>();
    if (dice.percent(25)) {
      specs.add(note("wildcard", "*"));
    }
    if (dice.percent(30)) {
      specs.add(note("db/id", ":db/id"));
    }
    int recursions = 0;
    for (Attribute attribute : dice.shuffled(view.attributes()).subList(0, 1 + dice.below(5))) {
      boolean backwards = attribute.isRef() && dice.percent(35);
      String name =
          backwards ? note("reverse", reverse(attribute).toString()) : attribute.ident().toString();
      if (attribute.isRef()
          && recursions < 2
          && depth < 2
          && (backwards || !specs.contains("*"))
          && dice.percent(25)) {
        recursions++;
        specs.add(
            "{%s %s}"
                .formatted(
                    name,
                    recursions == 1
                            && dice.percent(40)
                            && (TxGenerator.isPart(attribute) || !(attribute.many() || backwards))
                        ? note("unbounded recursion", "...")
                        : note("bounded recursion", "" + (1 + dice.below(3)))));
      } else if (attribute.isRef() && depth < 2 && dice.percent(60)) {
        specs.add(
            note(
                "nested",
                "{%s %s}".formatted(options(name, attribute, backwards), pattern(depth + 1))));
      } else {
        specs.add(options(name, attribute, backwards));
      }
    }
    return "[" + String.join(" ", dice.shuffled(specs)) + "]";
  }

  /** A limit on refs is never reached, since which entities come first depends on their ids. */
  private String options(String name, Attribute attribute, boolean backwards) {
    String limit =
        dice.percent(20)
            ? "nil"
            : attribute.isRef() || View.holdsRefs(attribute) ? "500" : "" + (1 + dice.below(3));
    boolean several = backwards ? !attribute.component() : attribute.many();
    List<String> options = new ArrayList<>();
    if (dice.percent(6) && several) {
      return note("legacy limit", "(limit %s %s)".formatted(name, limit));
    }
    if (dice.percent(4) && !attribute.isRef() && attribute.type() != ValueType.BOOLEAN) {
      return note("legacy default", "(default %s \"none\")".formatted(name));
    }
    if (dice.percent(15)) {
      options.add(
          note(":as", ":as :alias/" + (backwards ? "back-" : "") + attribute.ident().name()));
    }
    if (dice.percent(15)) {
      options.add(note(":default", ":default " + dice.oneOf("0", "\"none\"", ":none", "false")));
    }
    if (several && dice.percent(40)) {
      options.add(note(":limit", ":limit " + limit));
    }
    if (!attribute.many() && dice.percent(20)) {
      String function =
          switch (attribute.type()) {
            case KEYWORD -> dice.oneOf("str", "name", "namespace", "symbol");
            case STRING, LONG, BOOLEAN, UUID, DOUBLE, BIGDEC, SYMBOL -> "str";
            default -> null;
          };
      if (function != null) {
        options.add(note(":xform", ":xform " + function));
      }
    }
    return options.isEmpty()
        ? name
        : dice.oneOf("[%s %s]", "(%s %s)")
            .formatted(name, String.join(" ", dice.shuffled(options)));
  }

  private String note(String feature, String text) {
    features.add("pull " + feature);
    return text;
  }
}

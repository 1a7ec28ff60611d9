package dev.varve.db.rights;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.ErrorCode;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.model.text.Edn;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses the changes after which rules would not do what they seem to say. */
public final class RuleChecks {
  private static final int MOST_RULES = 1000;

  private RuleChecks() {}

  /** Checks the rules that a caller wrote, and returns them as they are stored. */
  public static String toText(Db db, @Nullable Object given) {
    List<Rule> stored = Objects.requireNonNullElse(Rule.stored(db), List.of());
    if (given instanceof List<?> all && all.size() > Math.max(MOST_RULES, stored.size())) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "a policy has at most %d rules: join some with whereGroup".formatted(MOST_RULES));
    }
    List<Rule> rules = Rule.parseAll(db, given, rule -> checkNames(db, rule));
    String text = Edn.print(rules.stream().map(Rule::toData).toList());
    // Every call will need these rules. If reading them can fail, it must fail here.
    var unused =
        Rule.parseAll(
            db,
            Edn.parse(text),
            rule -> {
              if (!stored.contains(rule)) {
                checkReach(db.schema(), rule, rules);
              }
            });
    return text;
  }

  /**
   * Refuses to let an attribute cease to hold components while stored rules except any. Its parts
   * would have no owner, and so no exception above them.
   */
  public static void checkEndOfComponents(Db db, String text, Attribute ending) {
    List<Rule> rules = Rule.parseAll(db, Edn.parse(text));
    for (int i = 0; i < rules.size(); i++) {
      List<Attribute> excepted = rules.get(i).exceptedComponents(db.schema());
      if (!excepted.isEmpty()) {
        throw VarveException.invalid(
            ("%s must go on holding components while rule %d of the policy excepts those beneath"
                    + " %s, which could come to be shown: change the policy first")
                .formatted(ending.ident(), i + 1, excepted.getFirst().ident()));
      }
    }
  }

  /**
   * A narrow rule reaches a part only by a ref that the caller reads. Attributes of another
   * namespace than that of its condition or exception are taken to be meant for parts.
   */
  private static void checkReach(Schema schema, Rule rule, List<Rule> all) {
    List<Attribute> anchors = new ArrayList<>(rule.exceptedComponents(schema));
    List<Attribute> links = new ArrayList<>(Grants.componentsOf(schema));
    links.removeAll(anchors);
    if (rule.condition() != null) {
      anchors.add(rule.condition().path().getFirst());
    }
    Viewer member = Viewer.of("", rule.group());
    if (anchors.isEmpty()
        || links.isEmpty()
        || all.stream()
            .filter(other -> other.appliesTo(member))
            .anyMatch(other -> links.stream().anyMatch(link -> other.reads(link, schema)))) {
      return;
    }
    List<String> own = anchors.stream().map(anchor -> anchor.ident().namespace()).toList();
    for (String name : Stream.concat(rule.read().stream(), rule.write().stream()).toList()) {
      if (!own.contains(new Keyword(name).namespace())) {
        throw VarveException.invalid(
            ("it names %s, but would cover no component, since its group reads no ref to one:"
                    + " add the ref that leads there, such as %s")
                .formatted(name, links.getFirst().ident()));
      }
    }
  }

  /** A stored rule is not held to this, since it must outlast the entities that it names. */
  private static void checkNames(Db db, Rule rule) {
    for (String name : rule.except()) {
      if (!name.endsWith(Rule.ALL) && Grants.isPublic(Rule.attribute(db, name))) {
        throw VarveException.invalid("everybody sees " + name + ", so it cannot be left out");
      }
    }
    Rule.Condition condition = rule.condition();
    if (condition == null) {
      return;
    }
    Attribute last = condition.path().getLast();
    if (condition.value() instanceof List<?> slots) {
      List<ValueType> types = last.tupleTypes();
      for (int i = 0; i < slots.size(); i++) {
        requireTarget(db, types.get(types.size() == 1 ? 0 : i), slots.get(i));
      }
    } else {
      requireTarget(db, last.type(), condition.value());
    }
  }

  /** An id that is free today would open the rule to whichever entity took it. */
  private static void requireTarget(Db db, ValueType type, @Nullable Object value) {
    if (type == ValueType.REF && value instanceof Long e && !db.exists(e)) {
      throw VarveException.invalid("where names the entity " + e + ", which does not exist");
    }
  }
}

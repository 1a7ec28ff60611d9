package dev.varve.tx;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Coercion;
import dev.varve.model.ConstraintKind;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Some declared constraints, by the attributes whose facts can break them. Immutable. */
public final class Declared {
  public static final Declared NONE = new Declared(List.of());

  /**
   * One constraint on attribute {@code a}.
   *
   * @param operand a bound, a set of values, or the id of the attribute that is needed
   */
  public record Rule(ConstraintKind kind, int a, Object operand) {
    /** Reads the fact that declares it, or throws the invalid error that says why it cannot be. */
    public static Rule of(Schema schema, long e, ConstraintKind kind, Object v) {
      Attribute on = schema.attribute(e);
      if (on == null) {
        throw VarveException.invalid("only an attribute can have " + kind.ident);
      }
      if (kind == ConstraintKind.TARGET_HAS && !on.isRef()) {
        throw unfit(on, kind);
      }
      return new Rule(
          kind,
          on.id(),
          switch (kind) {
            case MIN, MAX -> bound(on, kind, (String) v);
            case ONE_OF -> allowed(schema, on, (String) v);
            case REQUIRES, TARGET_HAS -> attributeId(schema, (Keyword) v);
          });
    }

    /** Tells whether another of its kind asks for the same, as a bound of 1.5 does for 1.50. */
    public boolean asksAs(Rule other) {
      return operand instanceof BigDecimal bound
          ? Values.compare(bound, other.operand) == 0
          : operand.equals(other.operand);
    }

    /** Returns the attribute that it needs an entity to have, or {@link Scan#ANY}. */
    public int needed() {
      return kind.namesAttributes() ? (Integer) operand : Scan.ANY;
    }

    /** Tells whether a value keeps it, whatever other facts there are. */
    public boolean allows(Object v) {
      return switch (kind) {
        case MIN -> Values.compare(v, operand) >= 0;
        case MAX -> Values.compare(v, operand) <= 0;
        case ONE_OF -> ((Set<?>) operand).contains(v);
        case REQUIRES, TARGET_HAS -> false;
      };
    }
  }

  public final List<Rule> rules;
  private final IntObjectHashMap<List<Rule>> byAttribute = new IntObjectHashMap<>();
  private final BitSet related = new BitSet();

  public Declared(Collection<Rule> rules) {
    this.rules = List.copyOf(rules);
    for (Rule rule : rules) {
      for (int a : new TreeSet<>(List.of(rule.a(), rule.needed()))) {
        if (!byAttribute.containsKey(a)) {
          byAttribute.put(a, new ArrayList<>());
        }
        byAttribute.get(a).add(rule);
      }
      if (rule.kind().namesAttributes()) {
        related.set(rule.a());
        related.set(rule.needed());
      }
    }
  }

  public static boolean isEnabled(Schema schema) {
    return schema.entity(ConstraintKind.MIN.ident) != Ids.NONE;
  }

  /** Reads all those of a database in which they are enabled. */
  public static Declared in(Db db) {
    Schema schema = db.schema();
    List<Rule> rules = new ArrayList<>();
    for (ConstraintKind kind : ConstraintKind.values()) {
      db.scan(Scan.attribute((int) schema.entity(kind.ident)))
          .forEachRemaining(fact -> rules.add(Rule.of(schema, fact.e(), kind, fact.v())));
    }
    return new Declared(rules);
  }

  /** Tells whether an attribute needs another, or is needed. */
  public boolean relates(int a) {
    return related.get(a);
  }

  /** Returns those that are on an attribute, or need it. */
  public List<Rule> concerning(int a) {
    return byAttribute.getOrDefault(a, List.of());
  }

  private static Object bound(Attribute on, ConstraintKind kind, String text) {
    return switch (on.type()) {
      case LONG, BIGINT, BIGDEC, INSTANT, DATE -> Coercion.to(on.type(), text);
      case DOUBLE, FLOAT -> Coercion.to(on.type(), Coercion.to(ValueType.BIGDEC, text));
      default -> throw unfit(on, kind);
    };
  }

  private static Set<Object> allowed(Schema schema, Attribute on, String text) {
    if (on.type() == ValueType.TUPLE) {
      throw unfit(on, ConstraintKind.ONE_OF);
    }
    if (!text.startsWith("[") || !(Edn.parse(text) instanceof List<?> given)) {
      throw VarveException.invalid(ConstraintKind.ONE_OF.ident + " takes a list of values");
    }
    Set<Object> values = new TreeSet<>(Values::compare);
    for (Object one : given) {
      Object value = Coercion.to(on.isRef() ? ValueType.KEYWORD : on.type(), one);
      if (on.isRef() && schema.entity((Keyword) value) == Ids.NONE) {
        throw VarveException.invalid("no entity has the ident " + value);
      }
      values.add(on.isRef() ? schema.entity((Keyword) value) : value);
    }
    return values;
  }

  private static Integer attributeId(Schema schema, Keyword name) {
    Attribute needed = schema.attribute(name);
    if (needed == null || (needed.ident().isReserved() && needed.id() != BuiltIns.IDENT)) {
      throw VarveException.invalid(name + " is neither an attribute of yours nor db/ident");
    }
    return needed.id();
  }

  private static VarveException unfit(Attribute on, ConstraintKind kind) {
    return VarveException.invalid(
        "%s is of type %s, so it cannot have %s"
            .formatted(on.ident(), on.type().label(), kind.ident));
  }
}

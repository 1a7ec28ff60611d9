package dev.varve.db.rights;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.ConstraintKind;
import dev.varve.model.Schema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Which of a viewer's rules name each attribute of one schema. A set of rules has a bit for each,
 * by its place in their list. Immutable, and so is every set that it gives.
 */
final class Grants {
  private static final int MOST_SETS_OF_RULES = 64;

  /** A rule's condition, with the rule's bit. */
  record Conditional(int bit, Rule.Condition condition) {}

  /** A set of rules for each attribute. */
  static final class ByAttribute {
    private static final BitSet NONE = new BitSet();

    private final IntObjectHashMap<BitSet> rules = new IntObjectHashMap<>();

    BitSet of(int a) {
      return rules.getOrDefault(a, NONE);
    }

    private void add(Attribute attribute, int bit, boolean applies) {
      if (applies) {
        if (!rules.containsKey(attribute.id())) {
          rules.put(attribute.id(), new BitSet());
        }
        rules.get(attribute.id()).set(bit);
      }
    }
  }

  /** The rules that cover every entity, and a last one for what everybody sees. */
  final BitSet everywhere = new BitSet();

  /** The other rules, which have a condition or except a component's ref. */
  final BitSet narrow = new BitSet();

  final BitSet unconditional = new BitSet();
  final List<Conditional> conditionals = new ArrayList<>();
  final ByAttribute readers = new ByAttribute();
  final ByAttribute writers = new ByAttribute();
  final ByAttribute readersOfWithheld = new ByAttribute();

  /** The rules that stop at each attribute of components. */
  final ByAttribute excepting = new ByAttribute();

  final List<Attribute> components;

  /** The first attributes of the conditions, by id. */
  final BitSet tried = new BitSet();

  /** The attributes of components. */
  final BitSet owning = new BitSet();

  /** Both of those: all that a verdict first reads. */
  final BitSet judged = new BitSet();

  /** The attributes that the viewer sees of every entity. */
  final BitSet readEverywhere;

  final boolean readsAll;
  final boolean writesAll;

  /** Whether a change to a record can show a withheld fact. */
  final boolean showsWithheldNarrowly;

  private final List<Attribute> attributes;
  private final Map<BitSet, BitSet> readByRules = new ConcurrentHashMap<>();

  /** Takes a schema, and the saved one of which unsaved transactions may have made it. */
  Grants(List<Rule> rules, Schema schema, Schema saved) {
    attributes = schema.attributes();
    components = componentsOf(schema);
    boolean keepsComponents = components.equals(componentsOf(saved));
    for (int bit = 0; bit < rules.size(); bit++) {
      Rule rule = rules.get(bit);
      boolean isNarrow = rule.isNarrow(schema);
      (isNarrow ? narrow : everywhere).set(bit);
      if (rule.condition() == null) {
        unconditional.set(bit);
      } else {
        conditionals.add(new Conditional(bit, rule.condition()));
        tried.set(rule.condition().path().getFirst().id());
      }
      // A change of the schema that is only tried must not bring what is withheld under a rule.
      boolean showsWithheld = rule.withheld() && (keepsComponents || !isNarrow);
      for (Attribute attribute : attributes) {
        boolean reads = rule.reads(attribute, schema);
        readers.add(attribute, bit, reads);
        readersOfWithheld.add(
            attribute,
            bit,
            reads && showsWithheld && attribute.equals(saved.attribute(attribute.id())));
        writers.add(
            attribute, bit, rule.writes(attribute, schema) && !(isNarrow && isPublic(attribute)));
        excepting.add(attribute, bit, attribute.component() && rule.excepts(attribute, schema));
      }
    }
    everywhere.set(rules.size());
    attributes.forEach(each -> readers.add(each, rules.size(), isPublic(each)));

    components.forEach(each -> owning.set(each.id()));
    judged.or(tried);
    judged.or(owning);
    readEverywhere = readBy(everywhere);
    readsAll = readEverywhere.cardinality() == attributes.size();
    writesAll = attributes.stream().allMatch(each -> everywhere.intersects(writers.of(each.id())));
    showsWithheldNarrowly = narrow.stream().anyMatch(bit -> rules.get(bit).withheld());
  }

  /** Returns the attributes, by id, that some rules let the viewer see. */
  BitSet readBy(BitSet rules) {
    BitSet read = readByRules.get(rules);
    if (read == null) {
      read = new BitSet();
      for (Attribute attribute : attributes) {
        read.set(attribute.id(), rules.intersects(readers.of(attribute.id())));
      }
      if (readByRules.size() >= MOST_SETS_OF_RULES) {
        readByRules.clear();
      }
      readByRules.put(rules, read);
    }
    return read;
  }

  /** No read works without the schema, and the instants and authors of transactions. */
  static boolean isPublic(Attribute attribute) {
    return (attribute.id() <= BuiltIns.TX_AUTHOR && attribute.id() != BuiltIns.DOC)
        || ConstraintKind.named(attribute.ident()) != null;
  }

  static List<Attribute> componentsOf(Schema schema) {
    return schema.attributes().stream().filter(Attribute::component).toList();
  }
}

package dev.varve.db.rights;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Schema;
import dev.varve.model.Viewer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A database's rules and withheld facts, as they stand under one schema. Thread-safe. */
final class Policy {
  private static final int MOST_GRANTS = 256;

  private record Role(List<String> groups, boolean admin) {}

  final Schema schema;
  final Withheld withheld;

  /** The entity that has all its facts. */
  final long holder;

  /** It has not changed since this transaction. */
  final long sinceT;

  private final @Nullable List<Rule> rules;
  private final Map<Role, Grants> grants = new ConcurrentHashMap<>();
  private final Set<String> groups = new HashSet<>();
  private final BitSet starts = new BitSet();

  /** Reads that of a database in which rights are enabled. */
  Policy(Db db, Withheld withheld) {
    schema = db.schema();
    long rulesT = RightsSchema.rulesOf(db).stream().mapToLong(Datom::t).max().orElse(0);
    sinceT = Math.max(schema.t(), Math.max(rulesT, withheld.changedT));
    this.withheld = withheld;
    holder = schema.entity(RightsSchema.RULES);
    rules = Rule.stored(db);
    if (rules != null) {
      for (Rule rule : rules) {
        groups.add(rule.group());
        if (rule.condition() != null) {
          starts.set(rule.condition().path().getFirst().id());
        }
      }
    }
  }

  boolean hasRules() {
    return rules != null;
  }

  boolean isInForce() {
    return hasRules() || !withheld.isEmpty();
  }

  /** Takes this policy's schema, or one that unsaved transactions have made of it. */
  @SuppressWarnings("ReferenceEquality")
  Grants grants(Viewer viewer, Schema current) {
    if (current != schema) {
      return new Grants(rulesOf(viewer), current, schema);
    }
    List<String> named = new ArrayList<>(viewer.groups());
    named.retainAll(groups);
    Role role = new Role(named, viewer.admin());
    Grants known = grants.get(role);
    if (known != null) {
      return known;
    }
    if (grants.size() >= MOST_GRANTS) {
      grants.clear();
    }
    return grants.computeIfAbsent(role, unused -> new Grants(rulesOf(viewer), schema, schema));
  }

  /** Tells whether a rule that stops short of everything lets anybody write an attribute. */
  boolean hasLimitedWriter(Attribute attribute) {
    return rules != null
        && rules.stream().anyMatch(rule -> !rule.writesAll() && rule.writes(attribute, schema));
  }

  boolean startsCondition(int a) {
    return starts.get(a);
  }

  List<Rule> rulesOf(Viewer viewer) {
    List<Rule> own = new ArrayList<>();
    if (rules == null || viewer.admin()) {
      own.add(Rule.EVERYTHING);
    }
    if (rules != null) {
      rules.stream()
          .filter(rule -> rule.appliesTo(viewer) && (rule.withheld() || !viewer.admin()))
          .forEach(own::add);
    }
    return own;
  }
}

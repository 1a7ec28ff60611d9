package dev.varve.tx.rules;

import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.Datom;
import dev.varve.model.Schema;
import dev.varve.model.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The composite tuples of one schema, which follow their source attributes. */
final class Composites {
  private final Schema schema;

  /** The composites that must be looked at when an attribute is mentioned. */
  private final Map<Integer, List<Attribute>> affected = new HashMap<>();

  Composites(Schema schema) {
    this.schema = schema;
    for (Attribute composite : schema.attributes()) {
      if (!composite.tupleAttributes().isEmpty()) {
        affected.put(composite.id(), List.of(composite));
        for (int source : composite.tupleAttributes()) {
          affected.computeIfAbsent(source, unused -> new ArrayList<>()).add(composite);
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Two histories may each have a schema with the same t.
  boolean isFor(Schema other) {
    return schema == other;
  }

  boolean isEmpty() {
    return affected.isEmpty();
  }

  /**
   * Returns the changes to one entity's composites. A redundant assertion of a source counts too,
   * which is how an entity that is older than a composite gets it.
   */
  List<Change> derive(Reads reads, List<Change> asked, List<Change> net) {
    List<Change> derived = new ArrayList<>();
    Set<Integer> done = new HashSet<>();
    for (Change cause : asked) {
      for (Attribute composite : affected.getOrDefault(cause.a(), List.of())) {
        if (isIdleRetraction(cause, net) || !done.add(composite.id())) {
          continue;
        }
        Object before = valueAfter(reads, cause, composite.id(), List.of());
        List<@Nullable Object> slots = new ArrayList<>();
        composite.tupleAttributes().forEach(a -> slots.add(valueAfter(reads, cause, a, net)));
        Object after = slots.stream().allMatch(Objects::isNull) ? null : slots;
        checkGiven(composite, asked, before, after);
        if (Values.compare(before, after) == 0) {
          continue;
        }
        if (before != null) {
          derived.add(Change.retraction(cause.e(), composite, before, cause.place()));
        }
        if (after != null) {
          derived.add(
              new Change(
                  cause.e(),
                  composite,
                  after,
                  true,
                  cause.newEntity(),
                  false,
                  false,
                  cause.place()));
        }
      }
    }
    return derived;
  }

  private static boolean isIdleRetraction(Change asked, List<Change> net) {
    return !asked.added() && net.stream().noneMatch(change -> change.a() == asked.a());
  }

  /** A request may give a composite, to upsert by it, but cannot set it. */
  private static void checkGiven(
      Attribute composite, List<Change> asked, @Nullable Object before, @Nullable Object after) {
    for (Change given : asked) {
      if (given.a() == composite.id()
          && Values.compare(given.v(), before) != 0
          && Values.compare(given.v(), after) != 0) {
        throw given
            .place()
            .invalid(
                composite.ident()
                    + " is derived from its sources, which make it "
                    + Coercion.describe(after));
      }
    }
  }

  private static @Nullable Object valueAfter(Reads reads, Change cause, int a, List<Change> net) {
    boolean gone = cause.newEntity();
    for (Change change : net) {
      if (change.a() == a) {
        if (change.added()) {
          return change.v();
        }
        gone = true;
      }
    }
    List<Datom> held = gone ? List.of() : reads.facts(cause.e(), a);
    return held.isEmpty() ? null : held.getFirst().v();
  }
}

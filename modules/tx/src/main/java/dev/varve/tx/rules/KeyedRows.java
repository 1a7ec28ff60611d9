package dev.varve.tx.rules;

import dev.varve.model.Attribute;
import dev.varve.model.ConflictException;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.tx.protocol.RowKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What a plan has from rows with a key, as {@link RowKeys} marks them. Such a row states its
 * entity, where an operation only adds or retracts. The loader knows no saved fact, so the rules
 * that follow from this are the writer's.
 */
final class KeyedRows {
  /** A ref from a parent to its component. */
  record Link(long parent, int a, long part) {
    static Link of(Datom fact) {
      return new Link(fact.e(), fact.a(), (Long) fact.v());
    }
  }

  /** The identity values of tempids, other than their keys. They find no saved entity. */
  final List<Plan.Assert> identities = new ArrayList<>(0);

  final List<Plan.Assert> links = new ArrayList<>(0);
  final List<Plan.Retract> retracts = new ArrayList<>(0);

  /** Returns the links of the components that move, and so outlive their old parents. */
  Set<Link> cut(Resolver resolver) {
    Set<Link> cut = new HashSet<>();
    for (Plan.Retract retract : retracts) {
      if (retract.attribute().component() && retract.value() instanceof Ref part) {
        cut.add(
            new Link(resolver.id(retract.entity()), retract.attribute().id(), resolver.id(part)));
      }
    }
    return cut;
  }

  /** Rows apply all at once, so an earlier row's value would outlive a later row's empty cell. */
  void checkEmptied(Plan plan, Resolver resolver) {
    Map<Reads.Field, Plan.Retract> emptied = new HashMap<>();
    for (Plan.Retract retract : retracts) {
      if (retract.value() == null) {
        emptied.put(
            new Reads.Field(resolver.id(retract.entity()), retract.attribute().id()), retract);
      }
    }
    for (int i = 0; i < plan.asserts.size() && !emptied.isEmpty(); i++) {
      Plan.Assert add = plan.asserts.get(i);
      Plan.Retract later =
          emptied.get(new Reads.Field(resolver.id(add.entity()), add.attribute().id()));
      if (later != null && add.place().operation() < later.place().operation()) {
        throw later
            .place()
            .conflict(
                ConflictException.Reason.CONTRADICTION,
                "this row empties %s, and an earlier one of its transaction gives that entity a value. Keep only its last state"
                    .formatted(add.attribute().ident()),
                null,
                null);
      }
    }
  }

  /** A component with two parents would count in both, and be deleted with either. */
  void checkParents(
      Reads reads, Plan plan, Resolver resolver, List<Change> net, Predicate<Ref> existed) {
    if (links.isEmpty()) {
      return;
    }
    Set<Link> added = new HashSet<>();
    Set<Link> retracted = new HashSet<>();
    Map<Long, Set<Long>> newParents = new HashMap<>();
    for (Change change : net) {
      if (change.attribute().component()) {
        (change.added() ? added : retracted)
            .add(new Link(change.e(), change.a(), (Long) change.v()));
        if (change.added()) {
          newParents.computeIfAbsent((Long) change.v(), unused -> new HashSet<>(2)).add(change.e());
        }
      }
    }
    for (Plan.Assert link : links) {
      Ref part = (Ref) link.value();
      long e = resolver.id(part);
      long parent = resolver.id(link.entity());
      if (!added.remove(new Link(parent, link.attribute().id(), e))) {
        continue;
      }
      if (newParents.getOrDefault(e, Set.of()).size() > 1) {
        throw secondParent(link, link.attribute());
      }
      if (existed.test(part)) {
        plan.readsRefs = true;
        for (Iterator<Datom> refs = reads.db.scan(Scan.refsTo(e, Scan.ANY)); refs.hasNext(); ) {
          Datom fact = refs.next();
          Attribute held = reads.db.schema().attributeOf(fact.a());
          if (held.component() && fact.e() != parent && !retracted.contains(Link.of(fact))) {
            throw reads.guard.shows(fact)
                ? secondParent(link, held)
                : WriteGuard.mayNotChange(link.attribute(), link.place());
          }
        }
      }
    }
  }

  private static ConflictException secondParent(Plan.Assert link, Attribute held) {
    return link.place()
        .conflict(
            ConflictException.Reason.CONTRADICTION,
            "this row gives a component a second parent. To move it, give its old parent in a column \"retract %s by …\""
                .formatted(held.ident().text().replaceFirst("^([^/]*/)?", "$1_")),
            null,
            null);
  }
}

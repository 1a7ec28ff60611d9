package dev.varve.oracle.reference;

import dev.varve.oracle.reference.Operations.Operation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out one transaction. Every operation sees the database as it was before. */
final class Transaction {
  private record Fact(long e, Definition a, Object v) {
    boolean sameAttribute(Fact other) {
      return e == other.e && a.equals(other.a);
    }

    boolean is(Fact other) {
      return sameAttribute(other) && a.same(v, other.v);
    }
  }

  private final Snapshot before;
  private final List<Fact> holding;
  private final Set<String> causes = new TreeSet<>();
  private final Map<String, Long> tempids = new TreeMap<>();
  private final List<Fact> asserted = new ArrayList<>();
  private final Set<List<Object>> swapped = new LinkedHashSet<>();
  private final List<Fact> retracted = new ArrayList<>();
  private final Set<Long> deleted = new TreeSet<>();

  Transaction(Snapshot before) {
    this.before = before;
    holding =
        before.facts().stream()
            .map(fact -> new Fact(fact.e(), before.definition(fact), fact.v()))
            .toList();
  }

  Outcome run(List<?> data, Map<String, Long> suggested) {
    List<Operation> operations = Operations.of(data, before, causes);
    identify(operations, suggested);
    operations.forEach(this::expand);
    List<Datom> datoms = netChange();
    checkAfter(
        new Snapshot(
            before.t() + 1, Stream.concat(before.history().stream(), datoms.stream()).toList()));
    tempids.keySet().removeIf(name -> name.startsWith(Operations.UNNAMED));
    return causes.isEmpty()
        ? new Outcome.Committed(before.t() + 1, tempids, datoms)
        : new Outcome.Refused(causes);
  }

  /** Tempids that share an identity are one entity: the holder of that identity, or a new one. */
  private void identify(List<Operation> operations, Map<String, Long> suggested) {
    List<Operation> adds =
        operations.stream()
            .filter(op -> op.verb().equals("db/add") && op.e() instanceof String)
            .toList();
    List<Operation> identities =
        adds.stream().filter(op -> op.v() != null && op.a().unique().equals("identity")).toList();
    Map<Object, Set<Object>> groups = new LinkedHashMap<>();
    adds.forEach(op -> groups.put(op.e(), new LinkedHashSet<>(List.of(op.e()))));
    for (Operation one : identities) {
      for (Operation other : identities) {
        if (one.a().equals(other.a()) && one.a().same(valueOf(one), valueOf(other))) {
          Set<Object> merged = Objects.requireNonNull(groups.get(one.e()));
          merged.addAll(Objects.requireNonNull(groups.get(other.e())));
          merged.forEach(member -> groups.put(member, merged));
        }
      }
    }
    Set<Long> used = new TreeSet<>();
    before.history().forEach(datom -> used.add(datom.e()));
    for (Set<Object> group : new LinkedHashSet<>(groups.values())) {
      List<Long> holders =
          identities.stream()
              .filter(op -> group.contains(op.e()))
              .flatMap(op -> before.holders(op.a(), valueOf(op)))
              .distinct()
              .toList();
      if (holders.size() > 1) {
        causes.addAll(List.of("unique", "contradiction"));
      }
      Long id =
          holders.isEmpty() ? suggested.get((String) group.iterator().next()) : holders.getFirst();
      if (id == null || (holders.isEmpty() && used.contains(id))) {
        id = used.stream().mapToLong(Long::longValue).max().orElse(1000) + 1;
      }
      used.add(id);
      for (Object name : group) {
        tempids.put((String) name, id);
      }
    }
  }

  private void expand(Operation op) {
    long e = id(op.e());
    Definition a = op.a();
    Object v = resolved(a, op.v());
    switch (op.verb()) {
      case "db/retractEntity" -> {
        deleted.addAll(before.tree(e));
        retract(this::namesDeleted);
      }
      case "db/retract" -> {
        if (v == null) {
          retract(fact -> fact.e() == e && fact.a().equals(a));
        } else {
          retracted.add(new Fact(e, a, v));
        }
      }
      case "db/unchangedSince" -> {
        long since = (Long) Objects.requireNonNull(op.operand());
        Set<Long> tree = before.treeSince(e, since);
        if (before.history().stream()
            .anyMatch(datom -> datom.t() > since && tree.contains(datom.e()))) {
          causes.add("changed");
        }
      }
      default -> {
        if (op.verb().equals("db/cas") && !holdsOnly(e, a, resolved(a, op.operand()))) {
          causes.add("cas");
        }
        if (op.verb().equals("db/cas") && !swapped.add(List.of(e, a))) {
          causes.add("contradiction");
        }
        if (v != null) {
          asserted.add(new Fact(e, a, v));
        }
      }
    }
  }

  private boolean namesDeleted(Fact fact) {
    return deleted.contains(fact.e()) || (fact.a().isRef() && deleted.contains((Long) fact.v()));
  }

  private boolean holdsOnly(long e, Definition a, @Nullable Object expected) {
    List<Object> held = before.values(e, a.first());
    return expected == null
        ? held.isEmpty()
        : held.size() == 1 && a.same(held.getFirst(), expected);
  }

  private void retract(Predicate<Fact> chosen) {
    holding.stream().filter(chosen).forEach(retracted::add);
  }

  private List<Datom> netChange() {
    List<Fact> added = new ArrayList<>();
    for (Fact fact : asserted) {
      if (retracted.stream().anyMatch(fact::is)
          || namesDeleted(fact)
          || asserted.stream().anyMatch(other -> replaces(other, fact))) {
        causes.add("contradiction");
      }
      if (holding.stream().noneMatch(fact::is) && added.stream().noneMatch(fact::is)) {
        added.add(fact);
      }
    }
    Stream<Fact> removed =
        holding.stream()
            .filter(fact ->
                retracted.stream().anyMatch(fact::is)
                    || asserted.stream().anyMatch(other -> replaces(other, fact)));
    return Stream.concat(
            removed.map(fact -> datom(fact, false)), added.stream().map(fact -> datom(fact, true)))
        .toList();
  }

  /** The new schema must hold for all facts, old ones too. */
  private void checkAfter(Snapshot after) {
    for (Datom fact : after.facts()) {
      Definition a = after.definition(fact);
      Definition was = before.definition(fact);
      if (a.isUnique() && after.holders(a, fact.v()).count() > 1) {
        causes.add("unique");
      }
      if (was.many() && !a.many() && after.values(fact.e(), a.first()).size() > 1) {
        causes.add("contradiction");
      }
    }
  }

  private static boolean replaces(Fact one, Fact other) {
    return !one.a().many() && one.sameAttribute(other) && !one.is(other);
  }

  private Datom datom(Fact fact, boolean added) {
    return new Datom(fact.e(), fact.a().first(), fact.v(), before.t() + 1, added);
  }

  private @Nullable Object resolved(Definition a, @Nullable Object v) {
    return v != null && a.isRef() ? id(v) : v;
  }

  private long id(Object entity) {
    Long id = entity instanceof String name ? tempids.get(name) : (Long) entity;
    if (id == null) {
      causes.add("invalid");
    }
    return id == null ? -1 : id;
  }

  private static Object valueOf(Operation op) {
    return Objects.requireNonNull(op.v());
  }
}

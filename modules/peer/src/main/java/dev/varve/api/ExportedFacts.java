package dev.varve.api;

import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.VarveException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the checked transactions of an export in format 1. They hold only part of the schema, so
 * this follows just the two things that it needs: each attribute's name, and when it was a
 * component.
 */
final class ExportedFacts {
  private final Map<Long, Keyword> names = new HashMap<>();
  private final Map<Long, NavigableMap<Long, Boolean>> componentFrom = new HashMap<>();

  private ExportedFacts() {}

  static Export.Proven read(List<Frame> frames, @Nullable Long entity) {
    ExportedFacts schema = new ExportedFacts();
    BuiltIns.DATOMS.forEach(schema::learn);
    frames.forEach(frame -> frame.datoms().forEach(schema::learn));
    Set<Long> tree = entity == null ? Set.of() : schema.tree(frames, entity);
    List<Change> changes = new ArrayList<>();
    long others = 0;
    for (Frame frame : frames) {
      List<Datom> datoms = frame.datoms();
      Provenance provenance = Provenance.of(frame.t(), datoms);
      for (Datom datom : datoms) {
        if (entity == null || tree.contains(datom.e())) {
          Fact fact =
              new Fact(datom.e(), schema.name(datom.a()), datom.v(), datom.t(), datom.added());
          changes.add(new Change(fact, provenance));
        } else if (datom.e() != Ids.transaction(frame.t())
            && Ids.family(datom.e()) != Ids.SCHEMA_FAMILY) {
          others++;
        }
      }
    }
    if (entity != null && changes.isEmpty()) {
      throw VarveException.corrupt("the export lacks every change to its entity");
    }
    return new Export.Proven(changes, others, false);
  }

  private void learn(Datom datom) {
    if (datom.a() == BuiltIns.IDENT && datom.added()) {
      names.put(datom.e(), (Keyword) datom.v());
    } else if (datom.a() == BuiltIns.IS_COMPONENT) {
      componentFrom
          .computeIfAbsent(datom.e(), unused -> new TreeMap<>(Map.of(0L, false)))
          .merge(datom.t(), datom.added() && (Boolean) datom.v(), Boolean::logicalOr);
    }
  }

  private Keyword name(long attribute) {
    Keyword name = names.get(attribute);
    if (name == null) {
      throw VarveException.corrupt(
          "the export lacks the transaction that names attribute " + attribute);
    }
    return name;
  }

  /** A ref counts if its attribute is a component now or was one at the time. */
  private Set<Long> tree(List<Frame> frames, long root) {
    Map<Long, List<Long>> children = new HashMap<>();
    for (Frame frame : frames) {
      for (Datom datom : frame.datoms()) {
        NavigableMap<Long, Boolean> flags = componentFrom.get((long) datom.a());
        if (flags != null
            && datom.v() instanceof Long child
            && (flags.lastEntry().getValue() || flags.floorEntry(datom.t()).getValue())) {
          children.computeIfAbsent(datom.e(), unused -> new ArrayList<>()).add(child);
        }
      }
    }
    Set<Long> tree = new HashSet<>();
    for (Deque<Long> left = new ArrayDeque<>(List.of(root)); !left.isEmpty(); ) {
      long e = left.remove();
      if (tree.add(e)) {
        left.addAll(children.getOrDefault(e, List.of()));
      }
    }
    return tree;
  }
}

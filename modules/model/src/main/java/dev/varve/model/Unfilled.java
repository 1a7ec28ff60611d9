package dev.varve.model;

import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entities that have a source of a composite and lack the composite, because they have
 * not been written since it was defined. It reads each attribute once, and holds none of them.
 */
public final class Unfilled {
  /** One attribute's facts, in order of entity. */
  private static final class Column {
    private final Iterator<Datom> rest;
    private @Nullable Datom head;

    Column(Iterator<Datom> facts) {
      rest = facts;
    }

    /** Returns the first fact of this entity or a later one. */
    @Nullable Datom from(long e) {
      while (head == null || head.e() < e) {
        if (!rest.hasNext()) {
          return null;
        }
        head = rest.next();
      }
      return head;
    }
  }

  private final List<Column> sources;
  private final Column composite;

  private Unfilled(List<Iterator<Datom>> sources, Iterator<Datom> composite) {
    this.sources = sources.stream().map(Column::new).toList();
    this.composite = new Column(composite);
  }

  /**
   * Streams one fact of a source for each such entity, in order of entity.
   *
   * @param facts gives all of an attribute's facts, in order of entity
   */
  public static Stream<Datom> of(Attribute composite, IntFunction<Iterator<Datom>> facts) {
    return of(
        composite.tupleAttributes().stream().map(facts::apply).toList(),
        facts.apply(composite.id()));
  }

  /** As {@link #of(Attribute, IntFunction)}, for a composite that need not exist yet. */
  public static Stream<Datom> of(List<Iterator<Datom>> sources, Iterator<Datom> composite) {
    Unfilled search = new Unfilled(sources, composite);
    return Stream.iterate(search.from(0), fact -> fact != null, fact -> search.from(fact.e() + 1));
  }

  private @Nullable Datom from(long firstE) {
    for (long e = firstE; ; ) {
      Datom first = null;
      for (Column source : sources) {
        Datom fact = source.from(e);
        if (fact != null && (first == null || fact.e() < first.e())) {
          first = fact;
        }
      }
      if (first == null) {
        return null;
      }
      Datom held = composite.from(first.e());
      if (held == null || held.e() != first.e()) {
        return first;
      }
      e = first.e() + 1;
    }
  }
}

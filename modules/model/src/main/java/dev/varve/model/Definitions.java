package dev.varve.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * Every definition that each attribute has had. Immutable. Attributes share their ids with idents,
 * so they lie in pages, which versions share.
 */
@SuppressWarnings("ReferenceEquality") // Pages are told apart by identity.
final class Definitions {
  private static final int PAGE_BITS = 8;
  private static final int PLACE = (1 << PAGE_BITS) - 1;
  private static final @Nullable Definition[] EMPTY = new Definition[PLACE + 1];

  static final Definitions NONE = new Definitions(new Definition[0][], TreePVector.empty());

  /** An attribute from t on. */
  static final class Definition {
    final long t;
    final Attribute attribute;

    /** Its values of the attributes that shape a schema. */
    final Map<Integer, Object> facts;

    private final @Nullable Definition before;

    Definition(
        long t, Attribute attribute, Map<Integer, Object> facts, @Nullable Definition before) {
      this.t = t;
      this.attribute = attribute;
      this.facts = facts;
      this.before = before;
    }
  }

  private final @Nullable Definition[][] pages;

  /** The transactions that defined an attribute, in order. */
  private final PVector<Long> changes;

  private Definitions(@Nullable Definition[][] pages, PVector<Long> changes) {
    this.pages = pages;
    this.changes = changes;
  }

  /** Returns an attribute's definition at t, or null. */
  @Nullable Definition get(long id, long t) {
    if (id < 0 || id >> PAGE_BITS >= pages.length) {
      return null;
    }
    Definition definition = pages[(int) (id >> PAGE_BITS)][(int) id & PLACE];
    while (definition != null && definition.t > t) {
      definition = definition.before;
    }
    return definition;
  }

  /** Returns the attributes at t, by id. */
  List<Attribute> attributes(long t) {
    List<Attribute> all = new ArrayList<>();
    for (int page = 0; page < pages.length; page++) {
      for (int place = 0; pages[page] != EMPTY && place <= PLACE; place++) {
        Definition definition = get((page << PAGE_BITS) | place, t);
        if (definition != null) {
          all.add(definition.attribute);
        }
      }
    }
    return Collections.unmodifiableList(all);
  }

  /** Returns every definition up to t, by transaction and then by id. */
  List<Attribute> history(long t) {
    List<Definition> all = new ArrayList<>();
    for (Attribute attribute : attributes(t)) {
      for (Definition each = get(attribute.id(), t); each != null; each = each.before) {
        all.add(each);
      }
    }
    all.sort(Comparator.comparingLong(each -> each.t));
    return all.stream().map(each -> each.attribute).toList();
  }

  /** Adds the definitions of one transaction, which is later than all here. */
  Definitions plus(long t, Collection<Definition> made) {
    return made.isEmpty() ? this : new Definitions(with(pages, made), changes.plus(t));
  }

  Definitions upTo(long t) {
    List<Definition> kept = new ArrayList<>();
    for (Attribute attribute : attributes(t)) {
      kept.add(Objects.requireNonNull(get(attribute.id(), t)));
    }
    return new Definitions(with(NONE.pages, kept), changes.subList(0, changesUpTo(t)));
  }

  /** Returns the last transaction up to t that defined an attribute, or -1. */
  long lastChange(long t) {
    int count = changesUpTo(t);
    return count == 0 ? -1 : changes.get(count - 1);
  }

  private int changesUpTo(long t) {
    return Search.first(changes.size(), i -> changes.get(i) > t);
  }

  private static @Nullable Definition[][] with(
      @Nullable Definition[][] old, Collection<Definition> newest) {
    int lastId = newest.stream().mapToInt(made -> made.attribute.id()).max().orElse(0);
    @Nullable Definition[][] pages =
        Arrays.copyOf(old, Math.max(old.length, (lastId >> PAGE_BITS) + 1));
    Arrays.fill(pages, old.length, pages.length, EMPTY);
    for (Definition made : newest) {
      int at = made.attribute.id() >> PAGE_BITS;
      if (pages[at] == (at < old.length ? old[at] : EMPTY)) {
        pages[at] = pages[at].clone();
      }
      pages[at][made.attribute.id() & PLACE] = made;
    }
    return pages;
  }
}

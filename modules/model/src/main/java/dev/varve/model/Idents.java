package dev.varve.model;

import dev.varve.model.IdentPage.Naming;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Every ident that has been given or retracted, and when. Immutable.
 *
 * <p>The facts lie in pages, in no order between pages. A new page is merged with those before it
 * that are no larger, as the digits of a binary counter carry, until it is full. So a fact is
 * copied 16 times at most, and a later version shares all but the last few pages.
 */
final class Idents {
  static final Idents NONE = new Idents(List.of());

  private static final int REMEMBERED = 1 << 14;

  private final List<IdentPage> pages;
  private final long heapBytes;

  /** The names that have been resolved. Requests use the same few again and again. */
  private final Map<String, Naming> remembered = new ConcurrentHashMap<>();

  private Idents(List<IdentPage> pages) {
    this.pages = pages;
    this.heapBytes = pages.stream().mapToLong(IdentPage::heapBytes).sum();
  }

  /** Adds at most a page of facts. */
  Idents plus(List<Naming> facts) {
    if (facts.isEmpty()) {
      return this;
    }
    List<IdentPage> next = new ArrayList<>(pages);
    List<Naming> merged = new ArrayList<>(facts);
    while (!next.isEmpty()
        && next.getLast().size() < 2 * merged.size()
        && next.getLast().size() + merged.size() <= IdentPage.CAPACITY) {
      next.removeLast().facts(-1, Long.MAX_VALUE).forEach(merged::add);
    }
    next.add(new IdentPage(merged.stream()));
    return new Idents(List.copyOf(next));
  }

  /** Adds the facts that other idents have after t. */
  Idents plusAfter(long t, Idents other) {
    Idents sum = this;
    for (IdentPage page : other.pages) {
      sum = sum.plus(page.facts(t, Long.MAX_VALUE).toList());
    }
    return sum;
  }

  Idents upTo(long t) {
    return new Idents(
        pages.stream()
            .filter(page -> page.countUpTo(t) > 0)
            .map(page -> page.countUpTo(t) == page.size() ? page : new IdentPage(page.facts(-1, t)))
            .toList());
  }

  /** Returns the entity that had been given a name by t, or {@link Ids#NONE}. */
  long entity(Keyword name, long t) {
    Naming first = remembered.get(name.text());
    if (first == null) {
      for (IdentPage page : pages) {
        Naming fact = page.first(name);
        first = fact != null && (first == null || fact.t() < first.t()) ? fact : first;
      }
      if (first != null && remembered.size() < REMEMBERED) {
        remembered.put(name.text(), first);
      }
    }
    return first == null || first.t() > t ? Ids.NONE : first.e();
  }

  /** Returns the name that an entity had at t, or null. */
  @Nullable Keyword ident(long e, long t) {
    Naming last = last(e, t);
    return last == null ? null : last.name();
  }

  /** Returns every name that an entity had been given by t. */
  Set<Keyword> names(long e, long t) {
    Set<Keyword> names = new LinkedHashSet<>();
    for (Naming fact = last(e, t); fact != null; fact = last(e, fact.t() - 1)) {
      if (fact.name() != null) {
        names.add(fact.name());
      }
    }
    return names;
  }

  private @Nullable Naming last(long e, long t) {
    Naming last = null;
    for (IdentPage page : pages) {
      Naming fact = page.last(e, t);
      last = fact != null && (last == null || Naming.ORDER.compare(fact, last) > 0) ? fact : last;
    }
    return last;
  }

  boolean wasEverNamed(long e, long t) {
    return pages.stream().anyMatch(page -> page.last(e, t) != null);
  }

  /** Returns the last transaction up to t that gave or retracted an ident, or -1. */
  long lastChange(long t) {
    long last = -1;
    for (IdentPage page : pages) {
      last = Math.max(last, page.lastChange(t));
    }
    return last;
  }

  long heapBytes() {
    return heapBytes;
  }
}

package dev.varve.db.pull;

import dev.varve.db.history.Attributes;
import dev.varve.db.history.HeapSize;
import dev.varve.db.history.History;
import dev.varve.db.rights.Rights;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads entities' stored values onto a stack, where their rows are put together, innermost last.
 * For one thread.
 *
 * <p>An entity's part of the stack has a place for each attribute that its plan selects, and then
 * the row's keys and values. A <em>stored</em> value is the value itself, or the list of datoms of
 * a many-valued attribute. A wildcard's refs and lists are left as stored values, with the {@link
 * Attribute} in place of the key, for {@link Pull} to follow.
 *
 * <p>Nothing here recurses, so the compiler treats the decoding once, apart from the walk.
 */
final class RowBuilder {
  static final int PAIR_BYTES = 8;

  @Nullable Object[] stack = new Object[64];
  int top;

  /** Whether the entity that was last read had any value that its plan asks for. */
  boolean hasFacts;

  /** Whether it left stored values among its pairs. */
  boolean hasUnfollowed;

  /** The heap that its single values take, except refs. */
  int valueBytes;

  private final Schema schema;
  private final Attributes at;
  private final Rights.@Nullable FieldTest rights;

  RowBuilder(long t, Schema schema, @Nullable Rights rights) {
    this.rights = rights == null ? null : rights.fieldTest();
    this.schema = schema;
    this.at = new Attributes(t, schema);
  }

  /** Chooses the entity for {@link #readOpened}, and tells whether the history has it. */
  boolean open(History history, long e) {
    return at.open(history, e);
  }

  /** Starts an entity's part of the stack, and returns its base. */
  int start(long e, PullPlan plan) {
    int base = top;
    hasFacts = false;
    hasUnfollowed = false;
    valueBytes = 0;
    for (int i = 0; i < plan.selected.length; i++) {
      reserve();
      stack[top++] = null;
    }
    if (plan.wildcard) {
      push(PullPattern.ID, e);
    }
    return base;
  }

  /** Finds out what {@link #readOpened} may read of an entity. That can fetch and decode others. */
  void judge(long e) {
    if (rights != null) {
      rights.open(e);
    }
  }

  /** Reads what a plan asks of the opened entity, whose part starts at {@code base}. */
  void readOpened(PullPlan plan, int base) {
    int[] selected = plan.selected;
    int place = 0;
    for (Attribute attribute; (attribute = at.next()) != null; ) {
      int a = attribute.id();
      while (place < selected.length && selected[place] < a) {
        place++;
      }
      boolean isSelected = place < selected.length && selected[place] == a;
      if ((isSelected || plan.wildcard) && (rights == null || rights.reads(a))) {
        Object stored =
            attribute.everMany()
                ? storedOfMany(attribute, isSelected ? plan.mostRead[place] : Integer.MAX_VALUE)
                : at.value();
        if (stored != null) {
          add(attribute, stored, isSelected ? base + place : -1);
        }
      } else if (!plan.wildcard && place == selected.length) {
        return;
      }
    }
  }

  /** As {@link #readOpened}, from facts that are in the order of their attributes. */
  void read(List<Datom> facts, PullPlan plan, int base) {
    for (int start = 0, end; start < facts.size(); start = end) {
      int a = facts.get(start).a();
      end = start + 1;
      while (end < facts.size() && facts.get(end).a() == a) {
        end++;
      }
      Attribute attribute = schema.attributeOf(a);
      int place = Arrays.binarySearch(plan.selected, a);
      add(attribute, stored(attribute, facts.subList(start, end)), place < 0 ? -1 : base + place);
    }
  }

  /** Returns the heap that the lists take which have just been read, from a base on. */
  @SuppressWarnings("unchecked")
  long listBytes(int base) {
    long bytes = 0;
    for (int i = base; i < top; i++) {
      if (stack[i] instanceof List<?> list && !list.isEmpty() && list.getFirst() instanceof Datom) {
        bytes += HeapSize.ofDatoms((List<Datom>) list);
      }
    }
    return bytes;
  }

  /** Adds a pair, or replaces the value of the same key at or after a place. */
  void put(int from, Keyword key, Object value) {
    for (int i = from; i < top; i += 2) {
      if (key.equals(stack[i])) {
        stack[i + 1] = value;
        return;
      }
    }
    push(key, value);
  }

  /** Ends the innermost part, whose pairs start at {@code first}. */
  Row finish(PullPlan plan, int base, int first) {
    Object[] pairs = new Object[top - first];
    System.arraycopy(stack, first, pairs, 0, pairs.length);
    top = base;
    return new Row(plan.shape, pairs);
  }

  private @Nullable Object storedOfMany(Attribute attribute, int wanted) {
    List<Datom> facts = wanted == Integer.MAX_VALUE ? new ArrayList<>() : at.firstFacts(wanted);
    if (wanted == Integer.MAX_VALUE) {
      at.addFacts(attribute, facts);
    }
    return facts.isEmpty() ? null : stored(attribute, facts);
  }

  private static Object stored(Attribute attribute, List<Datom> facts) {
    return attribute.many() ? facts : facts.getFirst().v();
  }

  /** Takes the place of a selected attribute, or -1 for the wildcard's. */
  private void add(Attribute attribute, Object stored, int place) {
    hasFacts = true;
    boolean isPlain = !attribute.many() && !attribute.isRef();
    if (isPlain) {
      valueBytes += PAIR_BYTES + HeapSize.ofValue(stored);
    }
    if (place >= 0) {
      stack[place] = stored;
    } else {
      hasUnfollowed |= !isPlain;
      push(isPlain ? attribute.ident() : attribute, stored);
    }
  }

  private void push(Object key, Object value) {
    reserve();
    stack[top++] = key;
    stack[top++] = value;
  }

  private void reserve() {
    if (top + 2 > stack.length) {
      stack = Arrays.copyOf(stack, 2 * stack.length);
    }
  }
}

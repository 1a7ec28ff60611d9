package dev.varve.db.history;

import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Walks the attributes of one entity of a {@link History}, across its layers, as of t. It can be
 * opened on one entity after another, which allocates next to nothing. For one thread.
 */
public final class Attributes implements Holdings {
  /** A longer list is sorted, and not kept in order as it is read. */
  private static final int SHORT_LIST_BYTES = 8 << 10;

  /** What an entry with a ref takes, from which a list's length is guessed. */
  private static final int LEAST_REF_BYTES = 7;

  private final long t;
  private final Decoder decoder = new Decoder();

  /** The first of a chain of walkers, of which an entity uses one for each layer that has it. */
  private Layer.@Nullable Groups oldest;

  private Layer.@Nullable Groups newest;
  private int a = -1;
  private int entityBytes;

  public Attributes(long t) {
    this.t = t;
  }

  Attributes(Layer.Groups newest, long t) {
    this(t);
    this.newest = newest;
  }

  /** Moves to before an entity's first attribute. Returns false only if it has none up to t. */
  public boolean open(History history, long e) {
    Layer.Groups groups = null;
    entityBytes = 0;
    for (Layer layer : history.layers) {
      int place = layer.firstT > t ? -1 : layer.find(e);
      if (place >= 0) {
        groups = above(groups).open(layer, place);
        entityBytes += layer.bytesAt(place);
      }
    }
    newest = groups;
    a = -1;
    return groups != null;
  }

  private Layer.Groups above(Layer.@Nullable Groups older) {
    Layer.Groups groups = older == null ? oldest : older.newer;
    if (groups == null) {
      groups = new Layer.Groups(older);
      if (older == null) {
        oldest = groups;
      } else {
        older.newer = groups;
      }
    }
    return groups;
  }

  /** Returns the size of the entity's history. */
  public int entityBytes() {
    return entityBytes;
  }

  /** Returns the most bytes that reading the current attribute decodes. */
  public int bytesToDecode(Attribute attribute) {
    if (attribute.everMany()) {
      return listBytes();
    }
    Layer.Groups last = seekLast();
    return last == null ? 0 : last.valueBytes();
  }

  @Override
  public int next() {
    a = newest == null ? END : newest.nextInAll(a);
    return a;
  }

  @Override
  public @Nullable Object value(Attribute attribute) {
    if (attribute.everMany()) {
      List<Object> values = values(attribute, 0, 1);
      return values.isEmpty() ? null : values.getFirst();
    }
    return lastValue();
  }

  /** As {@link #value}, for an attribute that has never been many-valued. */
  public @Nullable Object lastValue() {
    Layer.Groups last = seekLast();
    return last == null ? null : last.value(decoder);
  }

  /** Returns the heap that the value from {@link #lastValue} takes. */
  public int lastHeapBytes() {
    return decoder.heapBytes;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public List<Object> values(Attribute attribute, int offset, int limit) {
    int wanted = (int) Math.min((long) offset + limit, Integer.MAX_VALUE);
    int bytes = listBytes();
    List<Object> values = new ArrayList<>(Math.min(bytes, SHORT_LIST_BYTES) / LEAST_REF_BYTES + 1);
    if (bytes <= SHORT_LIST_BYTES) {
      for (Layer.Groups groups = oldest;
          groups != null;
          groups = groups == newest ? null : groups.newer) {
        if (groups.a == a) {
          groups.applyTo(values, t);
        }
      }
    } else {
      firstFacts(wanted).forEach(fact -> values.add(fact.v()));
    }
    int end = Math.min(wanted, values.size());
    return offset == 0 && end == values.size()
        ? values
        : new ArrayList<>(values.subList(Math.min(offset, end), end));
  }

  private int listBytes() {
    int bytes = 0;
    for (Layer.Groups groups = newest; groups != null; groups = groups.older) {
      bytes += groups.a == a ? groups.bytes() : 0;
    }
    return bytes;
  }

  /** Adds the datoms that hold for the current attribute, by value. */
  void addFacts(Attribute attribute, List<Datom> out) {
    if (attribute.everMany()) {
      int start = out.size();
      Objects.requireNonNull(newest).changesInAll(a, -1, t, out);
      Datoms.keepHolding(out, start);
      return;
    }
    Layer.Groups last = seekLast();
    Object value = last == null ? null : last.value(decoder);
    if (last != null && value != null) {
      out.add(last.datom(value));
    }
  }

  /**
   * Returns the first datoms that hold for the current attribute, by value.
   *
   * <p>Each layer gives its lowest assertions, as many as are wanted and one for each retraction.
   * Enough of them then hold, and nothing that was left out is below those.
   */
  private List<Datom> firstFacts(int wanted) {
    long retractions = 0;
    List<Datom> facts = new ArrayList<>();
    if (wanted == Integer.MAX_VALUE) {
      Objects.requireNonNull(newest).changesInAll(a, -1, t, facts);
    } else {
      for (Layer.Groups groups = newest; groups != null; groups = groups.older) {
        retractions += groups.a == a ? groups.mostRetractions() : 0;
      }
      addLowChanges(newest, wanted + retractions, facts);
    }
    Datoms.keepHolding(facts, 0);
    return facts.subList(0, Math.min(wanted, facts.size()));
  }

  private void addLowChanges(Layer.@Nullable Groups groups, long wanted, List<Datom> out) {
    if (groups != null) {
      addLowChanges(groups.older, wanted, out);
      if (groups.a == a) {
        groups.lowChanges(t, wanted, out);
      }
    }
  }

  private Layer.@Nullable Groups seekLast() {
    Layer.Groups groups = newest;
    while (groups != null && !(groups.a == a && groups.seekLast(t))) {
      groups = groups.older;
    }
    return groups;
  }
}

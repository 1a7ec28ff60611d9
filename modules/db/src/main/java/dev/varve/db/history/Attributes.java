package dev.varve.db.history;

import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Walks the attributes of one entity of a {@link History}, across its layers, as of t. It can be
 * opened on one entity after another, which allocates next to nothing. For one thread.
 */
public final class Attributes {
  private final long t;
  private final Schema schema;

  /** The first of a chain of walkers, of which an entity uses one for each layer that has it. */
  private Layer.@Nullable Groups oldest;

  private Layer.@Nullable Groups newest;
  private int a = -1;

  public Attributes(long t, Schema schema) {
    this.t = t;
    this.schema = schema;
  }

  Attributes(Layer.Groups newest, long t, Schema schema) {
    this(t, schema);
    this.newest = newest;
  }

  /** Moves to before an entity's first attribute. Returns false only if it has none up to t. */
  public boolean open(History history, long e) {
    Layer.Groups groups = null;
    for (Layer layer : history.layers) {
      int place = layer.firstT > t ? -1 : layer.find(e);
      if (place >= 0) {
        groups = above(groups).open(layer, place);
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

  /** Moves to the next attribute that exists at t, or returns null. It may have no value then. */
  public @Nullable Attribute next() {
    while (true) {
      a = newest == null ? Layer.Groups.END : newest.nextInAll(a);
      Attribute attribute = schema.attribute(a);
      if (attribute != null || a == Layer.Groups.END) {
        return attribute;
      }
    }
  }

  /** Returns the value of an attribute that has never been many-valued, or null. */
  public @Nullable Object value() {
    Layer.Groups last = seekLast();
    return last == null ? null : last.value();
  }

  /** Adds the datoms that hold for the current attribute, by value. */
  public void addFacts(Attribute attribute, List<Datom> out) {
    if (attribute.everMany()) {
      int start = out.size();
      Objects.requireNonNull(newest).changesInAll(a, -1, t, out);
      Datoms.keepHolding(out, start);
      return;
    }
    Layer.Groups last = seekLast();
    Object value = last == null ? null : last.value();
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
  public List<Datom> firstFacts(int wanted) {
    long retractions = 0;
    for (Layer.Groups groups = newest; groups != null; groups = groups.older) {
      retractions += groups.a == a ? groups.mostRetractions() : 0;
    }
    List<Datom> facts = new ArrayList<>();
    addLowChanges(newest, wanted + retractions, facts);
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

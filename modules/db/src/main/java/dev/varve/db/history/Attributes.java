package dev.varve.db.history;

import dev.varve.db.Datoms;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Walks the attributes of one entity of a {@link History}, across its layers, as of t. */
public final class Attributes {
  private final Layer.Groups newest;
  private final long t;
  private final Schema schema;
  private int a = -1;

  Attributes(Layer.Groups newest, long t, Schema schema) {
    this.newest = newest;
    this.t = t;
    this.schema = schema;
  }

  /** Moves to the next attribute that exists at t, or returns null. It may have no value then. */
  public @Nullable Attribute next() {
    while (true) {
      int lowest = Layer.Groups.END;
      for (Layer.Groups groups = newest; groups != null; groups = groups.older) {
        if (groups.a == a) {
          groups.next();
        }
        lowest = Math.min(lowest, groups.a);
      }
      a = lowest;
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
      addChanges(newest, out);
      Datoms.keepHolding(out, start);
      return;
    }
    Layer.Groups last = seekLast();
    Object value = last == null ? null : last.value();
    if (last != null && value != null) {
      out.add(last.datom(value));
    }
  }

  private Layer.@Nullable Groups seekLast() {
    Layer.Groups groups = newest;
    while (groups != null && !(groups.a == a && groups.seekLast(t))) {
      groups = groups.older;
    }
    return groups;
  }

  private void addChanges(Layer.Groups groups, List<Datom> out) {
    if (groups.older != null) {
      addChanges(groups.older, out);
    }
    if (groups.a == a) {
      groups.changes(-1, t, out);
    }
  }
}

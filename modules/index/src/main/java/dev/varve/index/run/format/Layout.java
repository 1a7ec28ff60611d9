package dev.varve.index.run.format;

import dev.varve.model.Attribute;
import dev.varve.model.Schema;
import java.util.List;

/** Says what a run does with each attribute. */
public final class Layout {
  private static final int REF = 1;
  private static final int IN_AVET = 2;
  private static final int SINGLE = 4;
  private static final int UNIQUE = 8;

  private final byte[] flags;

  private Layout(int attributes) {
    flags = new byte[attributes];
  }

  /** Returns the layout of a new run. */
  public static Layout of(Schema schema) {
    List<Attribute> attributes = schema.attributes();
    Layout layout = new Layout(attributes.getLast().id() + 1);
    for (Attribute next : attributes) {
      layout.set(next.id(), next.isRef(), next.indexed(), !next.everMany(), next.isUnique());
    }
    return layout;
  }

  public static Layout of(List<AttributeStats> attributes) {
    Layout layout = new Layout(attributes.isEmpty() ? 0 : attributes.getLast().a() + 1);
    attributes.forEach(stats -> layout.set(stats.a(), stats.ref(), stats.inAvet(), false, false));
    return layout;
  }

  private void set(int a, boolean ref, boolean inAvet, boolean single, boolean unique) {
    flags[a] =
        (byte)
            ((ref ? REF : 0)
                | (inAvet ? IN_AVET : 0)
                | (single ? SINGLE : 0)
                | (unique ? UNIQUE : 0));
  }

  public boolean holds(Order order, int a) {
    return switch (order) {
      case EAVT, AEVT -> true;
      case AVET -> has(a, IN_AVET);
      case VAET -> has(a, REF);
    };
  }

  /** Tells whether the attribute has always been single-valued. */
  public boolean single(int a) {
    return has(a, SINGLE);
  }

  public boolean unique(int a) {
    return has(a, UNIQUE);
  }

  private boolean has(int a, int flag) {
    return a < flags.length && (flags[a] & flag) != 0;
  }
}

package dev.varve.db.history;

import dev.varve.model.Attribute;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What holds for one entity as of some t, one attribute after another. For one thread. */
public interface Holdings {
  /** The attribute after the last. */
  int END = Integer.MAX_VALUE;

  /** Moves to the next higher attribute, and returns its id. It may have no value, or not exist. */
  int next();

  /** Returns the value of the current attribute, which is single-valued, or null. */
  @Nullable Object value(Attribute attribute);

  /** Returns a page of the current attribute's values, in order, as a list of the caller's own. */
  List<Object> values(Attribute attribute, int offset, int limit);
}

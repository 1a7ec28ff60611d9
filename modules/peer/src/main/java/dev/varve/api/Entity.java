package dev.varve.api;

import dev.varve.model.Keyword;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One entity of one database value, read as it is asked for. */
public interface Entity {
  long id();

  /**
   * Returns an attribute's value, or null if it has none. A ref is an {@link Entity}, or a keyword
   * if it has an ident. A many-valued attribute is a list. {@code "claim/_notes"} follows refs
   * backwards.
   */
  @Nullable Object get(Object attribute);

  /** Returns the attributes that have a value. */
  List<Keyword> attributes();
}

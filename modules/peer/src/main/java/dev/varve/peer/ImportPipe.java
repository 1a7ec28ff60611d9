package dev.varve.peer;

import dev.varve.api.ImportItem;
import java.util.Iterator;

/** Items that come over time. An import saves those that have come whenever the rest pause. */
public interface ImportPipe extends Iterator<ImportItem> {
  /**
   * Waits briefly for the next item or the end, and returns true if neither came. It then does so
   * until {@link #resume}.
   */
  boolean pauses();

  /** Waits for the next item or the end. */
  void resume();
}

package dev.varve.cli.imports;

import dev.varve.api.ImportItem;
import java.io.Closeable;
import java.util.OptionalLong;

/** The transactions of a command's files. Each iterator is a pass over them. */
public interface ImportSource extends Iterable<ImportItem>, Closeable {
  /** Tells whether it allows only one pass. */
  default boolean hasPipe() {
    return false;
  }

  /** Returns when the transaction that was read last arrived, if that was after the start. */
  default OptionalLong arrivedNs() {
    return OptionalLong.empty();
  }

  /** Tells the user what the last pass has had to change. */
  default void reportChanges() {}
}

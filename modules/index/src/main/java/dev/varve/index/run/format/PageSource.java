package dev.varve.index.run.format;

import dev.varve.index.run.RunRef;
import dev.varve.storage.Block;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A run from which filters and common values are read. */
public interface PageSource {
  RunRef ref();

  /** Starts to fetch the pages under a key. The supplier blocks, and ends with null. */
  Supplier<@Nullable Block> pages(Key prefix);
}

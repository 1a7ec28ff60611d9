package dev.varve.index.run.cache;

import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.PageSource;
import org.jspecify.annotations.Nullable;

/** An open run, as the caches know it. */
public interface FilteredRun extends PageSource {
  Iterable<AttributeStats> attributes();

  @Nullable FilterSlot filter(int a);
}

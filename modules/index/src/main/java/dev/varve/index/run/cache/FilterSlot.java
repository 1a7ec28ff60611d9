package dev.varve.index.run.cache;

import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.ValueFilter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The place of one attribute's filter in one run. */
public final class FilterSlot extends Residents.Slot<ValueFilter> {
  private static final Logger LOG = LoggerFactory.getLogger(FilterSlot.class);

  final AttributeStats stats;
  volatile @Nullable ValueFilter preloaded;
  volatile @Nullable FilterFile file;

  /** Whether its file could not be written or read, so that it has to be kept in the heap. */
  volatile boolean diskFailed;

  public FilterSlot(FilteredRun run, AttributeStats stats) {
    super(run, (long) stats.filterWords() * Long.BYTES);
    this.stats = stats;
  }

  /** Tells whether the filter is loaded and lacks a hash. */
  public boolean rulesOut(long hash, long nowNs) {
    FilterFile filed = file;
    if (filed != null) {
      try {
        return !filed.mayHold(hash);
      } catch (IOException e) {
        LOG.warn("The file of {} cannot be read, and is passed over: {}", this, e.toString());
        diskFailed = true;
        file = null;
      }
    }
    ValueFilter loaded = held(nowNs);
    return loaded != null && !loaded.mayHold(hash);
  }

  long wholeBytes() {
    return FilterWidths.bytes(stats, ValueFilter.GROUP_WORDS);
  }

  @Nullable ValueFilter held(long nowNs) {
    ValueFilter filter = preloaded;
    return filter != null ? filter : use(nowNs);
  }

  @Override
  protected ValueFilter read() {
    return ValueFilter.read(run, stats);
  }

  @Override
  protected long bytes(ValueFilter filter) {
    return filter.bytes();
  }

  @Override
  public String toString() {
    return "a filter of " + run;
  }
}

package dev.varve.transactor.refusals;

import dev.varve.index.refusal.KeyTable;
import java.time.Duration;

/**
 * The tunables of the store of refusals.
 *
 * @param filterBytes the memory for the tables' filters, which are narrowed to fit
 * @param pageBytes the size at which the journal's head becomes a page
 * @param flushPages how many pages make a table
 * @param keysPerPart the most keys that are planned for one segment
 * @param sweepEvery how often unused segments are deleted
 */
public record RefusalConfig(
    long filterBytes, int pageBytes, int flushPages, int keysPerPart, Duration sweepEvery) {
  public static RefusalConfig forHeap(long heap) {
    return new RefusalConfig(
        heap / 16, 16 << 10, 8, KeyTable.KEYS_PER_PART, Duration.ofSeconds(20));
  }
}

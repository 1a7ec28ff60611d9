package dev.varve.index.run;

import com.carrotsearch.hppc.LongArrayList;
import dev.varve.index.text.TextSearch;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Asks the full-text index which entities may have had a text that matches.
 *
 * @param most how many of them are worth having
 * @param room is told how many bytes the read holds, and may throw
 * @param work hears of steps that each cost about as much as a datom, and may throw
 */
public record TextRead(int a, TextSearch search, int most, LongConsumer room, LongConsumer work) {
  /**
   * What some runs propose.
   *
   * @param entities in no order, and with repeats
   * @param unindexed the runs that have texts and no index of them, which the caller must scan
   */
  public record Proposal(LongArrayList entities, List<RunRef> unindexed) {}
}

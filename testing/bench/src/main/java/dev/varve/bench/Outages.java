package dev.varve.bench;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the gaps in a run's commits, as its clients saw them, and how long each was felt. */
final class Outages {
  /** Acknowledgments are counted in slots this long. */
  static final int SLOT_MILLIS = 10;

  private static final int SECOND = 1000 / SLOT_MILLIS;
  private static final int SHORTEST_GAP = SECOND / 10;

  /** At a low rate, a silence is a gap only if so many writes were due in it. */
  private static final int LEAST_MISSED = 20;

  private static final int STEADY_SECONDS = 3;
  private static final double FULL_RATE = 0.95;
  private static final int BACKLOG = SECOND / 10;

  /**
   * A gap, with any others that came before the full rate did. Times are seconds from the last
   * acknowledgment before it, and null for what did not happen in the timed part of the run.
   *
   * @param at when it began, from the end of the warm-up
   * @param resumed when the next write was acknowledged
   * @param fullRate the start of three seconds with no gap, each with 95% of the planned commits
   * @param caughtUp when, at the full rate, the backlog was down to a tenth of a second's writes
   */
  record Outage(
      double at,
      int gaps,
      @Nullable Double resumed,
      @Nullable Double fullRate,
      @Nullable Double caughtUp) {}

  /** Running totals of the writes that were acknowledged, and due, before each slot. */
  private final long[] saved;

  private final double[] due;
  private final int slots;

  /** Takes the acknowledgments in each slot from the end of the warm-up to that of the run. */
  Outages(Plan plan, int[] acknowledged) {
    slots = acknowledged.length;
    saved = new long[slots + 1];
    due = new double[slots + 1];
    for (int slot = 0; slot < slots; slot++) {
      long ns = (plan.warmupSeconds() * 1000L + (long) slot * SLOT_MILLIS) * 1_000_000;
      saved[slot + 1] = saved[slot] + acknowledged[slot];
      due[slot + 1] = due[slot] + plan.stageAt(ns).writesPerSecond() / SECOND;
    }
  }

  List<Outage> find() {
    List<Outage> outages = new ArrayList<>();
    for (int start = nextGap(0); start < slots; ) {
      int resumed = nextAcknowledged(start);
      int steady = resumed;
      while (steady < slots && !isSteady(steady)) {
        steady++;
      }
      int gaps = 0;
      for (int gap = start; gap < steady; gap = nextGap(nextAcknowledged(gap))) {
        gaps++;
      }
      int caughtUp = steady;
      while (caughtUp < slots
          && saved[caughtUp] - saved[start] < due[Math.max(0, caughtUp - BACKLOG)] - due[start]) {
        caughtUp++;
      }
      outages.add(
          new Outage(
              (double) start / SECOND,
              gaps,
              since(start, resumed),
              since(start, steady),
              since(start, caughtUp)));
      start = nextGap(steady);
    }
    return outages;
  }

  private @Nullable Double since(int start, int slot) {
    return slot < slots ? (double) (slot - start) / SECOND : null;
  }

  private int nextAcknowledged(int from) {
    int slot = from;
    while (slot < slots && saved[slot + 1] == saved[slot]) {
      slot++;
    }
    return slot;
  }

  private int nextGap(int from) {
    return nextGap(from, slots);
  }

  /** Returns the first gap that starts in a range of slots, or the end of the range. */
  private int nextGap(int from, int to) {
    for (int slot = from; slot < to; ) {
      int end = nextAcknowledged(slot);
      if (end - slot >= SHORTEST_GAP && due[end] - due[slot] >= LEAST_MISSED) {
        return slot;
      }
      slot = end + 1;
    }
    return to;
  }

  private boolean isSteady(int from) {
    int to = from + STEADY_SECONDS * SECOND;
    if (to > slots || saved[from + 1] == saved[from]) {
      return false;
    }
    for (int slot = from; slot < to; slot += SECOND) {
      if (saved[slot + SECOND] - saved[slot] < FULL_RATE * (due[slot + SECOND] - due[slot])) {
        return false;
      }
    }
    return nextGap(from, to) == to;
  }
}

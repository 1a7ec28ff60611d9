package dev.varve.oracle;

import java.util.List;
import java.util.UUID;

/** SplitMix64, spelled out so that a seed means the same on every JDK. Not thread-safe. */
public final class Dice {
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  private long state;

  /** Starts a sequence that depends on every part of a key. */
  public Dice(long... key) {
    for (long part : key) {
      state = mix(state + GOLDEN + part);
    }
  }

  public long bits() {
    state += GOLDEN;
    return mix(state);
  }

  /** Returns a number from 0 up to but not including a positive bound. */
  public long below(long bound) {
    return Math.unsignedMultiplyHigh(bits(), bound);
  }

  public int index(int size) {
    return (int) below(size);
  }

  /** Returns a number in a range, both ends included. */
  public int between(int low, int high) {
    return low + index(high - low + 1);
  }

  /** Returns a number in [0, 1). */
  public double fraction() {
    return (bits() >>> 11) * 0x1p-53;
  }

  public boolean percent(double chance) {
    return fraction() * 100 < chance;
  }

  /** Returns a gap between the events of a Poisson process, with a mean of 1. */
  public double exponential() {
    return -StrictMath.log(1 - fraction());
  }

  public double gaussian() {
    return StrictMath.sqrt(2 * exponential()) * StrictMath.cos(2 * Math.PI * fraction());
  }

  public <T> T pick(List<T> choices) {
    return choices.get(index(choices.size()));
  }

  /** Returns a version 4 UUID. */
  public UUID uuid() {
    return new UUID((bits() & ~0xF000L) | 0x4000L, (bits() >>> 2) | Long.MIN_VALUE);
  }

  private static long mix(long value) {
    long z = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
    return z ^ (z >>> 31);
  }
}

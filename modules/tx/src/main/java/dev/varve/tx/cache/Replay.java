package dev.varve.tx.cache;

import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import java.util.BitSet;

/** The families of a {@link CurrentValueFile}, on their way through the log. For one thread. */
public final class Replay {
  final Families families;
  private final BitSet wanted;
  private final long startT;
  private final long lastT;
  private final long lastInstantMicros;
  private long nextFamily;
  private long t;
  private boolean ofThisHistory;

  Replay(CurrentValueCache.Cut start, long lastT, long lastInstantMicros) {
    this.families = start.families();
    this.wanted = start.wanted();
    this.nextFamily = start.nextFamily();
    this.startT = start.t();
    this.t = start.t();
    this.lastT = lastT;
    this.lastInstantMicros = lastInstantMicros;
  }

  /** Returns the t after which it wants to see every transaction. */
  public long afterT() {
    return Math.min(startT, lastT - 1);
  }

  /** Tells whether it has seen the file's last transaction, so that no family is ahead of it. */
  public boolean isLevel() {
    return ofThisHistory;
  }

  /** Takes transactions in order, and passes over those that it has. */
  public void apply(Frame frame) {
    if (frame.t() == lastT) {
      if (frame.instantMicros() != lastInstantMicros) {
        throw VarveException.corrupt("it has another transaction " + lastT + " than the log");
      }
      ofThisHistory = true;
    }
    if (frame.t() > t) {
      if (frame.t() != ++t) {
        throw VarveException.corrupt("transaction " + frame.t() + " came in the place of " + t);
      }
      nextFamily = families.apply(frame, nextFamily, wanted);
    }
  }

  long t() {
    return t;
  }
}

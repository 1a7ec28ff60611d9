package dev.varve.runtime;

/** A scheduled action. */
public interface Timer {
  /** Keeps the action from running, unless it has started. */
  void cancel();
}

package dev.varve.peer;

import dev.varve.api.Fact;
import java.util.Iterator;

/** A scan that may pass over any number of facts before the next that it gives. */
public interface Seeking extends Iterator<Fact> {
  /** Passes over a few, and tells whether the next fact, or the end, has been found. */
  boolean seek();
}

package dev.varve.relay.store;

import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Schema;
import java.util.List;
import java.util.Random;

/** Writes strings to families. */
public final class Changes {
  /** Any attribute of the built-in schema that holds one string will do. */
  public static final int A = BuiltIns.TX_REASON;

  private Changes() {}

  /** Adds a datom to its family, which starts empty if it is not held. Tells whether it is held. */
  public static boolean append(FamilyStore store, Datom datom) {
    return store.append(PackedDatoms.of(List.of(datom)), 0, 1, Schema.BUILT_IN, true) != null;
  }

  /** Returns text that compresses little. */
  static String noise(long seed, int length) {
    StringBuilder text = new StringBuilder(length);
    new Random(seed).ints(length, 1, 128).forEach(letter -> text.append((char) letter));
    return text.toString();
  }
}

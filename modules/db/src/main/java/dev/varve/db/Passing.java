package dev.varve.db;

import org.jspecify.annotations.Nullable;

/**
 * Walks the entities of a layer that a sieve lets through. For one thread.
 *
 * <p>In a long list they lie far apart, so each would miss the processor's cache in turn. They are
 * found in batches instead, and a batch's misses overlap.
 */
final class Passing {
  private static final int BATCH = 64;

  private final Layer layer;
  private final Sieve sieve;
  private final int[] places;
  private int unsieved;
  private int count;
  private int taken;

  Passing(Layer layer, Sieve sieve, long firstE) {
    this.layer = layer;
    this.sieve = sieve;
    unsieved = layer.ceiling(firstE);
    places = new int[sieve.equals(Sieve.OPEN) ? 1 : Math.min(BATCH, layer.entities.length)];
  }

  /** Returns the next entity, or one above all at the end. */
  long entity() {
    if (taken == count) {
      refill();
    }
    return taken < count ? layer.entities[places[taken]] : Long.MAX_VALUE;
  }

  /**
   * Opens an entity up to {@link #entity}, if the layer has it, and moves past it. One that the
   * sieve stopped here is read all the same, since this layer may undo what another has.
   */
  Layer.@Nullable Groups open(long e, Layer.@Nullable Groups older) {
    if (entity() == e) {
      return layer.groups(places[taken++], older);
    }
    int next = taken < count ? places[taken] : layer.entities.length;
    int place = next > 0 && layer.entities[next - 1] >= e ? layer.find(e) : -1;
    return place < 0 ? older : layer.groups(place, older);
  }

  private void refill() {
    taken = 0;
    count = 0;
    while (count < places.length
        && unsieved < layer.entities.length
        && (unsieved = sieve.leap(layer.entities, unsieved)) < layer.entities.length) {
      places[count++] = unsieved++;
    }
    if (count > 1) {
      layer.prefetch(places, count);
    }
  }
}

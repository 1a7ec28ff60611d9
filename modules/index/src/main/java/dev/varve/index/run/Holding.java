package dev.varve.index.run;

import dev.varve.model.Ids;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * What a stretch of time did to the entities that hold one value of one attribute, as bitmaps of
 * families. It is exact for each family's first member, and leaves out transactions. The bitmaps
 * are not to be changed.
 *
 * @param asserted the first members that were given the value
 * @param held those of them that still hold it at the end
 * @param released the first members that held it at the start, and lost it
 * @param parts the families in which another member was given it
 */
public record Holding(
    long afterT,
    long lastT,
    RoaringBitmap asserted,
    RoaringBitmap held,
    RoaringBitmap released,
    RoaringBitmap parts) {

  /** Returns a stretch in which nothing has happened yet. */
  public static Holding empty(long afterT, long lastT) {
    return new Holding(
        afterT,
        lastT,
        new RoaringBitmap(),
        new RoaringBitmap(),
        new RoaringBitmap(),
        new RoaringBitmap());
  }

  /** Notes a datom, while the stretch is being built. An entity's datoms come in order of time. */
  public void see(long e, boolean added) {
    if (Ids.isTransaction(e)) {
      return;
    }
    int family = (int) Ids.family(e);
    if (Ids.member(e) != 0) {
      if (added) {
        parts.add(family);
      }
    } else if (added) {
      asserted.add(family);
      held.add(family);
    } else if (!held.checkedRemove(family)) {
      released.add(family);
    }
  }

  /** Returns the first members that hold the value at the end, given those that did before. */
  public RoaringBitmap holdersAfter(RoaringBitmap before) {
    RoaringBitmap after = RoaringBitmap.andNot(before, released);
    after.or(held);
    return after;
  }

  /** Joins this stretch with the one that follows it. */
  public Holding then(Holding later) {
    RoaringBitmap lost = RoaringBitmap.andNot(later.released, held);
    lost.or(released);
    return new Holding(
        afterT,
        later.lastT,
        RoaringBitmap.or(asserted, later.asserted),
        later.holdersAfter(held),
        lost,
        RoaringBitmap.or(parts, later.parts));
  }

  public List<RoaringBitmap> bitmaps() {
    return List.of(asserted, held, released, parts);
  }

  /** Joins neighbours, given oldest first. */
  public static Holding joined(List<Holding> holdings) {
    return holdings.stream().reduce(Holding::then).orElseThrow();
  }
}

package dev.varve.db.lists;

import dev.varve.db.history.Sieve;
import dev.varve.index.run.Holding;
import dev.varve.model.Ids;
import dev.varve.model.Search;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The families in which an attribute has had one value, as bitmaps for a few dozen eras. Immutable.
 *
 * <p>For the first members of families it is exact at {@link #coversT}. At any earlier t it is
 * exact for those that neither gained nor lost the value in t's era, and lets the others through.
 *
 * @param eras from t = 0 to the start of {@code recent}
 * @param settled the first members that hold the value at the start of {@code recent}
 * @param parts the families in which another member held it before then
 * @param recent kept small, since it is copied whenever it grows
 * @param screen of {@code settled}
 */
public record Holders(
    List<Era> eras, RoaringBitmap settled, RoaringBitmap parts, Holding recent, Screen screen)
    implements Tenures {
  public static final Holders NONE =
      new Holders(List.of(), new RoaringBitmap(), new RoaringBitmap(), Holding.empty(0, 0));

  private static final int MOST_ERAS = 128;

  /** For each holder, now and in an era. */
  private static final int SCREEN_BITS = 16;

  private static final int ERA_SCREEN_BITS = 6;

  /** An era is closed once one holder in this many has changed. */
  private static final int CHANGES_PER_ERA = 32;

  /**
   * A stretch of time, with the holders at its start and those that it gained.
   *
   * @param coarse whether it gained so many that it is worth cutting up
   */
  public record Era(
      long afterT,
      long lastT,
      RoaringBitmap before,
      RoaringBitmap asserted,
      boolean coarse,
      Screen screen) {
    Era(long afterT, long lastT, RoaringBitmap before, RoaringBitmap asserted, boolean coarse) {
      this(afterT, lastT, before, asserted, coarse, new Screen(before, asserted, ERA_SCREEN_BITS));
    }
  }

  private Holders(List<Era> eras, RoaringBitmap settled, RoaringBitmap parts, Holding recent) {
    this(eras, settled, parts, recent, new Screen(settled, new RoaringBitmap(), SCREEN_BITS));
  }

  @Override
  public long coversT() {
    return recent.lastT();
  }

  /** Returns null for a t in {@link #recent}. */
  public @Nullable Era eraOf(long t) {
    return t >= recent.afterT() ? null : eras.get(placeOf(t));
  }

  /** Takes a t up to {@link #coversT}. */
  public Sieve at(long t) {
    if (t >= recent.afterT()) {
      boolean exact = t == coversT();
      RoaringBitmap gained = exact ? recent.held() : recent.asserted();
      IntPredicate kept = family -> screen.contains(family) && !recent.released().contains(family);
      return new Mesh(
          family ->
              (exact ? kept.test(family) : screen.contains(family))
                  || has(gained, family)
                  || has(parts, family)
                  || has(recent.parts(), family),
          family -> kept.test(family) || (exact && has(gained, family)));
    }
    int place = placeOf(t);
    Era era = eras.get(place);
    RoaringBitmap after = place + 1 < eras.size() ? eras.get(place + 1).before() : settled;
    return new Mesh(
        family -> era.screen().contains(family) || has(parts, family),
        family ->
            era.before().contains(family)
                && after.contains(family)
                && !era.asserted().contains(family));
  }

  private static boolean has(RoaringBitmap bitmap, int family) {
    return !bitmap.isEmpty() && bitmap.contains(family);
  }

  @Override
  public long heapBytes() {
    return heapBytes(eras) + screen.heapBytes() * 9 / 8 + parts.getLongSizeInBytes();
  }

  /** Goes on through the stretches that follow {@link #coversT}, keeping the eras within a size. */
  public Holders plus(List<Holding> later, long maxBytes) {
    Holders holders = this;
    for (Holding next : later) {
      holders = holders.plus(next, maxBytes);
    }
    return holders;
  }

  private Holders plus(Holding next, long maxBytes) {
    Holding joined = recent.then(next);
    long gained = joined.asserted().getLongCardinality();
    long changes = gained + joined.released().getLongCardinality();
    if (changes <= settled.getLongCardinality() / CHANGES_PER_ERA) {
      return new Holders(eras, settled, parts, joined, screen);
    }
    RoaringBitmap after = joined.holdersAfter(settled);
    after.trim();
    boolean coarse =
        gained > 2 * Math.max(settled.getLongCardinality(), after.getLongCardinality());
    List<Era> more = new ArrayList<>(eras);
    if (coarse && recent.afterT() < recent.lastT()) {
      // On its own the stretch is a whole run, whose eras may be stored.
      more.add(new Era(recent.afterT(), recent.lastT(), settled, recent.asserted(), false));
      more.add(
          new Era(
              next.afterT(), next.lastT(), recent.holdersAfter(settled), next.asserted(), true));
    } else {
      more.add(new Era(joined.afterT(), joined.lastT(), settled, joined.asserted(), coarse));
    }
    return new Holders(
        shrunk(more, maxBytes),
        after,
        RoaringBitmap.or(parts, joined.parts()),
        Holding.empty(next.lastT(), next.lastT()));
  }

  /** Puts shorter stretches in place of the era that they tile, if it is still here. */
  public Holders refined(List<Holding> shorter, long maxBytes) {
    int place = placeOf(shorter.getFirst().afterT());
    Era era = eras.get(place);
    if (era.afterT() != shorter.getFirst().afterT() || era.lastT() != shorter.getLast().lastT()) {
      return this;
    }
    List<Era> finer = new ArrayList<>(eras.subList(0, place));
    RoaringBitmap before = era.before();
    for (Holding next : shorter) {
      finer.add(new Era(next.afterT(), next.lastT(), before, next.asserted(), false));
      before = next.holdersAfter(before);
    }
    finer.addAll(eras.subList(place + 1, eras.size()));
    return new Holders(shrunk(finer, maxBytes), settled, parts, recent, screen);
  }

  /** Joins the two neighbours that are shortest together, for as long as there is too much. */
  private static List<Era> shrunk(List<Era> eras, long maxBytes) {
    while (eras.size() > MOST_ERAS || (eras.size() > 1 && heapBytes(eras) > maxBytes)) {
      int first = 0;
      for (int i = 1; i + 1 < eras.size(); i++) {
        first = lengthOfPair(eras, i) < lengthOfPair(eras, first) ? i : first;
      }
      Era later = eras.remove(first + 1);
      Era earlier = eras.get(first);
      RoaringBitmap asserted = RoaringBitmap.or(earlier.asserted(), later.asserted());
      eras.set(first, new Era(earlier.afterT(), later.lastT(), earlier.before(), asserted, false));
    }
    return eras;
  }

  private static long lengthOfPair(List<Era> eras, int first) {
    return eras.get(first + 1).lastT() - eras.get(first).afterT();
  }

  private int placeOf(long t) {
    return Search.first(eras.size(), place -> eras.get(place).lastT() > t);
  }

  private static long heapBytes(List<Era> eras) {
    long bytes = 0;
    for (Era era : eras) {
      bytes += 256 + era.screen().heapBytes();
    }
    return bytes;
  }

  private record Mesh(IntPredicate possible, IntPredicate certain) implements Sieve {
    @Override
    public boolean admits(long e) {
      return Sieve.alwaysPasses(e) || possible.test((int) Ids.family(e));
    }

    @Override
    public boolean vouchesFor(long e) {
      return Ids.member(e) == 0 && !Ids.isTransaction(e) && certain.test((int) Ids.family(e));
    }
  }
}

package dev.varve.db.novelty;

import dev.varve.model.Search;
import java.util.Arrays;

/**
 * The instants of the last million or so transactions that were appended, which outlive their
 * frames. Most dates that are asked about are recent, and these then cost no fetch. One thread
 * appends, and any may read.
 */
public final class RecentInstants {
  private static final int PAGE_BITS = 12;
  private static final int PAGE = 1 << PAGE_BITS;
  private static final int MOST_PAGES = 256;

  /** A place is written before {@link #lastT} covers it, and never again. */
  private record Pages(long firstT, long[][] micros) {
    long at(int place) {
      return micros[place >>> PAGE_BITS][place & (PAGE - 1)];
    }
  }

  private volatile Pages pages = new Pages(1, new long[0][]);
  private volatile long lastT;

  /** Forgets what it had unless this is the next transaction. */
  public void append(long t, long instantMicros) {
    Pages now = t == lastT + 1 ? pages : new Pages(t, new long[0][]);
    if (t - now.firstT == (long) now.micros.length * PAGE) {
      int dropped = now.micros.length == MOST_PAGES ? 1 : 0;
      long[][] more = Arrays.copyOfRange(now.micros, dropped, now.micros.length + 1);
      more[more.length - 1] = new long[PAGE];
      now = new Pages(now.firstT + (long) dropped * PAGE, more);
      pages = now;
    }
    int place = (int) (t - now.firstT);
    now.micros[place >>> PAGE_BITS][place & (PAGE - 1)] = instantMicros;
    lastT = t;
  }

  /** Finds the last transaction up to t that is at or before an instant, or returns -1. */
  public long tAt(long instantMicros, long upToT) {
    // Pages that are read after this hold everything from their first t up to it.
    if (upToT > lastT) {
      return -1;
    }
    Pages held = pages;
    int count = (int) Math.max(0, upToT - held.firstT + 1);
    int earlier = Search.first(count, place -> held.at(place) > instantMicros);
    return earlier == 0 ? -1 : held.firstT + earlier - 1;
  }
}

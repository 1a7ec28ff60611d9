package dev.varve.transactor;

import dev.varve.model.codec.Codec;
import dev.varve.runtime.Host;
import dev.varve.storage.Refs;
import dev.varve.transactor.VerdictPage.Packed;
import dev.varve.tx.TxProtocol;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What each refused request was told, and the highest attempt that each refused key had.
 * Thread-safe, though one task at a time may {@link #store}.
 *
 * <p>One ref has the newest verdicts, and a fixed number of pages take them over in bulk. A page
 * makes way only when there is no other room, and never within {@link TxProtocol#REFUSALS_KEPT} of
 * its last verdict. What finds no room must not be given as a verdict.
 *
 * <p>They are stored ahead of {@link Refusals}, whose first ref shuts earlier writers out. So what
 * an earlier writer still stores here is never heard of, and may be kept or overwritten.
 */
final class Verdicts {
  /**
   * One refusal.
   *
   * @param key the hash of that
   * @param request the hash of the key, the request's digest and the attempt
   * @param refusal what it was told, or nothing if that was too long to keep
   */
  record Verdict(long key, long request, long attempt, long moment, byte[] refusal) {
    /** Returns more than it takes of a page. */
    int weight() {
      return refusal.length + 4 * VerdictPage.NAME_BYTES;
    }
  }

  /** The pages that a process has read or written, so that a takeover has few to read. */
  static final class Shelf {
    private final AtomicReferenceArray<VerdictPage> pages = new AtomicReferenceArray<>(PAGES);

    /** Reads the pages that have changed. Blocks. */
    void refresh(Host host, Refs refs) {
      Head head = WritersRefs.decode(host.await(refs.peek(HEAD)), HEADS);
      for (int slot = 0; head != null && slot < PAGES; slot++) {
        page(
            head,
            slot,
            at -> WritersRefs.decode(host.await(refs.peek(name(at))), VerdictPage.CODEC));
      }
    }

    private VerdictPage page(Head head, int slot, IntFunction<@Nullable VerdictPage> read) {
      if (head.pages[slot] == VerdictPage.EMPTY.moment()) {
        return VerdictPage.EMPTY;
      }
      VerdictPage page = pages.get(slot);
      if (page == null || page.moment() != head.pages[slot]) {
        // A recovery may have lost it.
        page = Objects.requireNonNullElse(read.apply(slot), VerdictPage.EMPTY);
        pages.set(slot, page);
      }
      return page;
    }
  }

  /** Has the moment of each page, and the verdicts that are in none. */
  private record Head(int format, long epoch, long moment, long[] pages, Packed newest) {}

  private record Newest(List<Verdict> verdicts) {}

  private static final String HEAD = Refs.WRITERS + "verdicts";
  private static final Codec<Head> HEADS = Codec.of(Head.class);
  private static final Codec<Newest> NEWEST = Codec.of(Newest.class);
  private static final long KEPT_NS = TxProtocol.REFUSALS_KEPT.toNanos();

  /** Log members hold refs in memory, and copy them into each file of their journals. */
  private static final int PAGES = 32;

  private static final int CHUNK_BYTES = 64 << 10;

  /** With fewer pages free, verdicts are spaced out, so that some are given at all times. */
  private static final int PACED_BELOW = PAGES / 4;

  /** The space between them when one page is free. */
  private static final long TURN_NS = 16_000_000;

  private static final long BURST_NS = 1_000_000_000;

  private final WritersRefs refs;
  private final Shelf shelf;

  // Guarded by this.
  private final VerdictPage[] pages = new VerdictPage[PAGES];
  private final Deque<Verdict> newest = new ArrayDeque<>();
  private final Map<Long, Verdict> newestByName = new HashMap<>();
  private long newestBytes;
  private long lastMoment;
  private long confirmed;
  private long forgotten = Long.MIN_VALUE;
  private long nextTurn;

  private Verdicts(WritersRefs refs, Shelf shelf) {
    this.refs = refs;
    this.shelf = shelf;
    Arrays.fill(pages, VerdictPage.EMPTY);
  }

  /** Reads what earlier writers stored, once they are shut out. Blocks. */
  static Verdicts inherit(WritersRefs refs, Shelf shelf) {
    Verdicts verdicts = new Verdicts(refs, shelf);
    Head head = refs.read(HEAD, HEADS);
    if (head != null) {
      for (int slot = 0; slot < PAGES; slot++) {
        verdicts.put(slot, shelf.page(head, slot, at -> refs.read(name(at), VerdictPage.CODEC)));
      }
      head.newest.open(NEWEST).verdicts.forEach(verdicts::add);
      verdicts.confirm(head.moment);
    }
    return verdicts;
  }

  synchronized long lastMoment() {
    return Math.max(lastMoment, confirmed);
  }

  /** Returns the moment up to which any key may have been refused. */
  synchronized long forgotten() {
    return forgotten;
  }

  /** Returns the highest attempt of a key that was refused, or -1. */
  synchronized long highest(long key) {
    Verdict last = newestByName.get(key);
    long highest = last == null ? -1 : last.attempt;
    for (VerdictPage page : pages) {
      highest = Math.max(highest, page.highest(key));
    }
    return highest;
  }

  /** Returns what a request was told, which is nothing if that is not known. */
  synchronized byte[] refusal(long request) {
    Verdict last = newestByName.get(request);
    byte[] found = last == null ? null : last.refusal;
    for (int slot = 0; slot < PAGES && (found == null || found.length == 0); slot++) {
      found = pages[slot].refusal(request);
    }
    return found == null ? new byte[0] : found;
  }

  /** Takes a verdict if there is room for it. Moments rise. */
  synchronized boolean offer(Verdict verdict) {
    long free =
        IntStream.range(0, PAGES).filter(slot -> isFree(slot, verdict.moment)).count()
            - Math.ceilDiv(newestBytes + verdict.weight(), VerdictPage.FULL_BYTES);
    if (free <= 0 || (free < PACED_BELOW && nextTurn > verdict.moment)) {
      return false;
    }
    if (free < PACED_BELOW) {
      nextTurn = Math.max(nextTurn, verdict.moment - BURST_NS) + TURN_NS / free;
    }
    add(verdict);
    return true;
  }

  /** Tells whether any page could not make way at some moment. */
  synchronized boolean holdsRoomAt(long moment) {
    return IntStream.range(0, PAGES).anyMatch(slot -> !isFree(slot, moment));
  }

  /** As {@link Refusals#confirm}. */
  synchronized void confirm(long moment) {
    confirmed = Math.max(confirmed, moment);
  }

  /** Stores those that are confirmed. Blocks. After a failure, the next call starts over. */
  void store() {
    long moment;
    List<Verdict> due;
    synchronized (this) {
      moment = confirmed;
      due = newest.stream().takeWhile(verdict -> verdict.moment <= moment).toList();
    }
    while (chunkOf(due) < due.size()) {
      due = fillPage(due);
    }
    long[] moments;
    synchronized (this) {
      moments = Arrays.stream(pages).mapToLong(VerdictPage::moment).toArray();
    }
    Packed rest = Packed.of(NEWEST, new Newest(due));
    refs.replace(HEAD, HEADS, new Head(WritersRefs.FORMAT, refs.epoch, moment, moments, rest));
  }

  /** Moves whole chunks of the oldest verdicts to one page, and returns the others. */
  private List<Verdict> fillPage(List<Verdict> due) {
    int slot = 0;
    VerdictPage page;
    long horizon;
    synchronized (this) {
      int oldest = 0;
      for (int i = 1; i < PAGES; i++) {
        slot = pages[i].moment() > pages[slot].moment() ? i : slot;
        oldest = pages[i].moment() < pages[oldest].moment() ? i : oldest;
      }
      page = pages[slot];
      horizon = forgotten;
      if (page.isFull()) {
        slot = oldest;
        page = VerdictPage.EMPTY;
        horizon = isEmpty(slot) ? horizon : Math.max(horizon, pages[slot].moment());
      }
    }
    List<Verdict> rest = due;
    for (int size = chunkOf(rest); size < rest.size() && !page.isFull(); size = chunkOf(rest)) {
      page = page.with(rest.subList(0, size), refs.epoch, horizon);
      rest = rest.subList(size, rest.size());
    }
    refs.replace(name(slot), VerdictPage.CODEC, page);
    shelf.pages.set(slot, page);
    put(slot, page);
    drop(due.size() - rest.size());
    return rest;
  }

  /** Returns how many of these make one chunk. */
  private static int chunkOf(List<Verdict> verdicts) {
    int size = 0;
    for (int bytes = 0; size < Math.min(verdicts.size(), VerdictPage.CHUNK); size++) {
      if (bytes >= CHUNK_BYTES) {
        break;
      }
      bytes += verdicts.get(size).weight();
    }
    return size;
  }

  private synchronized void put(int slot, VerdictPage page) {
    pages[slot] = page;
    forgotten = Math.max(forgotten, page.forgotten());
    lastMoment = Math.max(lastMoment, page.moment());
  }

  private synchronized void add(Verdict verdict) {
    newest.add(verdict);
    newestBytes += verdict.weight();
    newestByName.merge(verdict.key, verdict, (a, b) -> a.attempt > b.attempt ? a : b);
    newestByName.put(verdict.request, verdict);
  }

  private synchronized void drop(int count) {
    for (int i = 0; i < count; i++) {
      Verdict verdict = newest.remove();
      newestBytes -= verdict.weight();
      newestByName.remove(verdict.key, verdict);
      newestByName.remove(verdict.request, verdict);
    }
  }

  private boolean isEmpty(int slot) {
    return pages[slot].chunks().isEmpty();
  }

  private boolean isFree(int slot, long moment) {
    return isEmpty(slot) || moment - pages[slot].moment() > KEPT_NS;
  }

  private static String name(int slot) {
    return HEAD + "/" + slot;
  }
}

package dev.varve.transactor.refusals;

import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.refusal.RefusalRefs.Batch;
import dev.varve.index.refusal.RefusalRefs.Head;
import dev.varve.index.refusal.RefusalRefs.Page;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The refusals that no table has yet, in refs and in memory. Thread-safe, though one task at a time
 * may {@link #append}. An append ends by setting the head, which a successor takes over first.
 */
final class RefusalJournal {
  /** The pages that are waiting for a table, and the number of the one that will follow them. */
  record Backlog(List<Page> pages, long nextPage) {}

  /** A flood of refusals writes 2 MB a second at most, so that it does not hold up commits. */
  private static final long REST_NS_PER_BYTE = 500;

  /** Clients that retry at once get 5,000 refusals a second, which leaves processors for others. */
  private static final long TURN_NS_PER_KEY = 200_000;

  private static final int KEY_BYTES = 22;

  private final Host host;
  private final WritersRefs refs;
  private final int pageBytes;
  private long restedNs;

  // Guarded by this.
  private final List<Page> pages = new ArrayList<>();
  private Head head;

  /** Reads the pages from some number on. Blocks. */
  RefusalJournal(Host host, WritersRefs refs, int pageBytes, Head found, long firstPage) {
    this.host = host;
    this.refs = refs;
    this.pageBytes = pageBytes;
    this.restedNs = host.nowNs();
    // A recovery may have put either number back.
    long next = Math.max(found.nextPage(), firstPage);
    this.head = new Head(next, found.batches());
    LongStream.range(Math.max(firstPage, next - RefusalRefs.PAGES), next)
        .mapToObj(RefusalRefs::page)
        .map(page -> refs.read(page.name()).thenApply(page::decode))
        .toList()
        .forEach(page -> pages.add(host.await(page)));
  }

  synchronized List<Batch> batches() {
    return Stream.concat(
            pages.stream().flatMap(page -> page.batches().stream()), head.batches().stream())
        .toList();
  }

  synchronized Backlog backlog() {
    return new Backlog(List.copyOf(pages), head.nextPage());
  }

  /** Frees pages that tables now have. */
  synchronized void drop(Backlog flushed) {
    pages.subList(0, flushed.pages.size()).clear();
  }

  synchronized boolean isFull() {
    return pages.size() == RefusalRefs.PAGES;
  }

  /** Waits until it may write again. */
  void rest() {
    host.await(host.delay(Duration.ofNanos(Math.max(0, restedNs - host.nowNs()))));
  }

  /** Stores a batch, for which there must be room. Blocks. It may be repeated after a failure. */
  void append(Batch batch) {
    long startNs = host.nowNs();
    Head before;
    synchronized (this) {
      before = head;
    }
    List<Batch> batches = Stream.concat(before.batches().stream(), Stream.of(batch)).toList();
    boolean turns = batches.stream().mapToInt(RefusalJournal::bytes).sum() >= pageBytes;
    Page page = new Page(batches);
    Head after =
        turns ? new Head(before.nextPage() + 1, List.of()) : new Head(before.nextPage(), batches);
    long written = turns ? refs.replace(RefusalRefs.page(before.nextPage()), page) : 0;
    written += refs.replace(RefusalRefs.HEAD, after);
    restedNs =
        startNs + Math.max(written * REST_NS_PER_BYTE, batch.keys().size() * TURN_NS_PER_KEY);
    synchronized (this) {
      head = after;
      if (turns) {
        pages.add(page);
      }
    }
  }

  private static int bytes(Batch batch) {
    return (batch.keys().size() + 1) * KEY_BYTES;
  }
}

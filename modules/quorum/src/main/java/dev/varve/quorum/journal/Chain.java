package dev.varve.quorum.journal;

import dev.varve.quorum.journal.JournalFormat.Place;
import dev.varve.quorum.protocol.LogRecord;
import dev.varve.quorum.protocol.Mark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One acceptor's log: where its records lie, where it ends and how much is committed. It does no
 * I/O. Committed neighbours share an index entry, so memory is a small fraction of the disk used.
 */
public final class Chain {
  /** The records in (afterT, last.t], which lie among other entries in a stretch of a file. */
  record Span(long afterT, Mark last, Place place) {}

  private final int spanBytes;
  private final NavigableMap<Long, Span> spans = new TreeMap<>();

  /** Sound records that damage has cut off from the log, by the hash that each follows. */
  private final Map<Long, Span> orphans = new HashMap<>();

  private Mark base;
  private Mark committed;
  private Mark mark;

  Chain(Mark base, int spanBytes) {
    this.spanBytes = spanBytes;
    this.base = base;
    this.committed = base;
    this.mark = base;
  }

  Mark base() {
    return base;
  }

  public Mark committed() {
    return committed;
  }

  public Mark mark() {
    return mark;
  }

  /** Tells whether a record ends at t with this hash, and nothing after it is committed. */
  boolean holds(long t, long hash) {
    Span span = spans.get(t);
    return t == committed.t()
        ? hash == committed.hash()
        : t > committed.t() && span != null && span.last.hash() == hash;
  }

  public boolean holds(Mark other) {
    return holds(other.t(), other.hash());
  }

  public boolean fits(LogRecord record) {
    return holds(record.after().t(), record.previousHash());
  }

  /** Adds a record that fits, in place of any that followed the one before it. */
  void link(LogRecord record, Place place) {
    if (!fits(record)) {
      throw new IllegalStateException(record.mark() + " does not fit a log that ends at " + mark);
    }
    spans.tailMap(record.after().t(), false).clear();
    mark = record.mark();
    if (!record.isWatermark()) {
      spans.put(mark.t(), new Span(record.after().t(), mark, place));
      adoptOrphans();
    }
  }

  void orphan(LogRecord record, Place place) {
    if (!record.isWatermark() && record.mark().t() > committed.t()) {
      orphans.put(record.previousHash(), new Span(record.after().t(), record.mark(), place));
    }
  }

  private void adoptOrphans() {
    for (Span next = orphans.remove(mark.hash());
        next != null && next.last.isAfter(mark);
        next = orphans.remove(mark.hash())) {
      mark = next.last;
      spans.put(mark.t(), next);
    }
  }

  void dropOrphans() {
    orphans.clear();
  }

  /** Takes in that a mark is committed, as far as that says anything about this log. */
  public void commit(Mark known) {
    Mark reached = known.epoch() == mark.epoch() && known.isAfter(mark) ? mark : known;
    if (!reached.position().isAfter(committed.position()) || !holds(reached)) {
      return;
    }
    for (Span span : List.copyOf(spans.subMap(committed.t(), false, reached.t(), true).values())) {
      Span before = spans.get(span.afterT);
      if (before != null && before.place.file() == span.place.file()) {
        int length = span.place.end() - before.place.offset();
        if (span.place.offset() >= before.place.end() && length <= spanBytes) {
          Place both = new Place(span.place.file(), before.place.offset(), length);
          spans.remove(span.afterT);
          spans.put(span.last.t(), new Span(before.afterT, span.last, both));
        }
      }
    }
    committed = reached;
  }

  /** Drops committed spans that end at or before t, and tells whether there were any. */
  boolean trim(long t) {
    NavigableMap<Long, Span> dropped = spans.headMap(Math.min(t, committed.t()), true);
    if (dropped.isEmpty()) {
      return false;
    }
    base = dropped.lastEntry().getValue().last;
    dropped.clear();
    return true;
  }

  /** Starts afresh from a committed mark that this log does not reach. */
  void restartAt(Mark newBase) {
    spans.clear();
    base = newBase;
    committed = newBase;
    mark = newBase;
    adoptOrphans();
  }

  /** Returns the first spans that end in (afterT, toT]: enough for so many bytes, or all. */
  List<Span> spans(long afterT, long toT, int maxBytes) {
    List<Span> found = new ArrayList<>();
    long bytes = 0;
    for (Span span : spans.tailMap(afterT, false).values()) {
      if (span.last.t() > toT || (bytes >= maxBytes && !found.isEmpty())) {
        break;
      }
      found.add(span);
      // Only part of the first span may be wanted.
      bytes += span.afterT < afterT && span.place.length() <= spanBytes ? 0 : span.place.length();
    }
    return found;
  }

  Set<Long> filesInUse() {
    return Stream.concat(spans.values().stream(), orphans.values().stream())
        .map(span -> span.place.file())
        .collect(Collectors.toSet());
  }

  public int indexSize() {
    return spans.size();
  }
}

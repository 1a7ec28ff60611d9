package dev.varve.transactor;

import dev.varve.index.refusal.HashSegment.Row;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replies that are too long for the {@link RefusalJournal}, on their way straight to the tables.
 * Thread-safe, though one task at a time may {@link #flush}.
 */
final class LongReplies {
  private static final class Entry {
    final long number;
    final Row reply;
    final CompletableFuture<Unit> stored = new CompletableFuture<>();
    @Nullable Long untilMicros;

    Entry(long number, Row reply) {
      this.number = number;
      this.reply = reply;
    }
  }

  /** With all that may wait beside it, such a reply fits in a segment. */
  static final int LONGEST_BYTES = 16 << 20;

  private static final int MOST_BYTES = 8 << 20;

  /** These bound the segments, and the keepers' room, that ten minutes of them take. */
  private static final long LEAST_REST_NS = Duration.ofSeconds(1).toNanos();

  private static final long REST_NS_PER_BYTE = 500;

  /** So much idle time counts towards later rests, so a few replies in a row need none. */
  private static final long MOST_CREDIT_NS = Duration.ofSeconds(20).toNanos();

  /** A refusal is final without its reply, so it does not wait long for the keepers. */
  private static final long PATIENCE_NS = Duration.ofSeconds(2).toNanos();

  private final Host host;
  private final ReplyExpiry expiry;
  private long restedNs;

  // Guarded by this.
  private final Map<Long, Entry> entries = new LinkedHashMap<>();
  private long bytes;

  LongReplies(Host host, ReplyExpiry expiry) {
    this.host = host;
    this.expiry = expiry;
    this.restedNs = host.nowNs() - MOST_CREDIT_NS;
  }

  /** Tells whether another would have to wait for longer than one rest. */
  synchronized boolean isFull() {
    return bytes >= MOST_BYTES || restedNs - host.nowNs() > LEAST_REST_NS;
  }

  synchronized void add(long number, Row reply) {
    Entry entry = new Entry(number, reply);
    if (entries.putIfAbsent(reply.hash(), entry) == null) {
      bytes += reply.value().length;
    }
  }

  synchronized Optional<Row> find(long hash) {
    return Optional.ofNullable(entries.get(hash)).map(entry -> entry.reply);
  }

  /** Completes once a reply is stored, or its caller can wait no longer. */
  synchronized CompletableFuture<Unit> mayBeGiven(long hash, OptionalLong byNs) {
    Entry entry = entries.get(hash);
    if (entry == null) {
      return Unit.done();
    }
    long leftNs = byNs.isPresent() ? byNs.getAsLong() - host.nowNs() : PATIENCE_NS;
    Duration patience = Duration.ofNanos(Math.clamp(leftNs, 0, PATIENCE_NS));
    return entry.stored.applyToEither(host.delay(patience), _ -> Unit.UNIT);
  }

  /**
   * Stores those whose refusals are in the journal, and tells whether there were any. Blocks.
   *
   * @param untilMicros when the journal's newest replies expire
   * @param write takes them by the date at which they expire
   */
  boolean flush(long upToNumber, long untilMicros, Consumer<Map<Long, List<Row>>> write) {
    List<Entry> due;
    synchronized (this) {
      due = entries.values().stream().filter(entry -> entry.number <= upToNumber).toList();
      if (due.isEmpty() || host.nowNs() - restedNs < 0) {
        return false;
      }
      long size = due.stream().mapToLong(entry -> entry.reply.value().length).sum();
      long creditNs = Math.min(host.nowNs() - restedNs, MOST_CREDIT_NS);
      restedNs = host.nowNs() - creditNs + Math.max(LEAST_REST_NS, size * REST_NS_PER_BYTE);
    }
    Map<Long, List<Row>> replies = new TreeMap<>();
    for (Entry entry : due) {
      long until = entry.untilMicros == null ? untilMicros : entry.untilMicros;
      entry.untilMicros = until;
      if (!expiry.hasPassed(until)) {
        replies.computeIfAbsent(until, _ -> new ArrayList<>()).add(entry.reply);
      }
    }
    if (!replies.isEmpty()) {
      write.accept(replies);
    }
    due.forEach(this::remove);
    due.forEach(entry -> entry.stored.complete(Unit.UNIT));
    return true;
  }

  private synchronized void remove(Entry entry) {
    entries.remove(entry.reply.hash());
    bytes -= entry.reply.value().length;
  }
}

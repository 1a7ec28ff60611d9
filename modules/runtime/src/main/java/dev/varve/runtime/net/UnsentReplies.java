package dev.varve.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A node's one budget for large replies that its callers have not taken yet. Thread-safe. */
final class UnsentReplies {
  /** Smaller ones are bounded by their connection, which stops reading while they wait. */
  static final int LARGE_BYTES = 1 << 20;

  /** A caller that takes longer over one reply is cut off, once others need the room. */
  static final Duration PATIENCE = Duration.ofSeconds(10);

  /** So is one that takes nothing for this long, which leaves their reads time to succeed. */
  static final Duration STALL = Duration.ofSeconds(1);

  private static final class Reply {
    final ChannelPromise sent;
    final int bytes;
    final long sinceNs;
    private long backlogBytes = -1;
    private long movedNs;

    Reply(ChannelPromise sent, int bytes, long sinceNs) {
      this.sent = sent;
      this.bytes = bytes;
      this.sinceNs = sinceNs;
    }

    synchronized boolean isOverdue(long atNs) {
      long backlog = sent.channel().bytesBeforeWritable();
      if (backlog != backlogBytes) {
        backlogBytes = backlog;
        movedNs = atNs;
      }
      return atNs - movedNs > STALL.toNanos() || atNs - sinceNs > PATIENCE.toNanos();
    }
  }

  private final long budgetBytes;
  private final LongConsumer report;
  private final LongSupplier nowNs;
  private final List<Reply> waiting = new ArrayList<>();
  private long heldBytes;

  /** Takes what hears how many bytes they hold. */
  UnsentReplies(long budgetBytes, LongConsumer report, LongSupplier nowNs) {
    this.report = report;
    this.budgetBytes = budgetBytes;
    this.nowNs = nowNs;
  }

  /** Returns the promise with which to write a reply, or null if there is no room for it. */
  @Nullable ChannelPromise admit(Channel channel, int bytes) {
    if (bytes < LARGE_BYTES) {
      return channel.voidPromise();
    }
    Reply reply = new Reply(channel.newPromise(), bytes, nowNs.getAsLong());
    List<Reply> inTheWay = add(reply);
    for (Reply other : inTheWay) {
      if (other.isOverdue(reply.sinceNs)) {
        other.sent.channel().close();
      }
    }
    return inTheWay.isEmpty() ? reply.sent.addListener(unused -> remove(reply)) : null;
  }

  /** Counts a reply, or returns those that leave no room for it. One alone always fits. */
  private synchronized List<Reply> add(Reply reply) {
    if (!waiting.isEmpty() && heldBytes + reply.bytes > budgetBytes) {
      return List.copyOf(waiting);
    }
    waiting.add(reply);
    heldBytes += reply.bytes;
    report.accept(heldBytes);
    return List.of();
  }

  private synchronized void remove(Reply reply) {
    waiting.remove(reply);
    heldBytes -= reply.bytes;
    report.accept(heldBytes);
  }
}

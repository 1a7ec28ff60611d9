package dev.varve.bench.floor;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A peer's transactions, which share one connection to the writer and are answered in order. With a
 * connection for each, a backlog in 500 peers would cost the writer thousands of handshakes and
 * threads just when it is behind. Thread-safe.
 */
public final class Commits {
  private final Pool writer;
  private @Nullable Line line;

  private static final class Line {
    final Link link;
    final Queue<CompletableFuture<byte[]>> awaited = new ConcurrentLinkedQueue<>();
    volatile boolean broken;

    Line(Link link) {
      this.link = link;
    }

    /** Those that wait on a broken line time out. */
    void listen() {
      try (link) {
        while (true) {
          byte[] reply = link.receive();
          awaited.remove().complete(reply);
        }
      } catch (IOException _) {
        broken = true;
      }
    }
  }

  Commits(Pool writer) {
    this.writer = writer;
  }

  /** Returns the t of a new transaction, once it is saved. */
  public long commit() {
    try {
      return ByteBuffer.wrap(send().get(Pool.LIMIT_MS, TimeUnit.MILLISECONDS)).getLong();
    } catch (IOException | InterruptedException | ExecutionException | TimeoutException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "the writer did not answer", e);
    }
  }

  private synchronized CompletableFuture<byte[]> send() throws IOException {
    if (line == null || line.broken) {
      line = new Line(writer.connect(Pool.LIMIT_MS));
      Thread.ofPlatform().daemon().start(line::listen);
    }
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    line.awaited.add(reply);
    line.link.ask(Link.Verb.COMMIT, 0, new byte[FloorNode.TRANSACTION_BYTES], 0);
    return reply;
  }
}

package dev.varve.bench.floor;

import dev.varve.model.VarveException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;

/** What a node of the floor does for a call. Thread-safe. */
public sealed interface FloorNode {
  /** The size of a mean transaction in the real feed. */
  int TRANSACTION_BYTES = 490;

  byte[] answer(Link.Verb verb, long number, byte[] bytes) throws IOException, InterruptedException;

  /** Answers reads from memory, and syncs what is appended. */
  final class Storage implements FloorNode {
    private static final long LOG_BYTES = 1 << 30;

    private final Facts facts = new Facts();
    private final FileChannel log;

    public Storage(Path data) throws IOException {
      log =
          FileChannel.open(
              Files.createDirectories(data).resolve("floor.log"),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }

    @Override
    public byte[] answer(Link.Verb verb, long number, byte[] bytes) throws IOException {
      if (verb != Link.Verb.APPEND) {
        return facts.of(number, bytes[Long.BYTES]);
      }
      if (log.position() > LOG_BYTES) {
        log.truncate(0);
      }
      log.write(ByteBuffer.wrap(bytes));
      log.force(false);
      return new byte[0];
    }
  }

  /** Saves transactions in groups, one group at a time, and feeds them to relays. */
  final class Writer implements FloorNode {
    private static final int LARGEST_BATCH = 4096;

    private final BlockingQueue<Link> waiting = new LinkedBlockingQueue<>();
    private final Executor replies = Executors.newSingleThreadExecutor();
    private final Progress saved = new Progress();

    public Writer(Servers servers) {
      Pool one = servers.storage().get(0);
      Pool other = servers.storage().get(1 % servers.storage().size());
      Thread.ofPlatform()
          .start(() -> {
            try {
              for (long t = 0; ; ) {
                List<Link> group = new ArrayList<>(List.of(waiting.take()));
                waiting.drainTo(group, LARGEST_BATCH);
                save(one, other, new byte[group.size() * TRANSACTION_BYTES]);
                long before = t;
                replies.execute(() -> acknowledge(group, before));
                t += group.size();
                saved.reach(t);
              }
            } catch (InterruptedException _) {
              // Nothing interrupts it.
            }
          });
    }

    /** Takes a transaction, whose t goes back on its link once it is saved. */
    void commit(Link from) {
      waiting.add(from);
    }

    /** Gives the feed. */
    @Override
    public byte[] answer(Link.Verb verb, long number, byte[] bytes)
        throws IOException, InterruptedException {
      long t = saved.await(number + 1);
      int count = (int) Math.min(t - number, LARGEST_BATCH);
      return ByteBuffer.allocate(count * TRANSACTION_BYTES).putLong(t).array();
    }

    private static void save(Pool one, Pool other, byte[] group) {
      while (true) {
        try {
          Link first = one.begin(Link.Verb.APPEND, 0, group, Pool.LIMIT_MS);
          try {
            other.finish(other.begin(Link.Verb.APPEND, 0, group, Pool.LIMIT_MS));
          } finally {
            one.finish(first);
          }
          return;
        } catch (IOException _) {
          LockSupport.parkNanos(100_000_000);
        }
      }
    }

    private static void acknowledge(List<Link> group, long before) {
      for (int i = 0; i < group.size(); i++) {
        try {
          group.get(i).reply(ByteBuffer.allocate(8).putLong(before + i + 1).array());
        } catch (IOException _) {
          // That peer has gone.
        }
      }
    }
  }

  /** Copies open claims out of memory. For a closed one it asks storage, and pays for decoding. */
  final class Relay implements FloorNode {
    private static final int RESULTS_IN_A_DECODING = 6;

    private final Facts facts = new Facts();
    private final Progress followed = new Progress();
    private final AtomicReference<Object> decoded = new AtomicReference<>("");
    private final List<Pool> storage;

    public Relay(Servers servers) {
      storage = servers.storage();
      Thread.ofPlatform()
          .start(() -> {
            for (long t = 0; ; ) {
              try {
                t =
                    ByteBuffer.wrap(servers.writer().call(Link.Verb.FEED, t, new byte[0]))
                        .getLong();
                followed.reach(t);
              } catch (VarveException _) {
                // The writer has not started, or has been idle.
                LockSupport.parkNanos(100_000_000);
              }
            }
          });
    }

    @Override
    public byte[] answer(Link.Verb verb, long number, byte[] bytes)
        throws IOException, InterruptedException {
      followed.await(ByteBuffer.wrap(bytes).getLong());
      if (verb == Link.Verb.OPEN) {
        return facts.of(number, bytes[Long.BYTES]);
      }
      byte[] claim = storage.get(Math.floorMod(number, storage.size())).call(verb, number, bytes);
      for (int i = 0; i < RESULTS_IN_A_DECODING; i++) {
        decoded.set(Facts.build(claim, bytes[Long.BYTES]));
      }
      return claim;
    }
  }
}

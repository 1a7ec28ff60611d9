package dev.varve.quorum.journal;

import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the journal's newest file back from the device. The state and the refs are served from
 * memory, so nothing else would find their damage before a restart. They are then written to a new
 * file. It is called on the acceptor's loop.
 */
public final class StateScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(StateScrubber.class);
  private static final int BYTES_PER_TICK = 64 << 10;
  private static final int TICKS_BETWEEN_PASSES = 100;
  private static final int DAMAGED = -1;

  private final Host host;
  private final Executor loop;
  private final Store store;
  private long file;
  private int offset;
  private int restTicks;
  private boolean reading;

  public StateScrubber(Host host, Executor loop, Store store) {
    this.host = host;
    this.loop = loop;
    this.store = store;
  }

  public void tick() {
    if (reading || --restTicks > 0) {
      return;
    }
    int size = store.journal().fileSize();
    if (file != store.newestFile()) {
      beginPass();
      return;
    }
    reading = true;
    long checked = file;
    int from = offset;
    store
        .journal()
        .durable()
        .thenCompose(_ -> host.spawn(() -> check(checked, from, size)))
        .thenAcceptAsync(end -> advance(end, size), loop)
        .whenCompleteAsync((_, _) -> reading = false, loop);
  }

  private void advance(int end, int size) {
    if (end == DAMAGED && file == store.newestFile() && !store.hasFailed()) {
      store.checkpoint();
    }
    if (end == DAMAGED || end >= size) {
      beginPass();
    } else {
      restTicks = (end - offset) / BYTES_PER_TICK;
      offset = end;
    }
  }

  private void beginPass() {
    file = store.newestFile();
    offset = 0;
    restTicks = TICKS_BETWEEN_PASSES;
  }

  private int check(long number, int from, int size) {
    String path = JournalFormat.path(number);
    try (Disk.LookupFile source = host.disk().openUncached(path)) {
      return JournalFormat.checkFrom(source::read, number, from, size, BYTES_PER_TICK);
    } catch (NoSuchFileException | EOFException removed) {
      // The journal looks for that itself.
      return size;
    } catch (IOException e) {
      LOG.warn("{} is damaged, so a new file is begun from memory: {}", path, e.getMessage());
      return DAMAGED;
    }
  }
}

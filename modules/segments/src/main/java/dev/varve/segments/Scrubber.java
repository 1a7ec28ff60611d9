package dev.varve.segments;

import dev.varve.model.VarveException;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.BlockDirectory;
import dev.varve.storage.segment.SegmentFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;

/** Reads every stored byte from the disk now and then, at a bounded rate, and reports damage. */
final class Scrubber implements AutoCloseable {
  private static final int PIECE_BYTES = 256 << 10;
  private static final int LEAST_COST_BYTES = 16 << 10;

  private final Host host;
  private final UUID database;
  private final SegmentConfig config;
  private final LocalSegmentStore localStore;
  private final Repairer repairer;
  private final Loop loop;
  private final LongAdder scrubbedBytes;

  Scrubber(
      Host host,
      UUID database,
      SegmentConfig config,
      LocalSegmentStore localStore,
      Repairer repairer) {
    this.host = host;
    this.database = database;
    this.config = config;
    this.localStore = localStore;
    this.repairer = repairer;
    this.loop = host.newLoop("segment-scrub");
    this.scrubbedBytes =
        host.metrics().counter("segment_scrubbed_bytes", "Bytes read to check them");
    loop.schedule(config.scrubPause(), this::startPass);
  }

  /** A pass starts anywhere, so that a node that restarts often still covers everything. */
  private void startPass() {
    List<SegmentId> ids = new ArrayList<>(localStore.segments());
    Collections.rotate(ids, host.random().nextInt(ids.size() + 1));
    step(ids.iterator());
  }

  private void step(Iterator<SegmentId> rest) {
    if (!rest.hasNext()) {
      loop.schedule(config.scrubPause(), this::startPass);
      return;
    }
    long pauseNs = scrub(rest.next()) * 1_000_000_000L / config.scrubBytesPerSecond();
    loop.schedule(Duration.ofNanos(pauseNs), () -> step(rest));
  }

  /** Reads one segment now, reports any damage, and returns what that cost in bytes. Blocks. */
  long scrub(SegmentId id) {
    long bytes = LEAST_COST_BYTES;
    try (Disk.LookupFile file = host.disk().openUncached(LocalSegmentStore.path(id))) {
      bytes = Math.max(bytes, file.size());
      check(new SegmentFile(database, id), file);
    } catch (IOException | VarveException e) {
      repairer.damaged(id, e.toString());
    }
    return bytes;
  }

  private void check(SegmentFile format, Disk.LookupFile file) throws IOException {
    SegmentFile.Head head = format.<IOException>readHead(file::read, file.size());
    BlockDirectory.Extent piece;
    int next = 0;
    do {
      piece = head.directory().select(new byte[0], null, next, PIECE_BYTES);
      byte[] blocks = file.read((long) head.bytes() + piece.offset(), piece.bytes());
      scrubbedBytes.add(blocks.length);
      if (format.soundBytes(next, blocks, 0) < blocks.length) {
        throw VarveException.corrupt("a block fails its checksum");
      }
      next += piece.blocks();
    } while (piece.more());
  }

  @Override
  public void close() {
    loop.close();
  }
}

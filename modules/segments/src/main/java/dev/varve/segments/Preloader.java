package dev.varve.segments;

import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.segments.OpenSegments.Segment;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.Keepers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/**
 * Brings into the page cache, again and again, the segments for which readers ask this node first.
 * Reads at random would take hours to do that, while puts and the scrub push pages out. A piece
 * that is there already costs next to nothing.
 *
 * <p>If not all fit, segments that share their shard go first, since they were placed together to
 * be read at short notice. Among those and among the rest, small ones go first.
 */
final class Preloader implements AutoCloseable {
  private static final int PIECE_BYTES = 256 << 10;
  private static final Duration BETWEEN_PIECES = Duration.ofMillis(8);
  private static final Duration BEFORE_FIRST_PASS = Duration.ofSeconds(10);
  private static final Duration BETWEEN_PASSES = Duration.ofMinutes(1);

  private record Sized(SegmentId id, long bytes) {}

  private record Piece(SegmentId id, long position, int bytes) {}

  private final Host host;
  private final SegmentConfig config;
  private final LocalSegmentStore localStore;
  private final Loop loop;
  private final LongAdder preloadedBytes;

  Preloader(Host host, SegmentConfig config, LocalSegmentStore localStore) {
    this.host = host;
    this.config = config;
    this.localStore = localStore;
    this.loop = host.newLoop("segment-preload");
    this.preloadedBytes =
        host.metrics().counter("segment_preloaded_bytes", "Bytes asked into the page cache");
    loop.schedule(BEFORE_FIRST_PASS, this::startPass);
  }

  private void startPass() {
    List<Sized> preferred = preferred();
    Map<Long, Integer> perShard = new HashMap<>();
    preferred.forEach(segment -> perShard.merge(segment.id.shard(), 1, Integer::sum));
    preferred.sort(
        Comparator.comparing((Sized segment) -> perShard.getOrDefault(segment.id.shard(), 0) == 1)
            .thenComparingLong(Sized::bytes));
    List<Piece> pieces = new ArrayList<>();
    long leftBytes = config.preloadBytes();
    for (Sized segment : preferred) {
      leftBytes -= segment.bytes;
      for (long at = 0; leftBytes >= 0 && at < segment.bytes; at += PIECE_BYTES) {
        pieces.add(new Piece(segment.id, at, (int) Math.min(PIECE_BYTES, segment.bytes - at)));
      }
    }
    step(pieces.iterator());
  }

  private List<Sized> preferred() {
    Keepers keepers = localStore.keepers();
    List<Sized> preferred = new ArrayList<>();
    for (SegmentId id : localStore.segments()) {
      if (keepers != null && keepers.owners(id.shard()).getFirst().name().equals(host.name())) {
        try (Segment segment = localStore.open.ifOpen(id)) {
          if (segment != null) {
            preferred.add(new Sized(id, segment.bytes));
          }
        }
      }
    }
    return preferred;
  }

  private void step(Iterator<Piece> rest) {
    if (!rest.hasNext()) {
      loop.schedule(BETWEEN_PASSES, this::startPass);
      return;
    }
    Piece piece = rest.next();
    try (Segment segment = localStore.open.ifOpen(piece.id)) {
      if (segment != null) {
        segment.file.prefetch(piece.position, piece.bytes);
        preloadedBytes.add(piece.bytes);
      }
    }
    loop.schedule(BETWEEN_PIECES, () -> step(rest));
  }

  @Override
  public void close() {
    loop.close();
  }
}

package dev.varve.index.refusal;

import dev.varve.runtime.Host;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Refused keys in {@link HashSegment}s, each of which has an equal range of hashes.
 *
 * @param keys about how many it has
 */
public record KeyTable(SegmentId.Job job, long keys) {
  /** So many keys make a segment of 3 MB. */
  public static final int KEYS_PER_PART = 1 << 17;

  private static final Comparator<RefusedKey> HIGHEST_LAST =
      Comparator.<RefusedKey>comparingLong(key -> key.name().hash() + Long.MIN_VALUE)
          .thenComparingLong(key -> key.name().check())
          .thenComparingLong(RefusedKey::level);

  /** Names one that is still to be written. */
  public static KeyTable plan(RandomGenerator random, long keys, int keysPerPart) {
    long parts = Math.max(1, Math.ceilDiv(keys, keysPerPart));
    return new KeyTable(RefusalJobs.draw(random, 64 - Long.numberOfLeadingZeros(parts - 1)), keys);
  }

  /** Describes one that was found on the keepers, as if each of its parts were full. */
  public static KeyTable found(SegmentId.Job job, int keysPerPart) {
    return new KeyTable(job, (long) keysPerPart << RefusalJobs.tag(job));
  }

  public int parts() {
    return 1 << RefusalJobs.tag(job);
  }

  public List<SegmentId> segments() {
    return RefusalJobs.segments(job, parts());
  }

  public SegmentId segmentOf(long hash) {
    return RefusalJobs.segment(job, partOf(hash));
  }

  /** Encodes those of some keys that belong in a part, each at its highest level. */
  public List<Block> encode(int part, List<RefusedKey> refused) {
    List<RefusedKey> own =
        refused.stream()
            .filter(key -> partOf(key.name().hash()) == part)
            .sorted(HIGHEST_LAST)
            .toList();
    List<HashSegment.Row> rows = new ArrayList<>();
    for (int i = 0; i < own.size(); i++) {
      if (i + 1 == own.size() || !own.get(i).name().equals(own.get(i + 1).name())) {
        rows.add(own.get(i).row());
      }
    }
    return HashSegment.encode(rows);
  }

  /** Reads what other tables have for one part of this one. Blocks. */
  public List<RefusedKey> gather(int part, List<KeyTable> others, Host host, SegmentReader reader) {
    long span = -1L >>> RefusalJobs.tag(job);
    long from = part * (span + 1);
    long to = from + span;
    List<BlockRequest> requests = new ArrayList<>();
    for (KeyTable other : others) {
      for (int at = other.partOf(from); at <= other.partOf(to); at++) {
        requests.add(HashSegment.rowsOf(RefusalJobs.segment(other.job, at), from, to));
      }
    }
    return HashSegment.rows(
            host.await(reader.read(requests, SegmentReader.Priority.SCAN)), from, to)
        .stream()
        .map(RefusedKey::of)
        .toList();
  }

  private int partOf(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, parts());
  }
}

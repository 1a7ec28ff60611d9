package dev.varve.transactor.refusals;

import dev.varve.index.refusal.HashSegment;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.run.format.ValueFilter;
import dev.varve.runtime.Host;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;

/**
 * The filters of the tables of refusals, which spare a key that was never refused a fetch. A
 * standby keeps them too. Past their memory, those of the largest tables are narrowed. Thread-safe.
 */
public final class RefusalFilters {
  /** A table, and how many words of each group of its filters are kept. */
  private static final class Share {
    final List<SegmentId> segments;
    final long wordBytes;
    int width = ValueFilter.GROUP_WORDS;

    Share(List<SegmentId> segments, long rows) {
      this.segments = segments;
      this.wordBytes = 1 + rows * HashSegment.FILTER_BYTES_PER_ROW / ValueFilter.GROUP_WORDS;
    }

    /** Returns the bytes that one word less would save, for each fetch that it would cause. */
    double gain() {
      return width == 0 ? 0 : wordBytes / ValueFilter.passes(width - 1);
    }
  }

  private static final int READ_AT_ONCE = 16;

  private final Host host;
  private final SegmentReader reader;
  private final long limitBytes;
  private final Map<SegmentId, ValueFilter> filters = new ConcurrentHashMap<>();

  /** What the process's budget leaves of the limit. */
  private volatile long roomBytes;

  public RefusalFilters(Host host, SegmentReader reader, long limitBytes) {
    this.host = host;
    this.reader = reader;
    this.limitBytes = limitBytes;
  }

  boolean mayHold(SegmentId segment, long hash) {
    ValueFilter filter = filters.get(segment);
    return filter == null || filter.mayHold(hash);
  }

  public long bytes() {
    return filters.values().stream().mapToLong(ValueFilter::bytes).sum();
  }

  /** Keeps the filter of a small segment that is about to be listed. */
  void add(SegmentId segment, List<Block> blocks) {
    filters.put(segment, HashSegment.filter(blocks));
  }

  /**
   * Drops and narrows filters to suit these tables, and then reads some that are missing, those of
   * small tables first. Tells whether it now has all. Blocks.
   */
  public boolean follow(List<KeyTable> tables, int mostReads) {
    Map<SegmentId, Integer> widths = widths(tables);
    filters.keySet().retainAll(widths.keySet());
    List<Map.Entry<SegmentId, Integer>> missing = new ArrayList<>();
    for (Map.Entry<SegmentId, Integer> wanted : widths.entrySet()) {
      ValueFilter held = filters.get(wanted.getKey());
      // Room for one more word comes and goes with each small table, and is not worth a read.
      if (held == null || held.width() < wanted.getValue() - 1) {
        missing.add(wanted);
      } else if (held.width() > wanted.getValue()) {
        filters.put(wanted.getKey(), held.narrowedTo(wanted.getValue()));
      }
    }
    missing.stream()
        .limit(mostReads)
        .gather(Gatherers.windowFixed(READ_AT_ONCE))
        .forEach(this::read);
    return missing.size() <= mostReads;
  }

  private void read(List<Map.Entry<SegmentId, Integer>> wanted) {
    var reads =
        wanted.stream()
            .map(one ->
                RefusalTables.readUnlessGone(
                    reader, HashSegment.filterOf(one.getKey()), SegmentReader.Priority.SCAN))
            .toList();
    for (int i = 0; i < reads.size(); i++) {
      for (BlockRequest.Reply reply : host.await(reads.get(i))) {
        filters.put(
            wanted.get(i).getKey(),
            HashSegment.filter(reply.blocks()).narrowedTo(wanted.get(i).getValue()));
      }
    }
  }

  private Map<SegmentId, Integer> widths(List<KeyTable> tables) {
    List<Share> shares = new ArrayList<>();
    tables.forEach(table -> shares.add(new Share(table.segments(), table.keys())));
    shares.sort(Comparator.comparingLong(share -> share.wordBytes));
    long bytes = shares.stream().mapToLong(share -> share.wordBytes * share.width).sum();
    host.heap().cache("refusals", Math.min(limitBytes, bytes), room -> roomBytes = room);
    while (bytes > roomBytes) {
      Share best = shares.stream().max(Comparator.comparingDouble(Share::gain)).orElseThrow();
      best.width--;
      bytes -= best.wordBytes;
    }
    Map<SegmentId, Integer> widths = new LinkedHashMap<>();
    shares.stream()
        .filter(share -> share.width > 0)
        .forEach(share -> share.segments.forEach(segment -> widths.put(segment, share.width)));
    return widths;
  }
}

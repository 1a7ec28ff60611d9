package dev.varve.bench.replay;

import dev.varve.bench.replay.Traffic.Cause;
import dev.varve.bench.replay.Traffic.Count;
import dev.varve.oracle.Dice;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentReader;
import java.util.List;

/** Charges what one peer asks of storage to the work that it is doing. */
final class Meter {
  /** As many as the full load has. Shards are spread over them by a hash. */
  static final int STORAGE_NODES = 28;

  /** The first byte of a key in a run's filters. The manifest comes after them. */
  private static final int FILTER_SECTION = 8;

  final Traffic traffic = new Traffic();
  int second;
  Cause cause = Cause.UPKEEP;
  int rounds;

  private final InlineHost host;

  Meter(InlineHost host) {
    this.host = host;
  }

  void add(Count count, long amount) {
    traffic.add(second, cause, count, amount);
  }

  SegmentReader before(SegmentReader storage) {
    return (batch, priority) ->
        storage
            .read(batch, priority)
            .thenApply(replies -> {
              charge(batch, replies);
              return replies;
            });
  }

  private void charge(List<BlockRequest> batch, List<BlockRequest.Reply> replies) {
    boolean upkeep = host.isInBackground() || batch.getFirst().fromKey()[0] >= FILTER_SECTION;
    Cause payer = upkeep ? Cause.UPKEEP : cause;
    rounds += upkeep ? 0 : 1;
    long nodes =
        batch.stream()
            .map(request -> new Dice(request.segment().shard()).index(STORAGE_NODES))
            .distinct()
            .count();
    long bytes =
        replies.stream()
            .flatMap(reply -> reply.blocks().stream())
            .mapToLong(block -> block.payload().length)
            .sum();
    traffic.add(second, payer, Count.MESSAGES, nodes);
    traffic.add(second, payer, Count.REQUESTS, batch.size());
    traffic.add(second, payer, Count.BYTES, bytes);
  }
}

package dev.varve.feed;

import dev.varve.index.run.RunOpener;
import dev.varve.runtime.Address;
import dev.varve.runtime.FifoCache;
import dev.varve.runtime.Host;
import dev.varve.runtime.Rpc;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Hands a machine's peers the manifests of runs through its relay. They are all that such a peer
 * usually reads from keepers, and would otherwise cost it a connection to each.
 */
public final class Manifests {
  private static final long CACHE_BYTES = 64L << 20;
  private static final int ENTRY_BYTES = 256;

  record Page(SegmentId.Job job, int firstBlock) {
    BlockRequest request() {
      return RunOpener.manifestPage(job, firstBlock);
    }
  }

  static final Rpc<Page, BlockRequest.Reply> READ =
      Rpc.open("runs.manifest", Page.class, BlockRequest.Reply.class);

  private Manifests() {}

  /** Starts answering, on a relay. */
  public static void serve(Host host, SegmentReader segments) {
    FifoCache<Page, BlockRequest.Reply> pages =
        new FifoCache<>(CACHE_BYTES, Manifests::heapBytes, (_, _) -> {});
    host.network()
        .serve(
            READ,
            (_, page) -> {
              BlockRequest.Reply held = pages.get(page);
              return held != null
                  ? CompletableFuture.completedFuture(held)
                  : read(segments, page)
                      .thenApply(reply -> {
                        pages.merge(page, reply, (old, _) -> old);
                        return reply;
                      });
            });
  }

  /** Returns a peer's reader, with its reads of manifests sent to a relay. */
  public static SegmentReader through(
      Address relay, SegmentReader own, Host host, FeedConfig config) {
    RelayLink link = new RelayLink(host, relay, config.patience());
    return (requests, priority) -> {
      if (requests.size() != 1) {
        return own.read(requests, priority);
      }
      BlockRequest request = requests.getFirst();
      Page page = new Page(request.segment().job(), request.firstBlock());
      return isSame(request, page.request())
          ? link.ask(READ, page, () -> read(own, page)).thenApply(List::of)
          : own.read(requests, priority);
    };
  }

  private static boolean isSame(BlockRequest one, BlockRequest other) {
    return one.segment().equals(other.segment())
        && Arrays.equals(one.fromKey(), other.fromKey())
        && Arrays.equals(one.toKey(), other.toKey());
  }

  private static CompletableFuture<BlockRequest.Reply> read(SegmentReader segments, Page page) {
    return segments
        .read(List.of(page.request()), SegmentReader.Priority.SHORT)
        .thenApply(List::getFirst);
  }

  private static int heapBytes(BlockRequest.Reply reply) {
    return ENTRY_BYTES + reply.blocks().stream().mapToInt(block -> block.payload().length).sum();
  }
}

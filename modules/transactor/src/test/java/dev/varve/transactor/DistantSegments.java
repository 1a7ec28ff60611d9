package dev.varve.transactor;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentReader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Segments whose answers take a while, so that reads can be seen to overlap. */
public final class DistantSegments implements SegmentReader {

  private final Host host;
  private final SegmentReader near;
  private int underWay;
  public int mostUnderWay;
  public boolean isDown;
  public Duration roundTrip = Duration.ofMillis(10);

  public DistantSegments(Host host, SegmentReader near) {
    this.host = host;
    this.near = near;
  }

  @Override
  public CompletableFuture<List<BlockRequest.Reply>> read(
      List<BlockRequest> requests, Priority priority) {
    if (isDown) {
      return CompletableFuture.failedFuture(
          new VarveException(ErrorCode.UNAVAILABLE, "no keeper answers"));
    }
    mostUnderWay = Math.max(mostUnderWay, ++underWay);
    CompletableFuture<SegmentReader> reached = new CompletableFuture<>();
    host.schedule(
        roundTrip,
        () -> {
          underWay--;
          reached.complete(near);
        });
    return reached.thenCompose(reader -> reader.read(requests, priority));
  }
}

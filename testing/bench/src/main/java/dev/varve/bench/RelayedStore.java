package dev.varve.bench;

import dev.varve.feed.FeedConfig;
import dev.varve.feed.LocalRelay;
import dev.varve.feed.RunsServer;
import dev.varve.index.root.StoredDatabase;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunOpener;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Runs;
import dev.varve.model.Batch;
import dev.varve.model.Position;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.LocalNetwork;
import dev.varve.runtime.Role;
import dev.varve.storage.SegmentReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs that never change, behind a relay in this process. Messages are encoded as on the wire. */
final class RelayedStore implements AutoCloseable {
  private final Address address;
  private final Host relay;

  RelayedStore(LocalNetwork network, String name, SegmentReader segments, List<RunRef> runs) {
    address = new Address(name, 1);
    relay = network.host(name, Role.RELAY, address, null);
    Runs opened =
        relay.await(
            new RunOpener(relay, segments, RunConfig.forRelay(relay.heapBytes())).open(runs));
    RunsServer.start(
        relay, List.of(), new Fixed(opened), relay.newLoop("roots"), FeedConfig.defaults());
  }

  /** Returns a peer's own runs, with their short reads sent to the relay. */
  Runs before(Runs own, Host peer) {
    return peer.await(LocalRelay.at(address, new Fixed(own), peer, FeedConfig.defaults()).newest())
        .runs();
  }

  @Override
  public void close() {
    relay.close();
  }

  private record Fixed(Runs runs) implements StoredDatabase {
    @Override
    @SuppressWarnings("NullAway") // Short reads never look at the root.
    public CompletableFuture<Opened> newest() {
      return CompletableFuture.completedFuture(new Opened(null, runs));
    }

    @Override
    public CompletableFuture<Position> indexed() {
      return CompletableFuture.completedFuture(Position.start(true));
    }

    @Override
    public CompletableFuture<Batch> log(long afterT, int maxBytes) {
      throw new UnsupportedOperationException();
    }
  }
}

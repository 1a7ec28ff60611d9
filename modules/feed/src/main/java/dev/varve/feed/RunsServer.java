package dev.varve.feed;

import dev.varve.db.DbConfig;
import dev.varve.db.KnownValues;
import dev.varve.db.Lister;
import dev.varve.index.root.StoredDatabase;
import dev.varve.index.run.Listing;
import dev.varve.index.run.Runs;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Unit;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes short reads for the peers on this machine, through one large cache of blocks. Any failure
 * goes back to the peer, which then reads storage itself. Thread-safe.
 */
public final class RunsServer {
  /** Room for the values that lists show, of about half a million entities. */
  private static final long MOST_VALUE_BYTES = 256L << 20;

  /** A batch of up to so many reads is quick enough to make on the network thread. */
  private static final int FEW_READS = 8;

  private static final Codec<Listing.Value> VALUE = Codec.of(Listing.Value.class);

  private final Host host;
  private final StoredDatabase stored;
  private final KnownValues known;
  private final ReadGate gate;
  private volatile @Nullable Runs newest;
  private volatile boolean asked;
  private CompletableFuture<?> opening = Unit.done();
  private @Nullable Lister lister;

  private RunsServer(Host host, StoredDatabase stored) {
    this.known = new KnownValues(Math.min(MOST_VALUE_BYTES, host.heapBytes() / 16));
    this.host = host;
    this.stored = stored;
    this.gate = new ReadGate(host, "relay_read", "Time to make a peer's short reads");
  }

  /** Takes a loop on which to look for new roots, so that it mostly has one before its peers do. */
  public static void start(
      Host host, List<Cluster.Node> relays, StoredDatabase stored, Loop loop, FeedConfig config) {
    RunsServer server = new RunsServer(host, stored);
    host.network().serve(RunsProtocol.FETCH, (_, request) -> server.fetch(request));
    host.network()
        .serve(
            RunsProtocol.DATE,
            (_, date) ->
                server
                    .read(date.upToT(), runs -> runs.tAt(date.instantMicros()))
                    .thenApply(t -> Math.min(t, date.upToT())));
    StorageWatch watch = new StorageWatch(host, stored, config.patience().multipliedBy(3));
    host.network().serve(RunsProtocol.PROBE, (_, _) -> watch.probe());
    host.network().serve(RunsProtocol.LATEST, (_, request) -> server.latest(request));
    Homes homes = new Homes(host, relays, config);
    host.network()
        .serve(
            RunsProtocol.LIST,
            (_, listing) ->
                homes.ask(
                    Arrays.hashCode(VALUE.encode(listing.of())),
                    RunsProtocol.OWN_LIST,
                    listing,
                    () -> server.list(listing)));
    host.network().serve(RunsProtocol.OWN_LIST, (_, listing) -> server.list(listing));
    loop.every(
        config.rootPace().dividedBy(4),
        () -> {
          if (server.asked) {
            server.open();
          }
        });
  }

  private CompletableFuture<List<Runs.Fetched>> fetch(RunsProtocol.Fetch request) {
    long upToT = 0;
    for (Runs.Read read : request.reads()) {
      upToT = Math.max(upToT, read.upToT());
    }
    return read(
        upToT,
        runs ->
            request.reads().size() <= FEW_READS
                ? fetch(runs, request)
                : host.spawn(() -> fetch(runs, request)).thenCompose(reply -> reply));
  }

  private static CompletableFuture<List<Runs.Fetched>> fetch(
      Runs runs, RunsProtocol.Fetch request) {
    return runs.fetch(request.reads(), request.maxDatoms());
  }

  private CompletableFuture<RunsProtocol.Datoms> latest(RunsProtocol.Latest request) {
    return read(
            request.upToT(),
            runs ->
                host.spawn(() -> known.latest(runs, request.seeks(), request.upToT()))
                    .thenCompose(found -> found))
        .thenApply(RunsProtocol.Datoms::new);
  }

  private CompletableFuture<Listing.Found> list(Listing listing) {
    return read(listing.t(), runs -> host.spawn(() -> lister(runs).list(runs, listing)));
  }

  private synchronized Lister lister(Runs runs) {
    if (lister == null) {
      lister =
          new Lister(
              host,
              runs,
              () -> stored.newest().thenApply(StoredDatabase.Opened::runs),
              DbConfig.forLists(host.heapBytes()),
              known);
    }
    return lister;
  }

  private <T> CompletableFuture<T> read(long upToT, Function<Runs, CompletableFuture<T>> read) {
    return gate.pass(() -> reaching(upToT, 2).thenCompose(read));
  }

  /** A look that is under way may have begun before the peer's root existed, so it takes two. */
  private CompletableFuture<Runs> reaching(long t, int looks) {
    Runs runs = newest;
    if (runs != null && runs.indexedT() >= t) {
      return CompletableFuture.completedFuture(runs);
    }
    asked = true;
    return looks > 0
        ? open().thenCompose(_ -> reaching(t, looks - 1))
        : CompletableFuture.failedFuture(
            new VarveException(ErrorCode.NOT_READY, "no root has been found that reaches " + t));
  }

  private synchronized CompletableFuture<?> open() {
    if (opening.isDone()) {
      opening = stored.newest().thenAccept(opened -> newest = opened.runs());
    }
    return opening;
  }
}

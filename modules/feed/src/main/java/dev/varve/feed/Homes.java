package dev.varve.feed;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each list a home on one of the relays. Their caches then add up, and storage is asked once,
 * not once by each. Any relay gives the same answer, so they need not agree on who is there: a call
 * only ever goes to a relay that ranks higher for it. Thread-safe.
 */
final class Homes {
  /** This relay has no link. */
  private record Home(long nameHash, @Nullable RelayLink link) {}

  private final List<Home> homes = new ArrayList<>();

  Homes(Host host, List<Cluster.Node> relays, FeedConfig config) {
    homes.add(new Home(hash(host.name()), null));
    for (Cluster.Node relay : relays) {
      if (!relay.name().equals(host.name())) {
        homes.add(
            new Home(hash(relay.name()), new RelayLink(host, relay.address(), config.patience())));
      }
    }
  }

  /** Makes a call on its subject's home, or has it done here if that is this relay or is away. */
  <Q, R> CompletableFuture<R> ask(
      long subject, Rpc<Q, R> rpc, Q request, Supplier<CompletableFuture<R>> here) {
    RelayLink best = null;
    long highest = Long.MIN_VALUE;
    for (Home home : homes) {
      long rank = Hashing.komihash5_0().hashLongLongToLong(home.nameHash, subject);
      if (rank > highest) {
        highest = rank;
        best = home.link;
      }
    }
    return best == null ? here.get() : best.ask(rpc, request, here);
  }

  private static long hash(String name) {
    return Hashing.komihash5_0().hashCharsToLong(name);
  }
}

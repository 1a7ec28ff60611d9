package dev.varve.feed;

import dev.varve.index.run.Listing;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Gives each list to one of the relays, so that their caches add up and storage is asked for it
 * once, not once by each. That costs a round trip, where a cold list takes five or more. Any relay
 * gives the same answer, so they need not agree on who is there. Thread-safe.
 */
final class ListHomes {
  private static final Codec<Listing.Value> VALUE = Codec.of(Listing.Value.class);

  /** Null stands for this relay. */
  private final List<@Nullable RelayLink> links = new ArrayList<>();

  ListHomes(Host host, List<Cluster.Node> relays, FeedConfig config) {
    for (Cluster.Node relay : relays) {
      boolean self = relay.name().equals(host.name());
      links.add(self ? null : new RelayLink(host, relay.address(), config.patience()));
    }
  }

  /** Has a list made at its home, or here if that is this relay or is away. */
  CompletableFuture<Listing.Found> list(
      Listing listing, Supplier<CompletableFuture<Listing.Found>> here) {
    CRC32C hash = new CRC32C();
    hash.update(VALUE.encode(listing.of()));
    RelayLink home = links.isEmpty() ? null : links.get((int) (hash.getValue() % links.size()));
    return home == null ? here.get() : home.ask(RunsProtocol.OWN_LIST, listing, here);
  }
}

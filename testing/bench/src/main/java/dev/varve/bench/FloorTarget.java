package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.api.HistoryRequest;
import dev.varve.api.PeerStatus;
import dev.varve.bench.floor.Facts;
import dev.varve.bench.floor.Link;
import dev.varve.bench.floor.Pool;
import dev.varve.bench.floor.RelayChoice;
import dev.varve.bench.floor.Servers;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.model.Instants;
import dev.varve.model.TxResult;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.Tx;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;

/**
 * A peer of the {@link dev.varve.bench.floor floor}. Its answers have a claim's size, and no
 * meaning.
 */
final class FloorTarget implements Target {
  /** What a real peer finds in its own cache, when any peer may get any read. */
  private static final double CACHED_SHARE = 0.2;

  private static final double CLOSED_SHARE = 0.05;
  private static final int CACHED_CLAIMS = 5_500;
  private static final int RESULTS_IN_A_LIST = 8;

  private final Servers servers;
  private final int factBytes;
  private final RelayChoice<Pool> relay;
  private final AtomicReferenceArray<byte[]> cache = new AtomicReferenceArray<>(CACHED_CLAIMS);

  FloorTarget(Servers servers, int index, Scale scale) {
    factBytes = Facts.bytesEach(scale.pastTicks() * Scale.MEAN_FACTS_PER_WRITE);
    this.servers = servers;
    relay = RelayChoice.start(servers.relays(), index);
    for (int claim = 0; claim < CACHED_CLAIMS; claim++) {
      cache.set(claim, Facts.random(Facts.bytesOf(claim, factBytes)));
    }
  }

  @Override
  public TxResult transact(Tx tx) {
    return new TxResult(servers.commits().commit(), Instants.toMicros(Instant.now()), Map.of());
  }

  @Override
  public Found query(String edn, Object argument, Basis basis) {
    byte[] facts = fetch(argument.hashCode(), basis);
    return new Found(
        0, Stream.generate(() -> Facts.build(facts, factBytes)).limit(RESULTS_IN_A_LIST).toList());
  }

  @Override
  public Pulled pull(Claim claim, Basis basis) {
    return new Pulled(0, Facts.build(fetch(claim.hashCode(), basis), factBytes));
  }

  @Override
  public HistoryRequest.Page history(Claim claim, Basis basis) {
    return new HistoryRequest.Page(
        Facts.build(fetch(claim.hashCode(), basis), factBytes).size(), List.of(), null, List.of());
  }

  /** It takes no news, so only the read of an own write names a t. */
  @Override
  public long knownT() {
    return 0;
  }

  @Override
  public Optional<PeerStatus> status() {
    return Optional.empty();
  }

  @Override
  public Map<Cost, Long> costs() {
    return Map.of(
        Cost.RELAY_CALLS,
        servers.relays().stream().mapToLong(Pool::calls).sum(),
        Cost.BYTES_IN,
        servers.relays().stream().mapToLong(Pool::bytesIn).sum());
  }

  @Override
  public void close() {}

  private byte[] fetch(int claim, Basis basis) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    double luck = random.nextDouble() * (1 - Reads.OWN_WRITE_SHARE);
    boolean own = basis.minT() > 0;
    if (!own && luck < CACHED_SHARE) {
      return cache.get(Math.floorMod(claim, CACHED_CLAIMS));
    }
    Link.Verb verb = !own && luck < CACHED_SHARE + CLOSED_SHARE ? Link.Verb.CLOSED : Link.Verb.OPEN;
    byte[] request = ByteBuffer.allocate(9).putLong(basis.minT()).put((byte) factBytes).array();
    byte[] facts = relay.current().call(verb, claim, request);
    cache.set(random.nextInt(CACHED_CLAIMS), facts);
    return facts;
  }
}

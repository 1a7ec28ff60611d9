package dev.varve.audit.notary;

import dev.varve.audit.Turns;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.PublicKey;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The largest checkpoint that each notary is known to have signed with the present key. They tell
 * each other, and keep what they know on their own disks: storage that has been put back to an
 * earlier state would have forgotten it too.
 */
final class SignedSoFar {
  private static final Logger LOG = LoggerFactory.getLogger(SignedSoFar.class);
  static final String FOLDER = "signed";
  private static final String SUFFIX = ".checkpoint";
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** How long a signature waits for a silent notary, which is less than a peer waits for it. */
  private static final Duration PATIENCE = Duration.ofMillis(200);

  /** The same, for one without which it cannot sign. */
  private static final Duration LONG_PATIENCE = Duration.ofSeconds(2);

  private static final Duration SAVE_AGAIN_AFTER = Duration.ofSeconds(5);

  private record Signed(String signer, Checkpoint checkpoint) {}

  private record Known(List<Signed> all) {}

  private static final Rpc<Known, Known> SWAP =
      Rpc.restricted("notary.swap", Known.class, Known.class, Role.INDEXER);

  private final Host host;
  private final List<Cluster.Node> others;
  private final Disk disk;
  private final Supplier<PublicKey> key;
  private final Map<String, Checkpoint> largest = new ConcurrentHashMap<>();
  private final Map<String, Checkpoint> saved = new ConcurrentHashMap<>();
  private final Turns writes;

  /** Why something that it knows is not on its disk. */
  private volatile @Nullable String trouble;

  private volatile boolean passedOver;

  private SignedSoFar(Host host, Cluster cluster, Disk disk, Supplier<PublicKey> key) {
    this.host = host;
    this.others =
        cluster.nodes(Role.INDEXER).stream().filter(n -> !n.name().equals(host.name())).toList();
    this.disk = disk;
    this.key = key;
    this.writes = new Turns(host, "checkpoints");
  }

  /** Reads the disk, if there is one, and answers the other notaries from then on. */
  static SignedSoFar start(Host host, Cluster cluster, Disk disk, Supplier<PublicKey> key) {
    SignedSoFar signed = new SignedSoFar(host, cluster, disk, key);
    signed.writes.take(signed::load);
    host.metrics().watch(() -> signed.trouble);
    signed.keepSaving();
    // One that lacks the key can learn nothing, but the others may need its answer.
    host.network()
        .serve(SWAP, (_, theirs) -> signed.learn(theirs).handle((_, _) -> signed.known()));
    return signed;
  }

  /** Answers the other notaries for an indexer that signs nothing. */
  static void abstain(Host host) {
    host.network().serve(SWAP, (_, _) -> CompletableFuture.completedFuture(new Known(List.of())));
  }

  boolean hasOthers() {
    return !others.isEmpty();
  }

  /** Tells whether every file that an earlier process left could be read. Blocks. */
  boolean isWhole() {
    return host.await(writes.take(() -> !passedOver));
  }

  boolean isSaved() {
    return trouble == null;
  }

  /** Returns the checkpoints by signer. Blocks. */
  Map<String, Checkpoint> largest() {
    host.await(learn(new Known(List.of())));
    return new TreeMap<>(largest);
  }

  /** Keeps a checkpoint that this notary is about to give out. Blocks. */
  void add(Checkpoint own) {
    host.await(learn(new Known(List.of(new Signed(host.name(), own)))));
  }

  /** Tells the others what this notary knows, learns what they do, and names the silent. Blocks. */
  List<String> swap() {
    return swap(PATIENCE);
  }

  List<String> swapPatiently() {
    return swap(LONG_PATIENCE);
  }

  private List<String> swap(Duration patience) {
    Set<String> silent =
        new ConcurrentSkipListSet<>(others.stream().map(Cluster.Node::name).toList());
    List<CompletableFuture<Boolean>> calls =
        others.stream()
            .map(other ->
                host.network()
                    .call(other.address(), SWAP, known(), TIMEOUT)
                    .thenCompose(this::learn)
                    .handle((_, failure) -> failure == null && silent.remove(other.name())))
            .toList();
    host.awaitAtMost(patience, Unit.all(calls));
    return List.copyOf(silent);
  }

  private Known known() {
    return new Known(
        new TreeMap<>(largest)
            .entrySet().stream().map(one -> new Signed(one.getKey(), one.getValue())).toList());
  }

  private CompletableFuture<Unit> learn(Known news) {
    return writes.take(() -> {
      PublicKey present = key.get();
      largest.values().removeIf(checkpoint -> !present.signed(checkpoint));
      for (Signed one : news.all) {
        if (!one.checkpoint.equals(largest.get(one.signer)) && present.signed(one.checkpoint)) {
          largest.merge(one.signer, one.checkpoint, (a, b) -> b.size() > a.size() ? b : a);
        }
      }
      return saveAll();
    });
  }

  /** The next signature may be hours away. */
  private void keepSaving() {
    host.schedule(SAVE_AGAIN_AFTER, this::keepSaving);
    if (trouble != null) {
      host.spawn(() -> writes.take(this::saveAll));
    }
  }

  private Unit saveAll() {
    String why = null;
    for (Map.Entry<String, Checkpoint> one : new TreeMap<>(largest).entrySet()) {
      try {
        save(one.getKey(), one.getValue());
      } catch (IOException e) {
        why = "cannot keep what has been signed, and a restart would forget it: " + e;
      }
    }
    if (why != null && trouble == null) {
      LOG.warn("{} {}", host.name(), why);
    }
    trouble = why == null ? null : "it " + why;
    return Unit.UNIT;
  }

  private void save(String signer, Checkpoint checkpoint) throws IOException {
    if (!checkpoint.equals(saved.get(signer))) {
      disk.replace(
          FOLDER + "/" + signer + SUFFIX, checkpoint.toString().getBytes(StandardCharsets.UTF_8));
      saved.put(signer, checkpoint);
    }
  }

  private Unit load() throws IOException {

    for (String file : disk.list(FOLDER).stream().filter(f -> f.endsWith(SUFFIX)).toList()) {
      try {
        String text = new String(disk.readAll(FOLDER + "/" + file), StandardCharsets.UTF_8);
        largest.put(file.substring(0, file.length() - SUFFIX.length()), Checkpoint.parse(text));
      } catch (IOException | VarveException e) {
        passedOver = true;
        LOG.warn("Passing over {}/{}: {}", FOLDER, file, e.toString());
      }
    }
    saved.putAll(largest);
    return Unit.UNIT;
  }
}

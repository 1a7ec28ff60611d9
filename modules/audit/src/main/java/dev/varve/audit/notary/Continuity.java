package dev.varve.audit.notary;

import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.quorum.QuorumClient;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows whether the log has run without a break since this notary last heard from all the others.
 * If it has, whatever they have signed since is a part of it, and their silence hides nothing.
 */
final class Continuity {
  private static final Logger LOG = LoggerFactory.getLogger(Continuity.class);
  private static final String PATH = SignedSoFar.FOLDER + "/voters";
  private static final Duration PACE = Duration.ofSeconds(1);

  /** Indexers that start together take a moment to hear each other. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private record Voters(Map<String, Long> incarnations) {}

  private static final Codec<Voters> VOTERS = Codec.of(Voters.class);

  private final Host host;
  private final QuorumClient log;
  private final Disk disk;
  private final SignedSoFar signed;
  private volatile Map<String, Long> voters = Map.of();
  private Map<String, Long> saved = Map.of();
  private long vouchedNs;
  private volatile @Nullable String trouble;

  private Continuity(Host host, QuorumClient log, Disk disk, SignedSoFar signed) {
    this.host = host;
    this.log = log;
    this.disk = disk;
    this.signed = signed;
    this.vouchedNs = host.nowNs();
  }

  /** Follows the log's members for as long as the host runs, if there is another notary. */
  static Continuity start(Host host, QuorumClient log, Disk disk, SignedSoFar signed) {
    Continuity continuity = new Continuity(host, log, disk, signed);
    if (signed.hasOthers()) {
      host.metrics().watch(() -> continuity.trouble);
      host.spawn(continuity::follow);
    }
    return continuity;
  }

  /** Asks a quorum of the log group. Blocks. */
  boolean isUnbroken() {
    return host.await(log.hasRunSince(voters));
  }

  /** Says why a notary cannot sign while these others are silent. Its name goes in front. */
  static String mustHear(List<String> silent) {
    return "must first hear what %s signed, since the log may have been put back. Start each, or take it out of the cluster file if it is gone for good"
        .formatted(silent);
  }

  private Unit follow() {
    try {
      saved = signed.isWhole() ? VOTERS.decode(disk.readAll(PATH)).incarnations() : Map.of();
      voters = saved;
    } catch (IOException | RuntimeException e) {
      LOG.debug(
          "{} must hear from every notary, for want of {}: {}", host.name(), PATH, e.toString());
    }
    while (true) {
      try {
        step();
      } catch (IOException | VarveException e) {
        LOG.debug("{} cannot note the log's voters now: {}", host.name(), e.toString());
      }
      host.await(host.delay(PACE));
    }
  }

  /** Members that restart one at a time are vouched for by the rest. */
  private void step() throws IOException {
    Map<String, Long> now = new TreeMap<>(voters);
    now.putAll(host.await(log.voters()));
    List<String> awaited = now.equals(voters) || isUnbroken() ? List.of() : signed.swapPatiently();
    if (awaited.isEmpty()) {
      voters = now;
      vouchedNs = host.nowNs();
      trouble = null;
    } else if (host.nowNs() - vouchedNs > PATIENCE.toNanos()) {
      trouble = "it signs nothing, and " + mustHear(awaited);
    }
    if (!voters.equals(saved) && signed.isSaved()) {
      disk.replace(PATH, VOTERS.encode(new Voters(voters)));
      saved = voters;
    }
  }
}

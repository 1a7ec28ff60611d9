package dev.varve.faults;

import dev.varve.api.Basis;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.oracle.Dice;
import dev.varve.runtime.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hurts a cluster on this machine in rounds. A round has every kind of fault, in an order and with
 * victims and lengths that the seed decides. After each, every peer must work again unaided.
 *
 * <p>It stays within what Varve assumes: until the cluster says that it has recovered, only one
 * storage node of the three loses data.
 */
final class Nemesis {
  private static final Logger LOG = LoggerFactory.getLogger(Nemesis.class);
  private static final List<Role> ROLES =
      List.of(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER, Role.RELAY, Role.PEER);
  private static final int FLIPPED_SEGMENTS = 20;
  private static final Duration MISSED_WRITES = Duration.ofSeconds(9);
  private static final Duration DELETION = Duration.ofSeconds(1);
  private static final Duration TRYING = Duration.ofSeconds(5);
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

  private interface Fault {
    void inflict() throws IOException, InterruptedException;
  }

  private interface Signal {
    void await(String spared) throws IOException;
  }

  private final LocalCluster cluster;
  private final Workload workload;
  private final Dice dice;
  private final Duration longest;
  private final List<Pattern> flipped = new ArrayList<>();

  /** The storage node whose disk is at risk. */
  private String weak;

  private int revoked;

  /** Takes the longest time that a node is kept down or frozen. */
  Nemesis(LocalCluster cluster, Workload workload, long seed, Duration longest) {
    this.cluster = cluster;
    this.workload = workload;
    this.longest = longest;
    dice = new Dice(seed);
    weak = dice.pick(cluster.running(Role.STORAGE));
  }

  /** Runs one round, and returns what failed to recover. It stops at the first such fault. */
  List<String> round() throws IOException, InterruptedException {
    List<Fault> faults =
        new ArrayList<>(
            List.of(
                this::wipe,
                this::wipeInTurn,
                this::putBackOldDisk,
                this::flipBytes,
                this::killEverything,
                this::replace,
                this::forgetRevocation));
    faults.addAll(relayFaults());
    int offset = dice.between(1, ROLES.size() - 1);
    for (int i = 0; i < ROLES.size(); i++) {
      Role killed = ROLES.get(i);
      Role paused = ROLES.get((i + offset) % ROLES.size());
      faults.add(() -> killAndPause(victim(killed), victim(paused)));
    }
    return inflict(faults);
  }

  /** Says whether a finding of {@code varve verify} is about a copy that was damaged on purpose. */
  boolean caused(String finding) {
    return flipped.stream().anyMatch(damage -> damage.matcher(finding).find());
  }

  /** As {@link #round}, but hurts only relays and the writer. */
  List<String> relayRound() throws IOException, InterruptedException {
    return inflict(new ArrayList<>(relayFaults()));
  }

  private List<String> inflict(List<Fault> faults) throws IOException, InterruptedException {
    while (!faults.isEmpty()) {
      faults.remove(dice.index(faults.size())).inflict();
      List<String> stuck = workload.awaitRecovery();
      if (!stuck.isEmpty() || !cluster.exits().isEmpty()) {
        return stuck;
      }
      if (!Workload.eventually(this::readsGoThroughRelays)) {
        return List.of("reads do not go through the relays");
      }
    }
    return List.of();
  }

  /** Says whether each listed peer is back with its first relay, and relays are reading claims. */
  private boolean readsGoThroughRelays() {
    List<Double> claims =
        cluster.running(Role.RELAY).stream()
            .map(relay -> cluster.metric(relay, "relay_entities_rounds").orElse(0))
            .toList();
    if (claims.stream().allMatch(count -> count == 0)
        || cluster.running(Role.PEER).stream()
            .anyMatch(peer -> cluster.metric(peer, "peer_relays_passed").orElse(1) > 0)) {
      return false;
    }
    LOG.info("Requests for whole entities since each relay started: {}", claims);
    return true;
  }

  /** Each relay is hurt in turn, since each peer has its own order of them. */
  private List<Fault> relayFaults() {
    return List.of(this::loseRelaysInTurn, this::strandRelaysInTurn);
  }

  /** Peers turn to the other relay, then to storage, and then to a relay that has slept. */
  private void loseRelaysInTurn() throws IOException, InterruptedException {
    List<String> relays = cluster.running(Role.RELAY);
    for (List<String> pair : List.of(relays, relays.reversed())) {
      LOG.info("Pausing {}, and then killing {}", pair.getFirst(), pair.getLast());
      cluster.pause(pair.getFirst());
      linger();
      cluster.kill(List.of(pair.getLast()));
      linger();
      cluster.resume(pair.getFirst());
      cluster.start(pair.getLast());
      linger();
    }
  }

  /** A relay still answers its peers, but hears nothing, not even that the writer has changed. */
  private void strandRelaysInTurn() throws IOException, InterruptedException {
    for (String relay : cluster.running(Role.RELAY)) {
      LOG.info("Cutting {} off from all but its peers, and losing the writer", relay);
      cluster.link(relay).cut();
      linger();
      loseWriter();
      linger();
      cluster.link(relay).heal();
      linger();
    }
  }

  private void killAndPause(String killed, String paused) throws IOException, InterruptedException {
    LOG.info("Killing {} and pausing {}", killed, paused);
    cluster.kill(List.of(killed));
    cluster.pause(paused);
    linger();
    cluster.start(killed);
    linger();
    cluster.resume(paused);
  }

  private void wipe() throws IOException {
    LOG.info("Emptying the disk of {}", weak);
    cluster.kill(List.of(weak));
    Disks.wipe(cluster.data(weak));
    startWeakAndLoseWriter();
  }

  /** One node misses writes. The other two then lose their disks, each once the cluster agrees. */
  private void wipeInTurn() throws IOException, InterruptedException {
    awaitAllVoting();
    List<String> others = new ArrayList<>(cluster.running(Role.STORAGE));
    others.remove(weak);
    LOG.info("Freezing {}, and then emptying the disks of {} in turn", weak, others);
    cluster.pause(weak);
    Thread.sleep(MISSED_WRITES);
    cluster.resume(weak);
    awaitLeave(others.getFirst(), this::awaitRecoveredMetrics);
    emptyDisk(others.getFirst());
    awaitLeave(others.getLast(), name -> await("spare " + name, _ -> true, "can-lose", name));
    emptyDisk(others.getLast());
    awaitLeave(weak, this::awaitRecoveredMetrics);
  }

  private void emptyDisk(String name) throws IOException {
    cluster.kill(List.of(name));
    Disks.wipe(cluster.data(name));
    cluster.start(name);
  }

  private void awaitRecoveredMetrics(String spared) throws IOException {
    List<String> storage = cluster.running(Role.STORAGE);
    if (!Workload.eventually(() -> storage.stream().allMatch(cluster::reportsRecovery))) {
      throw new IOException("the metrics never said that " + spared + " could be spared");
    }
  }

  /** Waits for word that a node can be spared, and then requires the others to hold everything. */
  private void awaitLeave(String spared, Signal signal) throws IOException, InterruptedException {
    List<String> storage = cluster.running(Role.STORAGE);
    Set<String> older = new TreeSet<>();
    storage.forEach(name -> older.addAll(Disks.segments(cluster.data(name))));
    signal.await(spared);
    List<Set<String>> held =
        storage.stream()
            .filter(name -> !name.equals(spared))
            .map(name -> Disks.segments(cluster.data(name)))
            .toList();
    older.removeIf(file -> held.stream().allMatch(files -> files.contains(file)));
    // Those that were being deleted at that moment are soon gone everywhere.
    Thread.sleep(DELETION);
    Set<String> kept = new TreeSet<>();
    storage.forEach(name -> kept.addAll(Disks.segments(cluster.data(name))));
    older.retainAll(kept);
    if (!older.isEmpty()) {
      throw new IOException(spared + " was said to be spare while these lacked a copy: " + older);
    }
  }

  private void putBackOldDisk() throws IOException, InterruptedException {
    LOG.info("Putting back an old disk of {}", weak);
    copyWeakDisk();
    // With one of the others frozen, only the weak node and the third hold the newest commits.
    String behind =
        dice.pick(
            cluster.running(Role.STORAGE).stream().filter(name -> !name.equals(weak)).toList());
    cluster.pause(behind);
    linger();
    killWeakAndPutCopyBack();
    startWeakAndLoseWriter();
    cluster.resume(behind);
  }

  /** A peer starts while the only member that answers has a disk from before a revocation. */
  private void forgetRevocation() throws IOException, InterruptedException {
    String name = "leaked-" + ++revoked;
    LOG.info("Revoking the token {}, and putting back an older disk of {}", name, weak);
    awaitAllVoting();
    String token =
        cluster
            .command("token", "add", name, "--role", "read")
            .flatMap(printed -> printed.lines().filter(line -> line.matches("\\S+")).findFirst())
            .orElseThrow(() -> new IOException("could not add a token: see logs/command.log"));
    String peer = victim(Role.PEER);
    try (Target holder = cluster.client(peer, token)) {
      if (!Workload.eventually(() -> refusal(holder) == ErrorCode.INVALID)) {
        throw new IOException(peer + " never accepted the token " + name);
      }
      cluster.copyTokensToPeers();
      copyWeakDisk();
      await("revoke " + name, _ -> true, "token", "revoke", name);
      cluster.kill(List.of(peer));
      killWeakAndPutCopyBack();
      List<String> others = cluster.running(Role.STORAGE);
      cluster.kill(others);
      cluster.start(weak);
      cluster.start(peer);
      if (!Workload.eventually(
          () ->
              cluster.metric(weak, "log_member").isPresent()
                  && refusal(holder) != ErrorCode.UNAVAILABLE)) {
        throw new IOException(weak + " and " + peer + " did not both start");
      }
      long endNs = System.nanoTime() + TRYING.toNanos();
      while (System.nanoTime() - endNs < 0) {
        if (refusal(holder) == ErrorCode.INVALID) {
          throw new IOException(peer + " accepted the revoked token " + name);
        }
        Thread.sleep(BETWEEN_TRIES);
      }
      for (String other : others) {
        cluster.start(other);
      }
    }
  }

  /** Sends a malformed query, which needs no storage, and is invalid only if the token is taken. */
  private static ErrorCode refusal(Target client) {
    try {
      client.query("[:find]", 0, Basis.NEWEST);
      return ErrorCode.INTERNAL;
    } catch (VarveException e) {
      return e.code();
    }
  }

  private void copyWeakDisk() throws IOException {
    cluster.kill(List.of(weak));
    Disks.copy(cluster.data(weak), cluster.data(weak + ".old"));
    cluster.start(weak);
    awaitAllVoting();
  }

  private void killWeakAndPutCopyBack() throws IOException {
    cluster.kill(List.of(weak));
    Disks.wipe(cluster.data(weak));
    Files.move(cluster.data(weak + ".old"), cluster.data(weak));
  }

  private void flipBytes() throws IOException {
    awaitAllVoting();
    Path segments = cluster.data(weak).resolve("segments");
    if (!Workload.eventually(() -> !Disks.segments(cluster.data(weak)).isEmpty())) {
      throw new IOException(weak + " has no segment to damage");
    }
    cluster.kill(List.of(weak));
    List<String> files = new ArrayList<>(Disks.flipBytes(segments, FLIPPED_SEGMENTS, dice));
    files.addAll(Disks.flipBytes(cluster.data(weak).resolve("log"), 1, dice));
    LOG.info("Flipped a byte in {} of {}", files, weak);
    files.forEach(file ->
        flipped.add(Pattern.compile("^%s: .*\\b%s\\b".formatted(weak, Pattern.quote(file)))));
    startWeakAndLoseWriter();
  }

  private void killEverything() throws IOException {
    LOG.info("Killing everything");
    List<String> all = cluster.running();
    cluster.kill(all);
    for (String name : all) {
      cluster.start(name);
    }
  }

  private void replace() throws IOException {
    // A member that is lost while another has yet to rejoin is the one case for an operator.
    awaitAllVoting();
    LOG.info("Replacing {}, which is lost for good", weak);
    cluster.kill(List.of(weak));
    Disks.wipe(cluster.data(weak));
    String heir = cluster.addStorage();
    await("replace " + weak, _ -> true, "member", "replace", weak, "--name", heir);
    weak = heir;
  }

  /** A new writer must then find every commit, whatever the weak node tells it. */
  private void startWeakAndLoseWriter() throws IOException {
    cluster.start(weak);
    loseWriter();
  }

  private void loseWriter() throws IOException {
    String writer = victim(Role.TRANSACTOR);
    cluster.kill(List.of(writer));
    cluster.start(writer);
  }

  private void awaitAllVoting() throws IOException {
    await(
        "see every log member vote",
        list -> list.lines().filter(line -> line.contains(" voting")).count() == 3,
        "member",
        "list");
  }

  private void await(String goal, Predicate<String> reached, String... command) throws IOException {
    long deadlineNs = System.nanoTime() + Workload.RECOVERY.toNanos();
    while (cluster.command(command).filter(reached).isEmpty()) {
      if (System.nanoTime() - deadlineNs > 0) {
        throw new IOException("could not " + goal + ": see logs/command.log");
      }
    }
  }

  /** Of the transactors, the writer is the one worth hurting. */
  private String victim(Role role) {
    String drawn = dice.pick(cluster.running(role));
    return role == Role.TRANSACTOR ? Objects.requireNonNullElse(workload.writer(), drawn) : drawn;
  }

  private void linger() throws InterruptedException {
    Thread.sleep(longest.toMillis() / 4 + dice.below(longest.toMillis() / 4 + 1));
  }
}

package dev.varve.sim;

import static dev.varve.sim.Invariant.ACKNOWLEDGED_IS_DURABLE;
import static dev.varve.sim.Invariant.DATES_STAY_NEAR_THE_CLOCK;
import static dev.varve.sim.Invariant.ONE_HISTORY;
import static dev.varve.sim.Invariant.ONE_WRITER_AN_EPOCH;
import static dev.varve.sim.Invariant.PEERS_HEAR_ONLY_OF_COMMITS;
import static dev.varve.sim.Invariant.SETTLED_DATES_STAY;

import dev.varve.model.Batch;
import dev.varve.model.ByteReader;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.TxResult;
import dev.varve.runtime.Role;
import dev.varve.simhost.Parts;
import dev.varve.simhost.SimNetwork;
import dev.varve.simhost.SimWorld;
import dev.varve.tx.protocol.TxProtocol;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The one true history, learned from the wire: whatever any node shows to another as committed,
 * even in a message that is then lost. It is checked against the disks, and against all that has
 * been shown before.
 */
final class Ledger {
  /** The lead that storage allows, that of a clock which counts as right, and some slack. */
  private static final long MAX_LEAD_MICROS = 4_000_000;

  private record Synced(String node, String bytes) {}

  private final Referee referee;
  private final int majority;
  private final LongSupplier trueMicros;
  private final Consumer<Frame> onNext;
  private final List<Synced> synced = new ArrayList<>();
  private final Map<Long, Object> claimOfEpoch = new HashMap<>();
  private final Map<String, Map<Long, Frame>> proposed = new HashMap<>();
  private final NavigableMap<Long, Frame> frames = new TreeMap<>();
  private final Map<Long, Long> settledAfter = new HashMap<>();
  private Predicate<String> disowned = _ -> false;
  private long unbrokenT;
  private long shownT;
  private long proposedT;

  /** Takes who is to get each transaction, in order, once all before it are known. */
  Ledger(
      SimWorld world,
      Setup setup,
      Referee referee,
      LongSupplier trueMicros,
      Consumer<Frame> onNext) {
    this.referee = referee;
    this.majority = setup.majority();
    this.trueMicros = trueMicros;
    this.onNext = onNext;
    for (String node : setup.names(Role.STORAGE)) {
      world.disk(node).watch((path, bytes) -> durable(node, path, bytes));
    }
    SimNetwork network = world.network();
    network.watch("log.append", this::appended);
    for (String rpc : List.of("feed.poll", "log.read", "tx.sync", "tx.send")) {
      network.watch(rpc, this::answered);
    }
  }

  /** Returns the highest t that anyone has been shown. */
  long shownT() {
    return shownT;
  }

  /** Returns a t that nothing committed so far lies beyond. */
  long proposedT() {
    return proposedT;
  }

  @Nullable Frame frame(long t) {
    return frames.get(t);
  }

  /** Names the processes of a former group that runs by itself. What they say is no history. */
  void disown(Predicate<String> names) {
    disowned = names;
  }

  int epochs() {
    return claimOfEpoch.size();
  }

  void durable(String node, String path, byte[] bytes) {
    if (path.startsWith("log/")) {
      synced.add(new Synced(node, text(bytes)));
    }
  }

  /** Notes that someone was told that t is the last transaction up to a date. */
  void settled(long t, long micros, String by) {
    settledAfter.merge(t, micros, Math::max);
    Frame last = frames.get(t);
    Frame next = frames.get(t + 1);
    referee.require(
        SETTLED_DATES_STAY,
        (last == null || last.instantMicros() <= micros)
            && (next == null || next.instantMicros() > micros),
        "%s says that transaction %d is the last up to %d",
        by,
        t,
        micros);
    long leadMicros = micros - trueMicros.getAsLong();
    referee.require(
        DATES_STAY_NEAR_THE_CLOCK,
        leadMicros < MAX_LEAD_MICROS,
        "%s has settled a date %d ms ahead",
        by,
        leadMicros / 1000);
  }

  private void appended(SimNetwork.Message message, Object append, @Nullable Object reply) {
    if (reply != null || disowned.test(message.from())) {
      return;
    }
    Object claim = Parts.get(append, "beat.claim", Object.class);
    Object first = claimOfEpoch.computeIfAbsent(Parts.get(claim, "epoch", Long.class), _ -> claim);
    referee.require(
        ONE_WRITER_AN_EPOCH, first.equals(claim), "%s and %s both append", first, claim);
    ByteReader in = new ByteReader(Parts.get(append, "record.frames", byte[].class));
    while (in.remaining() > 0) {
      Frame frame = new Frame(in.readBytes());
      proposed.computeIfAbsent(message.from(), _ -> new HashMap<>()).put(frame.t(), frame);
      proposedT = Math.max(proposedT, frame.t());
    }
  }

  private void answered(SimNetwork.Message message, Object request, @Nullable Object reply) {
    String by = message.from();
    if (disowned.test(by)) {
      return;
    }
    switch (reply) {
      case null -> {}
      case Position position -> shown(position, by);
      case TxProtocol.Answer answer -> {
        if (answer.result() != null) {
          acknowledged(answer.result(), by);
        }
      }
      default -> {
        Batch batch = Parts.get(reply, "batch", Batch.class);
        if (batch != null) {
          batch.frames().forEach(frame -> shown(frame, PEERS_HEAR_ONLY_OF_COMMITS, by));
          shown(batch.end(), by);
        }
      }
    }
  }

  private void acknowledged(TxResult result, String by) {
    Frame known = frames.get(result.t());
    Frame frame = known != null ? known : proposed.getOrDefault(by, Map.of()).get(result.t());
    referee.require(
        ACKNOWLEDGED_IS_DURABLE,
        frame != null,
        "%s acknowledges %s, which it never appended",
        by,
        result);
    if (frame != null) {
      referee.require(
          ONE_HISTORY,
          TxResult.of(frame).equals(result),
          "%s acknowledges %s, and the log has %s",
          by,
          result,
          TxResult.of(frame));
      shown(frame, ACKNOWLEDGED_IS_DURABLE, by);
    }
  }

  private void shown(Position position, String by) {
    shownT = Math.max(shownT, position.t());
    settled(position.t(), position.settledMicros(), by);
  }

  private void shown(Frame frame, Invariant durability, String by) {
    long t = frame.t();
    Frame known = frames.putIfAbsent(t, frame);
    if (known != null) {
      referee.require(ONE_HISTORY, known.equals(frame), "%s shows a second transaction %d", by, t);
      return;
    }
    Set<String> holders = holders(frame);
    referee.require(
        durability,
        holders.size() >= majority,
        "%s shows transaction %d, which is synced only on %s",
        by,
        t,
        holders);
    long settled = settledAfter.getOrDefault(t - 1, Position.NEVER);
    referee.require(
        SETTLED_DATES_STAY,
        frame.instantMicros() > settled,
        "%s shows transaction %d at %d, after %d was settled",
        by,
        t,
        frame.instantMicros(),
        settled);
    shown(new Position(t, frame.instantMicros(), false), by);
    for (Frame next = frames.get(unbrokenT + 1); next != null; next = frames.get(unbrokenT + 1)) {
      unbrokenT++;
      onNext.accept(next);
    }
  }

  /** Returns the nodes that have synced a frame's bytes, stopping at a majority. */
  private Set<String> holders(Frame frame) {
    String bytes = text(frame.bytes());
    Set<String> holders = new TreeSet<>();
    for (int i = synced.size() - 1; i >= 0 && holders.size() < majority; i--) {
      if (synced.get(i).bytes().contains(bytes)) {
        holders.add(synced.get(i).node());
      }
    }
    return holders;
  }

  private static String text(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }
}

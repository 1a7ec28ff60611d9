package dev.varve.quorum.journal;

import dev.varve.model.VarveException;
import dev.varve.quorum.journal.Entry.Logged;
import dev.varve.quorum.journal.Entry.State;
import dev.varve.quorum.journal.Entry.Stored;
import dev.varve.quorum.journal.JournalFormat.Found;
import dev.varve.quorum.protocol.Damage;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.quorum.protocol.LogRecord;
import dev.varve.quorum.protocol.Mark;
import dev.varve.quorum.protocol.Registers;
import dev.varve.quorum.protocol.Registers.Register;
import dev.varve.quorum.protocol.Registers.Value;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Disk;
import dev.varve.storage.tail.Group;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a journal back: cuts off a torn tail, and works out what damage has cost. It blocks. */
public final class Replay {
  private static final Logger LOG = LoggerFactory.getLogger(Replay.class);

  /**
   * What the disk held.
   *
   * @param states how many states had been written
   */
  public record Result(
      State state, Damage damage, Chain chain, Registers refs, List<Long> files, long states) {
    /**
     * Deletes the files that hold nothing after t, before the trim is recorded, since a full disk
     * cannot record it. If it never is, the gap counts as damage and another member fills it.
     */
    public void shed(Disk disk, long t) throws IOException {
      if (chain.trim(t)) {
        Set<Long> inUse = chain.filesInUse();
        for (long file : files.subList(0, files.size() - 1)) {
          if (!inUse.contains(file)) {
            disk.delete(JournalFormat.path(file));
          }
        }
      }
    }
  }

  /**
   * The last group that can be read in a journal, or else the founding one.
   *
   * @param isRead false if no state can be read
   * @param isLatest false if bytes that cannot be read may name a later one
   */
  public record Membership(Group group, boolean isRead, boolean isLatest) {}

  private final Disk disk;
  private final Cluster cluster;
  private final boolean salvage;
  private final List<Long> files = new ArrayList<>();
  private final Map<Long, Value> values = new TreeMap<>();
  private State state;
  private long stateNumber;
  private long states;
  private Mark reached = Mark.ORIGIN;
  private Mark lastTrimmed = Mark.ORIGIN;
  private long committedT;
  private int lastLost;
  private boolean anyLost;

  private Replay(Disk disk, Cluster cluster, boolean salvage) throws IOException {
    this.salvage = salvage;
    files.addAll(JournalFormat.files(disk));
    this.disk = disk;
    this.cluster = cluster;
    this.state =
        new State(
            cluster.database(),
            Group.founding(cluster),
            Map.of(),
            0,
            Mark.ORIGIN,
            0,
            Map.of(),
            Damage.EMPTY);
  }

  /** Reads the journal of a node that is starting. It fails at a sector that cannot be read. */
  public static Result of(Disk disk, Cluster cluster, LogConfig config) throws IOException {
    Replay replay = new Replay(disk, cluster, false);
    replay.cutTornTail();
    return replay.run(config);
  }

  /** Reads a stopped node's journal, and leaves even a torn tail as it is. */
  static Result untouched(Disk disk, Cluster cluster) throws IOException {
    return new Replay(disk, cluster, false).run(LogConfig.defaults());
  }

  /** As {@link #untouched}, and takes a sector that cannot be read for damage. */
  static Result salvaged(Disk disk, Cluster cluster) throws IOException {
    return new Replay(disk, cluster, true).run(LogConfig.defaults());
  }

  /** Finds the group in what can be read of a journal as it lies. */
  public static Membership membership(Disk disk, Cluster cluster) throws IOException {
    Replay replay = new Replay(disk, cluster, true);
    replay.findState();
    return new Membership(
        replay.state.group(),
        replay.stateNumber > 0,
        !replay.anyLost || replay.endVouchesForState());
  }

  /** Every entry counts the states up to it, so the last one shows whether any is missing. */
  private boolean endVouchesForState() throws IOException {
    List<Found> entries = scan(files.getLast());
    return !entries.isEmpty()
        && lastLost < entries.getLast().place().end()
        && entries.getLast().states() == stateNumber;
  }

  private void findState() throws IOException {
    for (int i = files.size() - 1; i >= 0 && stateNumber == 0; i--) {
      for (Found found : scan(files.get(i))) {
        if (found.entry() instanceof State later) {
          state = later;
          stateNumber = found.states();
        }
      }
    }
  }

  private Result run(LogConfig config) throws IOException {
    findState();
    Chain chain = replayFrom(state.base(), config);
    // The tail is dropped by whole spans, so it may be cut where it is no longer needed.
    Mark needed = lastTrimmed;
    if (needed.t() > chain.mark().t() && needed.t() <= committedT) {
      Chain rest = replayFrom(needed, config);
      chain = reached.isAfter(rest.mark()) ? chain : rest;
    }
    Damage damage = state.damage();
    if (reached.isAfter(chain.mark()) || committedT > chain.mark().t()) {
      Mark furthest = reached.max(damage.reached());
      damage =
          new Damage(damage.parts(), furthest, Math.max(committedT, damage.committedT()))
              .with(Damage.LOG);
    }
    if (states > stateNumber) {
      damage = damage.with(Damage.PROMISES);
    }
    Registers refs = new Registers();
    for (Map.Entry<String, Register> ref : state.refs().entrySet()) {
      if (!restore(refs, ref.getKey(), ref.getValue())) {
        damage = damage.with("the ref " + ref.getKey());
      }
    }
    return new Result(state, damage, chain, refs, files, states);
  }

  private Chain replayFrom(Mark base, LogConfig config) throws IOException {
    Chain chain = new Chain(base, config.spanBytes());
    for (long file : files) {
      scan(file).forEach(found -> replay(found, chain));
    }
    return chain;
  }

  private void replay(Found found, Chain chain) {
    states = Math.max(states, found.states());
    switch (found.entry()) {
      case Logged(LogRecord record, Mark committed) -> {
        if (chain.fits(record)) {
          chain.link(record, found.place());
        } else {
          chain.orphan(record, found.place());
        }
        chain.commit(committed);
        reached = record.mark().t() < state.base().t() ? Mark.ORIGIN : record.mark();
        committedT = Math.max(committedT, committed.t());
        if (record.after().t() <= state.trimmedT()) {
          lastTrimmed = new Mark(record.mark().epoch(), record.after(), record.previousHash());
        }
      }
      case Stored(Value value) -> {
        if (state.refs().values().stream().anyMatch(ref -> Registers.refersTo(ref, value.id()))) {
          values.put(value.id(), value);
        }
      }
      case State _ -> {}
    }
  }

  /** Restores as much of a register as has survived, and tells whether its vote has. */
  private boolean restore(Registers refs, String name, Register saved) {
    Value accepted = values.getOrDefault(saved.acceptedId(), Value.ABSENT);
    Value chosen = values.getOrDefault(saved.chosenId(), Value.ABSENT);
    Register register = Register.EMPTY.promise(saved.promised()).choose(chosen);
    boolean intact = accepted.id() == saved.acceptedId();
    refs.put(
        name,
        intact ? register.accept(saved.accepted(), accepted) : register,
        List.of(accepted, chosen));
    return intact;
  }

  private void cutTornTail() throws IOException {
    if (files.isEmpty()) {
      return;
    }
    long last = files.getLast();
    int end = JournalFormat.untornEnd(scan(last));
    try (Disk.OpenFile file = disk.open(JournalFormat.path(last))) {
      if (file.size() > end) {
        LOG.info("cutting {} torn bytes off {}", file.size() - end, JournalFormat.path(last));
        file.truncate(end);
      }
      file.sync();
    }
    if (end == 0) {
      disk.delete(JournalFormat.path(files.removeLast()));
    }
    disk.syncDirectory(JournalFormat.DIRECTORY);
  }

  private byte[] read(String path) throws IOException {
    Salvage content = Salvage.read(disk, path);
    lastLost = content.lastLost();
    anyLost |= lastLost >= 0;
    if (lastLost >= 0 && !salvage) {
      throw new IOException(path + " has a sector that cannot be read, near byte " + lastLost);
    }
    return content.bytes();
  }

  private List<Found> scan(long file) throws IOException {
    List<Found> entries = JournalFormat.scan(file, 0, read(JournalFormat.path(file)));
    for (Found found : entries) {
      if (found.entry() instanceof State saved && !saved.database().equals(cluster.database())) {
        throw VarveException.invalid(
            "%s belongs to database %s, not %s"
                .formatted(JournalFormat.path(file), saved.database(), cluster.database()));
      }
    }
    return entries;
  }
}

package dev.varve.quorum.journal;

import dev.varve.model.Batch;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.quorum.protocol.Damage;
import dev.varve.quorum.protocol.LogRecord;
import dev.varve.quorum.protocol.Mark;
import dev.varve.quorum.protocol.Registers;
import dev.varve.quorum.protocol.Registers.Value;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Disk;
import dev.varve.storage.LogTail;
import dev.varve.storage.RefReader;
import dev.varve.storage.tail.Group;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * The log tail and refs of a group whose members have all stopped, read from their disks, which it
 * never changes. With every member in view there is nothing to vote on. Its calls block.
 */
public final class StoppedLog implements LogTail, RefReader {
  private record Member(Disk disk, Replay.Result held) {
    Chain chain() {
      return held.chain();
    }

    long era() {
      return held.state().group().era();
    }

    LogTail committed() {
      return (afterT, maxBytes) -> read(afterT, maxBytes, chain().committed().position());
    }

    CompletableFuture<Batch> read(long afterT, int maxBytes, Position end) {
      if (afterT < chain().base().t()) {
        return CompletableFuture.failedFuture(
            new VarveException(
                ErrorCode.GONE, "transaction " + (afterT + 1) + " has been trimmed"));
      }
      try {
        List<LogRecord> records = new ArrayList<>();
        for (Chain.Span span : chain().spans(afterT, end.t(), maxBytes)) {
          records.addAll(LogReader.load(disk, span));
        }
        return CompletableFuture.completedFuture(
            records.isEmpty()
                ? Batch.watermark(end)
                : LogReader.batch(records, afterT, maxBytes, end));
      } catch (IOException e) {
        return CompletableFuture.failedFuture(
            new VarveException(ErrorCode.CORRUPT, e.toString(), e));
      }
    }
  }

  /** What a member knew to be committed in an era before that of the other journals. */
  public record Outdated(String name, long era, LogTail committed) {}

  private final List<Outdated> outdated = new ArrayList<>();
  private final Map<String, Member> members = new TreeMap<>();
  private final Set<String> former = new TreeSet<>();
  private final Map<String, Long> committedTs = new TreeMap<>();
  private final Group group;
  private final Member longest;

  /** Takes the disks of the storage nodes, by name. */
  public StoppedLog(Cluster cluster, Map<String, ? extends Disk> disks) throws IOException {
    this(cluster, disks, false);
  }

  /** For a salvage, it does without sectors that cannot be read, and even without any log. */
  public StoppedLog(Cluster cluster, Map<String, ? extends Disk> disks, boolean salvage)
      throws IOException {
    Group newest = Group.founding(cluster);
    for (Map.Entry<String, ? extends Disk> node : disks.entrySet()) {
      Replay.Result held =
          salvage
              ? Replay.salvaged(node.getValue(), cluster)
              : Replay.untouched(node.getValue(), cluster);
      members.put(node.getKey(), new Member(node.getValue(), held));
      newest =
          held.state().group().generation() > newest.generation() ? held.state().group() : newest;
    }
    group = newest;
    members.forEach((name, member) -> committedTs.put(name, member.chain().committed().t()));
    Optional<Member> empty =
        members.values().stream().filter(one -> salvage && one.held.files().isEmpty()).findFirst();
    members.values().removeIf(member -> member.held.files().isEmpty());
    if (salvage && members.keySet().stream().noneMatch(group::includes)) {
      // What a node knew to be committed before it left is better than no log.
      members.values().removeIf(member -> member.chain().committed().t() == 0);
    } else {
      members.keySet().removeIf(name -> !group.includes(name));
    }
    long era = era();
    members.forEach((name, member) -> {
      if (member.era() < era && !member.held.damage().isFormer()) {
        outdated.add(new Outdated(name, member.era(), member.committed()));
      }
    });
    members.values().removeIf(member -> member.era() < era);
    members.forEach((name, member) -> {
      if (member.held.damage().isFormer() || group.hasLeftBehind(member.held.state().group())) {
        former.add(name);
      }
    });
    // A former group's log may outrank the true one, and is of use only if no other is left.
    if (former.size() < members.size()) {
      members.keySet().removeAll(former);
    }
    longest =
        members.values().stream()
            .max(Comparator.comparing(member -> member.chain().mark(), Mark.ORDER))
            .or(() -> empty)
            .orElseThrow(() -> VarveException.corrupt("no storage node's folder holds a log"));
  }

  public Group group() {
    return group;
  }

  /** Tells whether any member's folder has a journal. */
  public boolean hasJournal() {
    return !members.isEmpty();
  }

  /** Returns the latest era of a member's journal. Other folders may know of a later group. */
  public long era() {
    return members.values().stream().mapToLong(Member::era).max().orElse(0);
  }

  /** Returns the journals from before a recovery that another has seen. Nothing else uses them. */
  public List<Outdated> outdated() {
    return outdated;
  }

  /** Names the nodes whose journals have commits after t, and are not of the present group. */
  public List<String> leftOutAfter(long t) {
    return committedTs.entrySet().stream()
        .filter(node -> node.getValue() > t && !members.containsKey(node.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Says what a member is known to have lost. */
  public List<String> lost(String name) {
    Member member = members.get(name);
    if (outdated.stream().anyMatch(one -> one.name.equals(name))) {
      return List.of("the log, since its journal is from before a recovery");
    }
    if (former.contains(name)) {
      return member == null ? List.of() : List.of(Damage.FORMER);
    }
    return member == null
        ? Damage.EMPTY.parts()
        : member.held.damage().missing(member.chain().mark());
  }

  /**
   * Tells whether the greatest log must hold everything that was acknowledged: a quorum has lost
   * nothing, and no member remembers a later commit.
   */
  public boolean isWhole() {
    return group.isQuorum(name -> lost(name).isEmpty())
        && members.values().stream().allMatch(m -> m.held.damage().committedT() <= lastT());
  }

  /** Returns a sentence for each thing that too few members hold, or hold alike. */
  public List<String> disagreements() {
    Map<String, Holdings.Held> held = new TreeMap<>();
    members.forEach((name, one) -> held.put(name, Holdings.Held.of(one.chain(), one.held.refs())));
    return Holdings.problems(group, held, held);
  }

  /** Returns what one member knows to be committed, unless its journal is left out. */
  public Optional<LogTail> committedOn(String name) {
    return Optional.ofNullable(members.get(name)).map(Member::committed);
  }

  /** Reads the members' journals again, for what damage has cut off. */
  public JournalRemains remains() throws IOException {
    return new JournalRemains(
        members.values().stream().map(Member::disk).toList(), group.recoveries() > 0);
  }

  /** Returns the end of the greatest log, committed or not. */
  public long lastT() {
    return longest.chain().mark().t();
  }

  /** Returns what any restart will keep: what is known to be committed, or is on every member. */
  public Position certain() {
    Mark last = longest.chain().mark();
    Position certain = Position.start(false);
    Mark least = last;
    boolean everywhere = group.everyone().stream().allMatch(one -> members.containsKey(one.name()));
    for (Member member : members.values()) {
      Mark mark = member.chain().mark();
      certain = certain.max(member.chain().committed().position());
      everywhere &= mark.epoch() == last.epoch();
      least = least.isAfter(mark) ? mark : least;
    }
    return everywhere ? certain.max(least.position()) : certain;
  }

  /** Reads the greatest log to its end, committed or not. */
  @Override
  public CompletableFuture<Batch> read(long afterT, int maxBytes) {
    return longest.read(afterT, maxBytes, longest.chain().mark().position());
  }

  /**
   * Gives what a restart would: the value of the last ballot, whatever the versions of those that
   * lost to it. Only after damage can a member know of a later one that was chosen.
   */
  @Override
  public CompletableFuture<Ref> peek(String name) {
    List<Registers> all = members.values().stream().map(member -> member.held.refs()).toList();
    Value newest =
        all.stream()
            .reduce((a, b) -> b.get(name).accepted().isAfter(a.get(name).accepted()) ? b : a)
            .map(refs -> refs.value(refs.get(name).acceptedId()))
            .orElse(Value.ABSENT);
    for (Registers refs : all) {
      Value chosen = refs.value(refs.get(name).chosenId());
      newest = chosen.version() >= newest.version() ? chosen : newest;
    }
    return CompletableFuture.completedFuture(newest.toRef());
  }
}

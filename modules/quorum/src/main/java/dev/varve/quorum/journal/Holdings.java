package dev.varve.quorum.journal;

import dev.varve.model.VarveException;
import dev.varve.quorum.protocol.Mark;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.quorum.protocol.Protocol.RefCopy;
import dev.varve.quorum.protocol.Protocol.Report;
import dev.varve.quorum.protocol.Registers;
import dev.varve.quorum.protocol.Registers.Ballot;
import dev.varve.quorum.protocol.Registers.Value;
import dev.varve.quorum.protocol.Stamp;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Rpc;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.GroupView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares what the members of a log group hold. One of them may lag, but a majority must have
 * whatever any knows to be committed, and no two may differ on what one version of a ref says.
 */
public final class Holdings {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** A change that is under way has ended by then. */
  private static final Duration CHANGE_ENDS = Duration.ofSeconds(5);

  /** What one member holds. */
  public record Held(Mark mark, Mark committed, Map<String, RefCopy> refs) {
    public static Held of(Chain chain, Registers registers) {
      Map<String, RefCopy> refs = new TreeMap<>();
      registers
          .snapshot()
          .forEach((name, ref) ->
              refs.put(
                  name,
                  new RefCopy(
                      ref, registers.value(ref.acceptedId()), registers.value(ref.chosenId()))));
      return new Held(chain.mark(), chain.committed(), refs);
    }

    RefCopy ref(String name) {
      return refs.getOrDefault(
          name, new RefCopy(Registers.Register.EMPTY, Value.ABSENT, Value.ABSENT));
    }
  }

  private Holdings() {}

  /**
   * Asks running members, and returns a sentence for each problem. It asks twice, since one that
   * answers late knows of commits that the others had yet to get when they answered. Blocks.
   */
  public static List<String> problems(Host admin, Cluster cluster, Group group) {
    Map<String, Held> earlier = ask(admin, cluster, group);
    if (earlier.values().stream()
        .flatMap(member -> member.refs.keySet().stream())
        .anyMatch(name -> suspect(earlier, name) != null)) {
      admin.await(admin.delay(CHANGE_ENDS));
    }
    return problems(group, earlier, ask(admin, cluster, group));
  }

  private static Map<String, Held> ask(Host admin, Cluster cluster, Group group) {
    Stamp noNews = new Stamp(admin.name(), false, Group.founding(cluster), Map.of());
    GroupView view = GroupView.of(admin, cluster);
    Map<String, Held> members = new TreeMap<>();
    for (Group.Member member : group.everyone()) {
      try {
        Address address = view.address(member);
        Report report = call(admin, address, Protocol.POLL, noNews);
        Map<String, RefCopy> refs = new TreeMap<>();
        report
            .refs()
            .keySet()
            .forEach(n -> refs.put(n, call(admin, address, Protocol.COPY_REF, n)));
        members.put(member.name(), new Held(report.mark(), report.committed(), refs));
      } catch (VarveException unreachable) {
        // It counts as holding nothing.
      }
    }
    return members;
  }

  private static <Q, R> R call(Host host, Address to, Rpc<Q, R> rpc, Q request) {
    return host.await(host.network().call(to, rpc, request, TIMEOUT));
  }

  /** Holds what was known to be committed at one time against what is held then or later. */
  public static List<String> problems(
      Group group, Map<String, Held> known, Map<String, Held> held) {
    List<String> problems = new ArrayList<>();
    Mark end = known.values().stream().map(Held::committed).reduce(Mark.ORIGIN, Mark::max);
    problems.addAll(
        scarce(
            group,
            held,
            "transaction " + end.t(),
            member -> member.mark.epoch() >= end.epoch() && member.mark.t() >= end.t()));
    TreeSet<String> names = new TreeSet<>();
    known.values().forEach(member -> names.addAll(member.refs.keySet()));
    for (String name : names) {
      long version = chosenVersion(known, name);
      problems.addAll(
          scarce(
              group,
              held,
              "version " + version + " of the ref " + name,
              member ->
                  member.ref(name).accepted().version() >= version
                      || member.ref(name).chosen().version() >= version));
      Value suspect = suspect(known, name);
      Value still = suspect(held, name);
      if (suspect != null && still != null && suspect.id() == still.id()) {
        problems.add(describe(held, name, still));
      }
      held.forEach((one, its) ->
          held.forEach((other, theirs) -> {
            if (one.compareTo(other) < 0 && differ(its.ref(name), theirs.ref(name))) {
              problems.add(
                  "%s and %s hold different copies of the ref %s that pass their checksums, so one was rewritten"
                      .formatted(one, other, name));
            }
          }));
    }
    return problems;
  }

  private static long chosenVersion(Map<String, Held> held, String name) {
    return held.values().stream().mapToLong(m -> m.ref(name).chosen().version()).max().orElse(0);
  }

  /**
   * Returns the value that a read would commit, if nobody knows it to be committed and it needs
   * explaining. A node's own change is cut short by any crash, and a node gains nothing by forging
   * one.
   */
  private static @Nullable Value suspect(Map<String, Held> held, String name) {
    List<RefCopy> copies = held.values().stream().map(member -> member.ref(name)).toList();
    Ballot highest =
        copies.stream().map(copy -> copy.register().accepted()).reduce(Ballot.NONE, Ballot::max);
    return copies.stream()
        .filter(copy -> copy.register().accepted().equals(highest) && copy.accepted().id() != 0)
        .map(RefCopy::accepted)
        .filter(value -> copies.stream().noneMatch(copy -> copy.chosen().id() == value.id()))
        .filter(value -> Protocol.isOperators(name) || value.version() <= chosenVersion(held, name))
        .findFirst()
        .orElse(null);
  }

  private static String describe(Map<String, Held> held, String name, Value value) {
    return "version %d of the ref %s is on %s, and no member knows it to be committed. %s"
        .formatted(
            value.version(),
            name,
            holders(held, member -> member.ref(name).accepted().id() == value.id()),
            value.version() <= chosenVersion(held, name)
                ? "It would undo a committed one, so it was forged"
                : "An operator's command was cut short, or it was forged: check the tokens and members, and run that command again");
  }

  private static List<String> holders(Map<String, Held> held, Predicate<Held> has) {
    return held.entrySet().stream()
        .filter(m -> has.test(m.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static List<String> scarce(
      Group group, Map<String, Held> held, String what, Predicate<Held> has) {
    List<String> holders = holders(held, has);
    return group.isQuorum(holders::contains)
        ? List.of()
        : List.of(what + " was committed on a majority, and is found only on " + holders);
  }

  private static boolean differ(RefCopy a, RefCopy b) {
    for (Value x : List.of(a.accepted(), a.chosen())) {
      for (Value y : List.of(b.accepted(), b.chosen())) {
        if (x.id() == y.id()
            && (x.version() != y.version() || !Arrays.equals(x.bytes(), y.bytes()))) {
          return true;
        }
      }
    }
    return a.chosen().version() == b.chosen().version() && a.chosen().id() != b.chosen().id();
  }
}

package dev.varve.bench;

import dev.varve.model.VarveException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.stream.Stream;

/**
 * Something that is done to nodes at a timed second, and undone so many seconds later.
 *
 * @param victim a node's name, {@code writer}, {@code transactors} or {@code relays}
 */
record Fault(String victim, Action action, int at, int lasting) {
  enum Action {
    /** Takes half of its cores. */
    HALVE,
    PAUSE,
    KILL,
    /** Kills it and deletes its files, so that it starts cold. */
    WIPE
  }

  static Fault parse(String text) {
    if (!text.matches("[a-z0-9-]+:(halve|pause|kill|wipe)(:\\d{1,6}){2}")) {
      throw VarveException.invalid("a fault is NODE:halve|pause|kill|wipe:AT:FOR, not " + text);
    }
    String[] parts = text.split(":", -1);
    return new Fault(
        parts[0],
        Action.valueOf(parts[1].toUpperCase(Locale.ROOT)),
        Integer.parseInt(parts[2]),
        Integer.parseInt(parts[3]));
  }

  /** Refuses, before a run, a fault that it could not make. */
  void check(List<Node> nodes, Layout layout, int seconds) {
    List<Node> victims = among(nodes);
    if (victims.isEmpty() || at + lasting > seconds || at >= seconds) {
      throw VarveException.invalid(this + " names no node, or is outside the timed seconds");
    }
    for (Node node : victims) {
      if (action == Action.HALVE && layout.cores(node).size() < 2) {
        throw VarveException.invalid(node.name() + " has one core, which cannot be halved");
      }
      if (action == Action.WIPE && node.group() == Layout.Group.STORAGE) {
        throw VarveException.invalid("a storage node's files are the store, and are not wiped");
      }
    }
  }

  /**
   * Does it and undoes it.
   *
   * @return the seconds from then until the victims were warm, unless the run ended first
   */
  OptionalDouble inflict(Fleet fleet, Plan plan, RunClock clock)
      throws IOException, InterruptedException {
    clock.sleepUntil(plan.nsAt(at - 1));
    List<Node> victims =
        among(fleet.nodes()).stream()
            .filter(node -> !victim.equals("writer") || fleet.says(node, "active"))
            .toList();
    if (victims.isEmpty()) {
      throw new IOException("no transactor says that it writes, for " + this);
    }
    clock.sleepUntil(plan.nsAt(at));
    if (restarts()) {
      fleet.kill(victims);
    }
    for (Node node : victims) {
      List<Integer> cores = fleet.layout().cores(node);
      switch (action) {
        case HALVE -> fleet.pin(node, cores.subList(0, cores.size() / 2));
        case PAUSE -> fleet.signal(node, "STOP");
        case WIPE -> delete(fleet.data(node));
        case KILL -> {}
      }
    }
    long undoneNs = plan.nsAt(at + lasting);
    clock.sleepUntil(undoneNs);
    for (Node node : victims) {
      switch (action) {
        case HALVE -> fleet.pin(node, fleet.layout().cores(node));
        case PAUSE -> fleet.signal(node, "CONT");
        case KILL, WIPE -> fleet.start(List.of(node));
      }
    }
    while (clock.nowNs() < clock.atMost(plan.endNs())) {
      if (victims.stream().allMatch(fleet::isWarm)) {
        return OptionalDouble.of((clock.nowNs() - undoneNs) / 1e9);
      }
      clock.sleepUntil(clock.nowNs() + Plan.SECOND_NS);
    }
    return OptionalDouble.empty();
  }

  boolean restarts() {
    return action == Action.KILL || action == Action.WIPE;
  }

  private List<Node> among(List<Node> nodes) {
    String wanted = victim.equals("writer") ? "transactors" : victim;
    return nodes.stream()
        .filter(node -> node.name().equals(wanted) || node.group().label().equals(wanted))
        .toList();
  }

  private static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.toList().reversed()) {
          Files.delete(file);
        }
      }
    }
  }

  @Override
  public String toString() {
    return victim + ":" + action.name().toLowerCase(Locale.ROOT) + ":" + at + ":" + lasting;
  }
}

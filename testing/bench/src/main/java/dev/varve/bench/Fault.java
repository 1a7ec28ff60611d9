package dev.varve.bench;

import dev.varve.model.VarveException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Something that is done to nodes at a timed second, and undone so many seconds later.
 *
 * @param victim a node's or a zone's name, {@code writer}, {@code writer-zone}, {@code transactors}
 *     or {@code relays}
 */
record Fault(String victim, Action action, int at, int lasting) {
  enum Action {
    /** Takes half of its cores. */
    HALVE,
    PAUSE,
    KILL,
    /** Kills it and deletes its files, so that it starts cold. */
    WIPE,
    /** Silences it, as the loss of a machine does, and wipes it only before it starts again. */
    VANISH
  }

  /**
   * What a fault came to.
   *
   * @param victims their names, with a star for a transactor or indexer that was at work
   * @param warmSeconds from its end until they were warm, unless the run ended first
   */
  record Outcome(List<String> victims, OptionalDouble warmSeconds) {}

  private static final String WRITERS_ZONE = "writer-zone";

  static Fault parse(String text) {
    if (!text.matches("[a-z0-9-]+:(halve|pause|kill|wipe|vanish)(:\\d{1,6}){2}")) {
      throw VarveException.invalid(
          "a fault is NODE:halve|pause|kill|wipe|vanish:AT:FOR, not " + text);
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
    List<Node> victims = among(nodes, _ -> true);
    if (victims.isEmpty() || at + lasting > seconds || at >= seconds) {
      throw VarveException.invalid(this + " names no node, or is outside the timed seconds");
    }
    boolean zone = zoneLoss(nodes).isPresent();
    for (Node node : victims) {
      if (action == Action.HALVE && layout.cores(node).size() < 2) {
        throw VarveException.invalid(node.name() + " has one core, which cannot be halved");
      }
      if (wipes() && !zone && node.group() == Layout.Group.STORAGE) {
        throw VarveException.invalid(
            "a storage node's files are the store, and are wiped only with its zone");
      }
    }
  }

  /** Does it and undoes it. */
  Outcome inflict(Fleet fleet, Plan plan, RunClock clock) throws IOException, InterruptedException {
    clock.sleepUntil(plan.nsAt(at - 1));
    List<Node> active =
        fleet.nodes().stream()
            .filter(node ->
                switch (node.group()) {
                  case TRANSACTORS -> fleet.says(node, "active");
                  case INDEXERS -> fleet.says(node, "indexer_active");
                  default -> false;
                })
            .toList();
    List<Node> victims = among(fleet.nodes(), active::contains);
    List<String> names =
        victims.stream().map(node -> node.name() + (active.contains(node) ? "*" : "")).toList();
    if (victims.isEmpty()) {
      throw new IOException("no transactor says that it writes, for " + this);
    }
    clock.sleepUntil(plan.nsAt(at));
    if (action == Action.KILL || action == Action.WIPE) {
      fleet.kill(victims);
    } else if (action != Action.HALVE) {
      fleet.signal(victims, "STOP");
    }
    for (Node node : victims) {
      List<Integer> cores = fleet.layout().cores(node);
      switch (action) {
        case HALVE -> fleet.pin(node, cores.subList(0, cores.size() / 2));
        case WIPE -> delete(fleet.data(node));
        case PAUSE, KILL, VANISH -> {}
      }
    }
    long undoneNs = plan.nsAt(at + lasting);
    clock.sleepUntil(undoneNs);
    for (Node node : victims) {
      switch (action) {
        case HALVE -> fleet.pin(node, fleet.layout().cores(node));
        case PAUSE -> fleet.signal(List.of(node), "CONT");
        case KILL, WIPE -> fleet.start(List.of(node));
        case VANISH -> {
          fleet.kill(List.of(node));
          delete(fleet.data(node));
          fleet.start(List.of(node));
        }
      }
    }
    while (clock.nowNs() < clock.atMost(plan.endNs())) {
      if (victims.stream().allMatch(fleet::isWarm)) {
        return new Outcome(names, OptionalDouble.of((clock.nowNs() - undoneNs) / 1e9));
      }
      clock.sleepUntil(clock.nowNs() + Plan.SECOND_NS);
    }
    return new Outcome(names, OptionalDouble.empty());
  }

  boolean restarts() {
    return action == Action.KILL || wipes();
  }

  /** Returns nothing unless it takes a whole zone away. */
  Optional<ZoneLoss> zoneLoss(List<Node> nodes) {
    return action != Action.HALVE
            && (victim.equals(WRITERS_ZONE)
                || nodes.stream().anyMatch(node -> node.zone().equals(victim)))
        ? Optional.of(new ZoneLoss(at, lasting))
        : Optional.empty();
  }

  private boolean wipes() {
    return action == Action.WIPE || action == Action.VANISH;
  }

  private List<Node> among(List<Node> nodes, Predicate<Node> active) {
    List<Node> writers =
        nodes.stream()
            .filter(node -> node.group() == Layout.Group.TRANSACTORS)
            .filter(active)
            .toList();
    Predicate<Node> hit =
        switch (victim) {
          case "writer" -> writers::contains;
          case WRITERS_ZONE ->
              node ->
                  !node.zone().isEmpty()
                      && writers.stream()
                          .limit(1)
                          .anyMatch(writer -> writer.zone().equals(node.zone()));
          default ->
              node -> List.of(node.name(), node.group().label(), node.zone()).contains(victim);
        };
    return nodes.stream().filter(hit).toList();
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

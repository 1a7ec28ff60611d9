package dev.varve.audit.verify;

import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.source.RunningSource;
import dev.varve.audit.source.ZoneCheck;
import dev.varve.index.root.Catalog;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.admin.LogStatus;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.segments.SegmentFolder;
import dev.varve.storage.SegmentId;
import dev.varve.storage.fitness.Fitness;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.Keepers.Keeper;
import dev.varve.storage.segment.SegmentClient;
import dev.varve.storage.segment.SegmentProtocol.Holding;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.GroupView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Says whether a running cluster can lose one storage node or one zone, disks and all. Each answer
 * comes from asking the other nodes there and then, and never counts on the nodes in question.
 */
public final class RedundancyCheck {
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(5);

  /** A put completes on two copies, and a member hears of a commit late: both get a moment. */
  private static final int LOOKS = 5;

  private static final Duration PAUSE = Duration.ofMillis(250);

  private enum Question {
    /** The node stays an owner meanwhile, so a draining keeper may drop its copies on its word. */
    MAY_BE_WIPED,
    /** The node's copies are given up. */
    MAY_BE_STRUCK_OFF
  }

  private final Host host;
  private final Cluster cluster;
  private final QuorumClient quorum;
  private final SegmentClient client;
  private final DatabaseSource source;

  /** Takes a host with an operator's credentials. */
  public RedundancyCheck(Host admin, Cluster cluster) {
    this.host = admin;
    this.cluster = cluster;
    quorum = new QuorumClient(admin, cluster, LogConfig.defaults());
    client = new SegmentClient(admin, cluster, quorum.refs());
    source = RunningSource.of(admin, cluster, Integer.MAX_VALUE);
  }

  /** Returns a sentence for each reason why a storage node must stay, or none. Blocks. */
  public List<String> objections(String node) {
    return objectionsTo(Set.of(node), false);
  }

  /** The same for all the storage nodes of a zone at once. */
  public List<String> objectionsToZone(String zone) {
    return objectionsTo(
        cluster.nodes(Role.STORAGE).stream()
            .filter(node -> node.zone().equals(zone))
            .map(Cluster.Node::name)
            .collect(Collectors.toSet()),
        true);
  }

  private List<String> objectionsTo(Set<String> going, boolean byZone) {
    List<String> objections = new ArrayList<>();
    try {
      objections.addAll(ofLog(going));
      Keepers keepers = keepers();
      if (byZone) {
        ZoneCheck.disagreement(cluster, keepers).ifPresent(objections::add);
        objections.addAll(ofUnlisted(keepers));
      }
      objections.addAll(ofSegments(keepers, going, Question.MAY_BE_WIPED, _ -> false));
      // Reading takes long, so it comes last. With copies to spare, runs can be made again.
      if (objections.isEmpty() && keepers.all().stream().anyMatch(k -> going.contains(k.name()))) {
        objections.addAll(
            ofSegments(
                keepers,
                going,
                Question.MAY_BE_WIPED,
                id -> keepers.copies() <= 2 || id.job().isIrreplaceable()));
      }
      if (objections.isEmpty()) {
        objections.addAll(ofTail(going));
      }
    } catch (VarveException e) {
      objections.add("the copies cannot be counted: " + e.getMessage());
    }
    return objections;
  }

  /** Fails unless every segment in use has a sound copy on another keeper. Blocks. */
  public void checkHoldsNoLastCopy(String node) {
    List<String> objections;
    try {
      objections = ofSegments(keepers(), Set.of(node), Question.MAY_BE_STRUCK_OFF, _ -> true);
    } catch (VarveException e) {
      objections = List.of("the copies cannot be counted: " + e.getMessage());
    }
    if (!objections.isEmpty()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          ("%1$s or its disk does not answer, and may hold the last copy of some history: %2$s. Start the keepers that are"
                  + " down, and run this again. Only if its disk is lost for good, start %1$s on an empty one")
              .formatted(node, objections.getFirst()));
    }
  }

  private Keepers keepers() {
    return Keepers.of(cluster, host.await(quorum.refs().read(Keepers.REF)));
  }

  /** A node that the cluster file lacks may be in the zone that goes. */
  private List<String> ofUnlisted(Keepers keepers) {
    return Fitness.Targets.of(GroupView.of(host, cluster).group(), keepers).nodes().stream()
        .map(Group.Member::name)
        .distinct()
        .filter(name -> cluster.nodes().stream().noneMatch(node -> node.name().equals(name)))
        .map(
            "the cluster file does not list %s, so it is an older copy: use the folder from which the cluster was last changed"
                ::formatted)
        .toList();
  }

  /** A quorum of the other members must read their journals, and find them sound. */
  private List<String> ofTail(Set<String> going) {
    LogStatus status = host.await(quorum.status());
    Group group = status.group();
    if (going.stream().noneMatch(group::includes)) {
      return List.of();
    }
    List<String> staying =
        status.nodes().stream()
            .filter(node -> node.state() == LogStatus.State.VOTING && !going.contains(node.name()))
            .map(LogStatus.Node::name)
            .toList();
    Map<String, String> unsound =
        host.await(
            quorum.unsoundJournals(
                group.everyone().stream().filter(m -> staying.contains(m.name())).toList(),
                sound -> group.isQuorum(sound::contains)));
    return group.isQuorum(name -> staying.contains(name) && !unsound.containsKey(name))
        ? List.of()
        : List.of("too few of the other members have a sound log: " + unsound);
  }

  /** The other members must make a quorum that votes, and has everything committed so far. */
  private List<String> ofLog(Set<String> going) {
    LogStatus status = host.await(quorum.status());
    long committedT = status.committedT();
    for (int look = 1; ; look++) {
      Map<String, String> unfit = new LinkedHashMap<>();
      for (LogStatus.Node member : status.nodes()) {
        if (member.state() != LogStatus.State.VOTING) {
          unfit.put(member.name(), "does not vote");
        } else if (member.committedT() < committedT) {
          unfit.put(member.name(), "is behind");
        }
      }
      going.forEach(unfit::remove);
      if (status.group().isQuorum(name -> !going.contains(name) && !unfit.containsKey(name))) {
        return List.of();
      }
      if (look == LOOKS || unfit.isEmpty()) {
        List<String> causes = new ArrayList<>(List.of("the log would have no quorum"));
        unfit.forEach((name, why) -> causes.add(name + " " + why));
        return List.of(String.join("; ", causes));
      }
      host.await(host.delay(PAUSE));
      status = host.await(quorum.status());
    }
  }

  /**
   * Every segment that the catalog lists, or may come to list, must have enough copies on the other
   * keepers.
   *
   * @param toRead chooses those of which one copy must also be read and found sound
   */
  private List<String> ofSegments(
      Keepers keepers, Set<String> going, Question question, Predicate<SegmentId> toRead) {
    boolean striking = question == Question.MAY_BE_STRUCK_OFF;
    List<Keeper> others =
        keepers.all().stream()
            .filter(k -> !going.contains(k.name()) && (striking || !k.draining()))
            .toList();
    int needed = striking ? 1 : Math.max(1, keepers.copies() - 1);
    Set<SegmentId> wanting = new LinkedHashSet<>(source.outlastCollection(source::segmentsOf));
    source.refusalTables().forEach(table -> wanting.addAll(table.segments()));
    Set<String> silent = new TreeSet<>();
    for (int look = 1; ; look++) {
      Map<SegmentId, List<Keeper>> copies =
          soundCopies(others, keeper -> survey(keepers, keeper), silent);
      if (look == 1) {
        wanting.addAll(copies.keySet());
      }
      List<SegmentId> atStake =
          wanting.stream()
              .filter(toRead)
              .filter(id ->
                  !holders(copies, id).containsAll(keepers.owners(id.shard()))
                      || anyDrains(keepers, going))
              .toList();
      readOneCopyOfEach(keepers, atStake, copies, silent);
      Catalog catalog = Catalog.decode(host.await(quorum.refs().read(Catalog.REF)));
      Set<SegmentId.Job> dead =
          Set.copyOf(catalog.dead(wanting.stream().map(SegmentId::job).distinct().toList()));
      wanting.removeIf(id -> holders(copies, id).size() >= needed || dead.contains(id.job()));
      // Refusals have no tombstones, so one that is neither listed nor held has been deleted.
      Set<SegmentId.Job> listed = source.listedJobs();
      wanting.removeIf(
          id -> id.job().holdsRefusals() && !listed.contains(id.job()) && !copies.containsKey(id));
      if (wanting.isEmpty()) {
        return List.of();
      }
      if (look == LOOKS || !silent.isEmpty()) {
        return List.of(describe(wanting, copies, needed, silent));
      }
      host.await(host.delay(PAUSE));
    }
  }

  /** A draining keeper owns nothing, and may hold anything. */
  private static boolean anyDrains(Keepers keepers, Set<String> going) {
    return keepers.all().stream().anyMatch(k -> k.draining() && going.contains(k.name()));
  }

  /**
   * Has the holders of each segment read it in turn until one passes, and drops those that fail.
   */
  private void readOneCopyOfEach(
      Keepers keepers,
      List<SegmentId> ids,
      Map<SegmentId, List<Keeper>> copies,
      Set<String> silent) {
    List<SegmentId> unproven = new ArrayList<>(ids);
    while (true) {
      unproven.removeIf(id -> holders(copies, id).isEmpty());
      if (unproven.isEmpty()) {
        return;
      }
      Map<Keeper, List<SegmentId>> reads = new LinkedHashMap<>();
      for (SegmentId id : unproven) {
        List<Keeper> holders = holders(copies, id);
        reads
            .computeIfAbsent(
                holders.get(Math.floorMod(id.hashCode(), holders.size())), _ -> new ArrayList<>())
            .add(id);
      }
      Map<SegmentId, List<Keeper>> passed =
          soundCopies(
              List.copyOf(reads.keySet()),
              keeper ->
                  client.check(keeper, keepers.version(), reads.getOrDefault(keeper, List.of())),
              silent);
      unproven.removeIf(id -> !holders(passed, id).isEmpty());
      reads.forEach((keeper, read) ->
          read.stream()
              .filter(id -> holders(passed, id).isEmpty())
              .forEach(id -> holders(copies, id).remove(keeper)));
    }
  }

  private static List<Keeper> holders(Map<SegmentId, List<Keeper>> copies, SegmentId id) {
    return copies.getOrDefault(id, List.of());
  }

  private CompletableFuture<Map<SegmentId, Holding>> survey(Keepers keepers, Keeper keeper) {
    return host.network()
        .call(keeper.address(), SegmentFolder.LIST_CHECKED, Unit.UNIT, ANSWER_TIMEOUT)
        .thenCompose(held -> client.survey(keeper, keepers.version(), false, held.ids()));
  }

  /** Finds which keepers call their copies sound, and adds those that do not answer to a set. */
  private Map<SegmentId, List<Keeper>> soundCopies(
      List<Keeper> asked,
      Function<Keeper, CompletableFuture<Map<SegmentId, Holding>>> ask,
      Set<String> silent) {
    Map<Keeper, CompletableFuture<Map<SegmentId, Holding>>> surveys = new LinkedHashMap<>();
    asked.forEach(keeper -> surveys.put(keeper, ask.apply(keeper)));
    Map<SegmentId, List<Keeper>> copies = new LinkedHashMap<>();
    surveys.forEach((keeper, survey) -> {
      try {
        host.await(survey)
            .forEach((id, has) -> {
              List<Keeper> holders = copies.computeIfAbsent(id, _ -> new ArrayList<>());
              if (has == Holding.SOUND) {
                holders.add(keeper);
              }
            });
      } catch (VarveException noAnswer) {
        silent.add(keeper.name());
      }
    });
    return copies;
  }

  private static String describe(
      Set<SegmentId> wanting, Map<SegmentId, List<Keeper>> copies, int needed, Set<String> silent) {
    SegmentId worst =
        wanting.stream()
            .min(Comparator.comparingInt(id -> holders(copies, id).size()))
            .orElseThrow();
    return "%d segments would have fewer than %d copies, such as %s with %d%s"
        .formatted(
            wanting.size(),
            needed,
            SegmentFolder.fileName(worst),
            holders(copies, worst).size(),
            silent.isEmpty() ? "" : "; no answer from " + String.join(", ", silent));
  }
}

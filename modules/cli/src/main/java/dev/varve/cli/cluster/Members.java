package dev.varve.cli.cluster;

import dev.varve.audit.source.ZoneCheck;
import dev.varve.audit.verify.RedundancyCheck;
import dev.varve.cli.access.AccessSync;
import dev.varve.cli.client.Client;
import dev.varve.cli.directory.AccessFiles;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.directory.Layout;
import dev.varve.cli.directory.Ports;
import dev.varve.cli.node.LocalNodes;
import dev.varve.cli.output.Console;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.admin.LogStatus;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.segments.KeeperAdmin;
import dev.varve.server.Server;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.Growth;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Changes the storage nodes of a running cluster. Each command can be run again if it is cut short.
 *
 * <p>The cluster file's {@code log} and {@code segments} say who founded the database, and never
 * change. So a node that joins is listed with neither, and one that leaves stays listed, as
 * retired.
 */
@Command(name = "member", description = "List, add, remove and replace storage nodes, online.")
public final class Members {

  private static final int MAX_PROBES = 8;

  /** The start of the setting that names the node whose place a newcomer is taking. */
  private static final String REPLACES = "replaces.";

  /** The start of the setting that marks a node which an unfinished addition has named. */
  private static final String ADDING = "adding.";

  static final String SPREAD =
      "Copy cluster.json to every host and application, for their next start.";

  /** The node that joins. */
  static final class Newcomer {
    @Option(names = "--name", description = "Its name. Default: the next free one.")
    private @Nullable String name;

    @Option(
        names = "--address",
        paramLabel = "HOST:PORT",
        description =
            "Its address on another machine; HTTP takes the next port. Default: start it here.")
    private @Nullable Address address;

    @Option(
        names = "--zone",
        description = "Its zone. Needed if the cluster has zones, unless its host has one already.")
    private @Nullable String zone;

    String nameIn(ClusterDir dir) {
      return name != null ? name : Layout.nextName(dir.cluster().nodes(), Role.STORAGE);
    }

    boolean mayBe(Cluster.Node node) {
      return name != null
          ? name.equals(node.name())
          : address == null || address.equals(node.address().place());
    }
  }

  public record Admin(Host host, QuorumClient quorum, KeeperAdmin keepers)
      implements AutoCloseable {
    public static Admin of(ClusterDir dir) {
      return of(dir, dir.admin());
    }

    public static Admin of(ClusterDir dir, Host host) {
      QuorumClient quorum = new QuorumClient(host, dir.cluster(), LogConfig.defaults());
      return new Admin(host, quorum, new KeeperAdmin(host, dir.cluster(), quorum.refs()));
    }

    /** On a busy machine a new process's first probes can end before it has even connected. */
    public LogStatus log() {
      for (int probes = 1; ; probes++) {
        LogStatus status = host.await(quorum.status());
        if (probes == MAX_PROBES
            || status.nodes().stream()
                .noneMatch(node -> node.state() == LogStatus.State.UNREACHABLE)) {
          return status;
        }
      }
    }

    void changeLog(Cluster cluster, @Nullable String leaving, Cluster.@Nullable Node joining) {
      // Connects to the members, whose probes have little patience.
      log();
      host.await(
          quorum.exchangeMembers(
              leaving,
              joining == null ? null : new Group.Member(joining.name(), joining.address()),
              next -> Zones.checkLog(next, ZoneCheck.zones(cluster, keepers.list()))));
    }

    /** Returns the log's members and the keepers, as a quorum has them. */
    Set<String> onDuty() {
      Set<String> names = new TreeSet<>();
      host.await(quorum.steadyGroup()).members().forEach(member -> names.add(member.name()));
      keepers.list().all().forEach(keeper -> names.add(keeper.name()));
      return names;
    }

    @Override
    public void close() {
      host.close();
    }
  }

  @Command(description = "Show who keeps the log and who keeps segments.")
  void list(@Mixin DirOption option) {
    try (Admin admin = Admin.of(option.get())) {
      LogStatus log = admin.log();
      List<List<String>> rows = new ArrayList<>(List.of(List.of("LOG", "STATE", "T", "")));
      for (LogStatus.Node node : log.nodes()) {
        String state = node.state().name().toLowerCase(Locale.ROOT).replace('_', ' ');
        rows.add(List.of(node.name(), state, String.valueOf(node.committedT()), node.detail()));
      }
      Console.table(rows);
      if (!log.hasQuorum()) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE,
            "too few members of the log group are voting. Start those that are unreachable: one that is recovering waits for them. If one is gone for good, see \"varve recover --help\"");
      }
      Console.print("\nSEGMENTS");
      admin
          .keepers()
          .list()
          .all()
          .forEach(
              keeper -> Console.print(keeper.name() + (keeper.draining() ? "  draining" : "")));
    }
  }

  @Command(description = "Add a storage node that keeps segments.")
  void add(
      @Mixin DirOption option,
      @Mixin Newcomer newcomer,
      @Option(
              names = "--log",
              description =
                  "Make it a member of the log group too. Three can become five. One that never had three cannot grow.")
          boolean log)
      throws IOException, InterruptedException {
    ClusterDir dir = option.get();
    dir.nodes(Role.STORAGE).stream()
        .filter(earlier -> dir.setting(ADDING + earlier.name()) != null && newcomer.mayBe(earlier))
        .findFirst()
        .ifPresent(earlier -> newcomer.name = earlier.name());
    if (log) {
      checkGrowth(dir, null, newcomer);
    }
    checkZones(dir, null, newcomer, log);
    Cluster.Node node = ready(dir, newcomer, null);
    try (Admin admin = Admin.of(dir)) {
      admin.keepers().add(node.name(), node.address());
      if (log) {
        admin.changeLog(dir.cluster(), null, node);
        Zones.noteHalf(dir.cluster(), admin);
      }
    }
    dir.set(ADDING + node.name(), null);
    Console.print(node.name() + " has joined");
    if (!Server.isLoopback(node.address())) {
      Console.note(SPREAD);
    }
  }

  @Command(
      description =
          "Move a storage node's data to the others, or make it up if it is lost, and retire it.")
  void remove(@Mixin DirOption option, @Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    Cluster.Node old = leaver(option.get(), name);
    checkMayLeave(option.get(), old);
    checkZones(option.get(), old, null, false);
    leave(option.get(), old, null);
  }

  @Command(description = "Put a new storage node in the place of one that is running or lost.")
  void replace(
      @Mixin DirOption option,
      @Parameters(paramLabel = "OLD") String name,
      @Mixin Newcomer newcomer)
      throws IOException, InterruptedException {
    Cluster.Node old = leaver(option.get(), name);
    if (name.equals(newcomer.name)) {
      throw VarveException.invalid(
          "give the replacement a new name, or just start " + name + " with an empty disk");
    }
    checkMayLeave(option.get(), old);
    chooseHeir(option.get(), old, newcomer);
    checkGrowth(option.get(), old, newcomer);
    checkZones(option.get(), old, newcomer, false);
    leave(option.get(), old, ready(option.get(), newcomer, old));
  }

  /** Goes on with the heir of an earlier run. Any other must have no duties yet. */
  private static void chooseHeir(ClusterDir dir, Cluster.Node old, Newcomer newcomer)
      throws IOException {
    Cluster.Node earlier =
        dir.nodes(Role.STORAGE).stream()
            .filter(node -> old.name().equals(dir.setting(REPLACES + node.name())))
            .findFirst()
            .orElse(null);
    if (earlier != null && newcomer.mayBe(earlier)) {
      newcomer.name = earlier.name();
      return;
    }
    if (earlier != null && hasDuties(dir, earlier.name())) {
      throw VarveException.invalid(
          "%1$s has begun to take the place of %2$s: run this again with --name %1$s"
              .formatted(earlier.name(), old.name()));
    }
    if (newcomer.name != null && hasDuties(dir, newcomer.name)) {
      throw VarveException.invalid(
          "%s is a member already: give a new name, or use \"varve member remove %s\" to go on with fewer"
              .formatted(newcomer.name, old.name()));
    }
    if (earlier != null) {
      dir.set(REPLACES + earlier.name(), null);
    }
  }

  private static boolean hasDuties(ClusterDir dir, String name) {
    try (Admin admin = Admin.of(dir)) {
      return admin.onDuty().contains(name);
    }
  }

  /** Refuses, before a node is listed or started, what the change of the log group would. */
  private static void checkGrowth(ClusterDir dir, Cluster.@Nullable Node old, Newcomer newcomer) {
    try (Admin admin = Admin.of(dir)) {
      admin.log();
      if (old == null || admin.host().await(admin.quorum().hasBeenMember(old.name()))) {
        String leaving = old == null ? null : old.name();
        admin.host().await(admin.quorum().checkGrowth(leaving, newcomer.nameIn(dir)));
      }
    }
  }

  /**
   * Refuses a change after which the loss of one zone could lose data, or that leaves too few
   * zones.
   */
  private static void checkZones(
      ClusterDir dir, Cluster.@Nullable Node old, @Nullable Newcomer newcomer, boolean joinsLog) {
    checkHasCurrentZones(dir);
    String zone = newcomer == null ? null : zoneOf(dir, newcomer, old);
    if (!dir.cluster().hasZones()) {
      return;
    }
    checkIsCurrent(dir);
    try (Admin admin = Admin.of(dir)) {
      Map<String, String> members = new TreeMap<>();
      admin
          .host()
          .await(admin.quorum().steadyGroup())
          .members()
          .forEach(member -> members.put(member.name(), dir.cluster().zoneOf(member.name())));
      // The heir of a member that a recovery gave up gets its seat too.
      boolean inherits =
          old != null
              && newcomer != null
              && admin.host().await(admin.quorum().hasBeenMember(old.name()));
      if ((old != null && members.remove(old.name()) != null) || inherits || joinsLog) {
        if (newcomer != null && zone != null) {
          members.put(newcomer.nameIn(dir), zone);
        }
        Zones.checkLog(members);
      }
      Keepers keepers = admin.keepers().list();
      if (old != null && keepers.named(old.name()).isPresent()) {
        Set<String> zones = new TreeSet<>();
        keepers.all().stream()
            .filter(keeper -> !keeper.draining() && !keeper.name().equals(old.name()))
            .forEach(keeper -> zones.add(keeper.zone()));
        if (zone != null) {
          zones.add(zone);
        }
        Zones.checkSpread("segments", List.copyOf(zones));
      }
    }
  }

  private static void checkHasCurrentZones(ClusterDir dir) {
    try (Admin admin = Admin.of(dir)) {
      ZoneCheck.disagreement(dir.cluster(), admin.keepers().list())
          .ifPresent(problem -> {
            throw VarveException.invalid(problem);
          });
    }
  }

  private static String zoneOf(ClusterDir dir, Newcomer newcomer, Cluster.@Nullable Node old) {
    if (!dir.cluster().hasZones()) {
      if (newcomer.zone != null) {
        throw VarveException.invalid("this cluster has no zones: \"varve zones\" gives it some");
      }
      return Cluster.ONE_ZONE;
    }
    Address address = newcomer.address;
    boolean here = address == null || Server.isLoopback(address);
    for (Cluster.Node node : dir.nodes()) {
      if (node.name().equals(newcomer.name)
          || (address != null && !here && node.address().host().equals(address.host()))) {
        if (newcomer.zone != null && !newcomer.zone.equals(node.zone())) {
          throw VarveException.invalid(
              "%s on %s is in the zone %s: \"varve zones\" changes that"
                  .formatted(node.name(), node.address().host(), node.zone()));
        }
        return node.zone();
      }
    }
    if (newcomer.zone != null) {
      return Zones.checkName(newcomer.zone);
    }
    if (old != null && here) {
      return old.zone();
    }
    throw VarveException.invalid(
        "give the new node's --zone. The others are in "
            + String.join(", ", Zones.zonesOf(dir.nodes(), _ -> true)));
  }

  /** Refuses before anything has changed what would otherwise be refused halfway. */
  private static void checkMayLeave(ClusterDir dir, Cluster.Node old) {
    if (!new Client(dir).health(old).answered()) {
      try (Admin admin = Admin.of(dir)) {
        if (admin.keepers().list().named(old.name()).isPresent()) {
          new RedundancyCheck(admin.host(), dir.cluster()).checkHoldsNoLastCopy(old.name());
        }
      }
    }
  }

  private static void leave(ClusterDir dir, Cluster.Node old, Cluster.@Nullable Node heir)
      throws IOException, InterruptedException {
    boolean lost = !new Client(dir).health(old).answered();
    try (Admin admin = Admin.of(dir)) {
      if (admin.host().await(admin.quorum().hasBeenMember(old.name()))) {
        admin.changeLog(dir.cluster(), old.name(), heir);
      }
      new KeeperExit(dir, admin, old).run(heir);
      if (admin.onDuty().contains(old.name())) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE, "another command has made " + old.name() + " a member again");
      }
      admin.host().await(admin.quorum().noteDeparture(old.name()));
      Zones.noteHalf(dir.cluster(), admin);
      revoke(dir, admin, old);
    }
    boolean stopped;
    try (LocalNodes local = new LocalNodes(dir)) {
      dir.retire(old.name());
      stopped = local.stop(List.of(old)) > 0;
    }
    Console.print(
        old.name()
            + " has left"
            + (heir == null ? "" : ", and " + heir.name() + " has taken its place"));
    if (lost) {
      Console.note(
          "The copies that "
              + old.name()
              + " kept may still be being made up. Before another node goes, run \"varve can-lose NAME --wait\".");
    }
    if (!Server.isLoopback(old.address()) || (!lost && !stopped)) {
      Console.note("Stop " + old.name() + " on its host." + (heir == null ? "" : " " + SPREAD));
    }
  }

  /** Certificates do not expire, and this one stays on a disk that nobody looks after. */
  private static void revoke(ClusterDir dir, Admin admin, Cluster.Node old) {
    if (!Files.exists(dir.credentials(old.name()))) {
      throw VarveException.invalid(
          "%s has handed everything over, but its certificate cannot be revoked without %s: put that file back, and run this again"
              .formatted(old.name(), dir.credentials(old.name())));
    }
    new AccessFiles(dir).revoke(Credentials.load(dir.credentials(old.name())));
    AccessSync.revokeReplacements(dir, admin.host(), old.name());
    AccessSync.merge(dir, admin.host());
  }

  /** Lists the newcomer, starts it if it belongs on this machine, and waits until it serves. */
  private static Cluster.Node ready(ClusterDir dir, Newcomer newcomer, Cluster.@Nullable Node old)
      throws IOException, InterruptedException {
    dir.cluster();
    try (LocalNodes local = new LocalNodes(dir)) {
      Cluster.Node node = listed(dir, newcomer, old);
      dir.set(REPLACES + node.name(), old == null ? null : old.name());
      if (old != null || newcomer.name == null) {
        dir.set(ADDING + node.name(), old == null ? true : null);
      }
      if (Server.isLoopback(node.address())) {
        try {
          Start.start(dir, local, node);
        } catch (VarveException | IOException notStarted) {
          noteListing(dir, node);
          throw notStarted;
        }
      } else if (!new Client(dir).health(node).isUp()) {
        throw new VarveException(
            ErrorCode.NOT_READY,
            ("%1$s is listed but not running. Copy cluster.json and %2$s to %3$s, run \"varve storage --dir D"
                    + " --name %1$s\" there, then run this again with --name %1$s")
                .formatted(node.name(), dir.credentials(node.name()), node.address().host()));
      }
      try (Admin admin = Admin.of(dir)) {
        admin.keepers().awaitStart(node.name(), node.address());
      }
      return node;
    }
  }

  /** An older copy of the folder would give a newcomer the name of a member. */
  static void checkIsCurrent(ClusterDir dir) {
    try (Admin admin = Admin.of(dir)) {
      Set<String> unlisted = admin.onDuty();
      dir.cluster().nodes().forEach(node -> unlisted.remove(node.name()));
      if (!unlisted.isEmpty()) {
        throw VarveException.invalid(
            "%s does not list %s, so it is an older copy: use the folder from which the cluster was last changed"
                .formatted(dir.clusterFile(), String.join(", ", unlisted)));
      }
    }
  }

  private static Cluster.Node listed(
      ClusterDir dir, Newcomer newcomer, Cluster.@Nullable Node old) {
    List<Cluster.Node> nodes = new ArrayList<>(dir.cluster().nodes());
    String name = newcomer.nameIn(dir);
    if (nodes.stream().anyMatch(node -> node.name().equals(name))) {
      return storageNode(dir, name);
    }
    Address address = newcomer.address;
    Address http;
    if (old != null && old.address().place().equals(address)) {
      if (new Client(dir).health(old).isUp()) {
        throw VarveException.invalid(
            "%s is running at %s: give its replacement another address, so that no copy is lost"
                .formatted(old.name(), address));
      }
      address = old.address();
      http = old.http();
    } else if (address != null) {
      http = Address.parse(address.host() + ":" + (address.port() + 1));
      checkFree(dir, List.of(address, http));
    } else if (nodes.stream().allMatch(node -> Server.isLoopback(node.address()))) {
      Ports ports = new Ports(nodes.getFirst().http().port(), nodes);
      http = ports.take();
      address = ports.take();
    } else {
      throw VarveException.invalid("this cluster spans machines: give --address");
    }
    dir.checkNewName(name);
    checkIsCurrent(dir);
    Cluster.Node node =
        new Cluster.Node(
            name, Role.STORAGE, address, http, false, false, zoneOf(dir, newcomer, old));
    if (!Server.isLoopback(address) || wouldBeAwaited(dir, name)) {
      noteListing(dir, node);
    }
    nodes.add(node);
    dir.update(Layout.sorted(nodes));
    return node;
  }

  /** Tells whether clients would wait for a listed node of which the members have not heard. */
  private static boolean wouldBeAwaited(ClusterDir dir, String name) {
    try (Admin admin = Admin.of(dir)) {
      Set<String> unknown = new TreeSet<>(Set.of(name));
      dir.nodes(Role.STORAGE).forEach(node -> unknown.add(node.name()));
      unknown.removeAll(admin.onDuty());
      return Growth.mayBeHiddenBy(
          unknown, admin.host().await(admin.quorum().steadyGroup()), dir.cluster());
    }
  }

  private static void noteListing(ClusterDir dir, Cluster.Node node) {
    try (Admin admin = Admin.of(dir)) {
      admin.host().await(admin.quorum().noteListing(new Group.Member(node.name(), node.address())));
    }
  }

  private static void checkFree(ClusterDir dir, List<Address> places) {
    for (Cluster.Node node : dir.nodes()) {
      for (Address place : places) {
        if (place.equals(node.address().place()) || place.equals(node.http())) {
          throw VarveException.invalid(place + " is an address of " + node.name());
        }
      }
    }
  }

  /** A recovery can lose a removal, and so give a retired node its duties back. */
  private static Cluster.Node leaver(ClusterDir dir, String name) {
    Cluster.Node node = dir.cluster().node(name);
    return !dir.nodes().contains(node) && hasDuties(dir, name) ? node : storageNode(dir, name);
  }

  private static Cluster.Node storageNode(ClusterDir dir, String name) {
    Cluster.Node node = dir.node(name);
    if (node.role() != Role.STORAGE) {
      throw VarveException.invalid(name + " is not a storage node");
    }
    return node;
  }
}

package dev.varve.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The flags that say which processes a run on one machine has, and on which cores. */
final class Layout {
  /** What shares a set of cores. */
  enum Group {
    PEERS(14),
    RELAYS(6),
    STORAGE(3),
    TRANSACTORS(3),
    INDEXERS(2),
    WRITERS(3),
    NETWORK(1);

    /** Its cores out of 32. Peers have as many each as in the full load. */
    private final int share;

    Group(int share) {
      this.share = share;
    }

    static Group of(String role) {
      return role.equals("storage") ? STORAGE : valueOf(role.toUpperCase(Locale.ROOT) + "S");
    }

    String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private static final int ZONES = 3;

  @Option(names = "--peers", description = "Driver processes, each with a peer.")
  int peers = 8;

  @Option(
      names = "--relays",
      description = "Relays. A store keeps the number that it was made with.")
  int relays = 1;

  @Option(
      names = "--relay-cache",
      paramLabel = "SIZE",
      description = "Each relay's --cache, such as 400m. By default a small store fits it whole.")
  String relayCache = "";

  @Option(
      names = "--relay-disk-cache",
      paramLabel = "SIZE",
      description = "Each relay's --disk-cache, such as 100m.")
  String relayDiskCache = "";

  @Option(
      names = "--apart",
      description = "Give peers no relay's file, and each kind of process cores of its own.")
  boolean apart;

  @Option(names = "--zones", description = "Deal the nodes of a new store round three zones.")
  boolean zones;

  @Option(
      names = "--keepers",
      description = "Keepers of a new store. With 0, the log's three members keep the segments.")
  int keepers;

  @Option(
      names = "--cores",
      split = ",",
      paramLabel = "KIND=SHARE",
      description =
          "How --apart divides the cores. The shares start as peers=14,relays=6,storage=3,transactors=3,indexers=2,writers=3,network=1.")
  Map<Group, Integer> shares = new LinkedHashMap<>();

  @Option(names = "--http", description = "Give each driver a peer process, and call it over HTTP.")
  boolean http;

  @Option(
      names = "--round-trip",
      paramLabel = "MS",
      description = "Add this to every round trip to a node.")
  double roundTripMs;

  @Option(
      names = "--port",
      description = "The first port of a new store, or 0 for any that are free.")
  int port;

  /** The cores that this process may use. */
  List<Integer> allowed = allowedCores();

  /** With fewer cores than there are groups, all processes share them, unless shares are given. */
  boolean isPinned() {
    return apart && (allowed.size() >= Group.values().length || !shares.isEmpty());
  }

  /** Returns a group's cores. Groups overlap only where a share is under one core. */
  List<Integer> cores(Group group) {
    if (!isPinned()) {
      return allowed;
    }
    int before = 0;
    int all = 0;
    for (Group other : Group.values()) {
      before = other == group ? all : before;
      all += share(other);
    }
    return part(allowed, before, before + share(group), all);
  }

  /** Each relay stands for a machine, so it has its own part of the relays' cores. */
  List<Integer> cores(Node node) {
    List<Integer> cores = cores(node.group());
    return isPinned() && node.group() == Group.RELAYS
        ? part(cores, node.number() - 1, node.number(), relays)
        : cores;
  }

  /**
   * Returns the flags of {@code varve init}. A peer opens a relay's file only if the relay's
   * address is that of an interface. 127.0.0.1 is, and the rest of the loopback range is not.
   */
  String[] initFlags() {
    List<String> flags = new ArrayList<>(List.of("--importing", "--port=" + port));
    flags.addAll(hosts(ZONES, "--storage=127.0.0.1"));
    flags.addAll(hosts(keepers, "--segments=127.0.0.1"));
    flags.addAll(hosts(2, "--transactors=127.0.0.1"));
    flags.addAll(hosts(2, "--indexers=127.0.0.1"));
    flags.addAll(hosts(relays, apart ? "--relays=127.0.1.2" : "--relays=127.0.0.1"));
    flags.addAll(hosts(http ? peers : apart ? 0 : 1, "--peers=127.0.0.1"));
    return flags.toArray(String[]::new);
  }

  private List<String> hosts(int count, String flag) {
    return IntStream.range(0, count)
        .mapToObj(i -> zones ? flag + "@zone-" + (i % ZONES + 1) : flag)
        .toList();
  }

  /** Returns cores as {@code taskset} takes them. */
  static String list(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  private int share(Group group) {
    return shares.getOrDefault(group, group.share);
  }

  private static List<Integer> part(List<Integer> cores, int from, int to, int of) {
    int first = Math.min(cores.size() - 1, Math.round((float) from * cores.size() / of));
    return cores.subList(first, Math.max(first + 1, Math.round((float) to * cores.size() / of)));
  }

  private static List<Integer> allowedCores() {
    try (Stream<String> status = Files.lines(Path.of("/proc/self/status"))) {
      return status
          .filter(line -> line.startsWith("Cpus_allowed_list:"))
          .flatMap(line -> Stream.of(line.split("[:,]\\s*", -1)).skip(1))
          .map(range -> Stream.of(range.split("-", -1)).map(Integer::valueOf).toList())
          .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

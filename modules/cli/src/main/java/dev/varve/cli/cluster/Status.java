package dev.varve.cli.cluster;

import dev.varve.audit.restore.Recovery;
import dev.varve.cli.client.Client;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.output.Console;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.server.Server;
import dev.varve.server.format.Format;
import dev.varve.storage.tail.Group;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Show how far the database has got, and which nodes are up.")
public final class Status implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Optional<String> GROWTH_UNKNOWN =
      Optional.of(
          "Whether the log group has grown too far is not known: that needs a writer, the admin's credentials and a prompt answer from storage.");

  @Mixin private final DirOption dirOption = new DirOption();

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Override
  public Integer call() {
    ClusterDir dir = dirOption.get();
    Client client = new Client(dir);
    List<Client.Health> nodes = client.health(dir.nodes());
    Client.Health writer = Client.writer(nodes);
    Client.Health source =
        writer != null
            ? writer
            : nodes.stream().filter(node -> node.number("t") != null).max(Client.BY_T).orElse(null);
    Map<String, @Nullable Object> status = new LinkedHashMap<>();
    for (String figure : List.of("t", "indexedT", "unindexedFacts")) {
      status.put(figure, source == null ? null : source.number(figure));
    }
    Long factsToMerge =
        nodes.stream()
            .filter(node -> node.is("indexing"))
            .findFirst()
            .map(node -> node.number("factsToMerge"))
            .orElse(null);
    status.put("factsToMerge", factsToMerge);
    List<Map<String, @Nullable Object>> rows =
        nodes.stream().map(node -> row(dir, node, node.equals(writer))).toList();
    boolean recoveryUnfinished =
        writer == null
            && nodes.stream().anyMatch(node -> node.is("voting"))
            && askStorage(dir, false, admin -> new Recovery(admin, dir.cluster()).isUnfinished());
    Optional<String> overgrowth = overgrowth(dir, nodes, writer != null);
    if (json) {
      status.put("db", database(dir, nodes));
      status.put("recoveryUnfinished", recoveryUnfinished);
      status.put("needsMoving", overgrowth.equals(GROWTH_UNKNOWN) ? null : overgrowth.isPresent());
      status.put("nodes", rows);
      Console.print(Format.JSON, Format.JSON.encode(status));
      return 0;
    }
    Console.print(
        source == null
            ? "No transactor or peer answers."
            : "t = %s, indexed to %s, %s unindexed facts%s"
                .formatted(
                    status.get("t"),
                    status.get("indexedT"),
                    status.get("unindexedFacts"),
                    writer == null ? ". No transactor is writing." : ""));
    if (factsToMerge != null && factsToMerge > 0) {
      Console.print("Runs with " + factsToMerge + " facts are being merged.");
    }
    boolean zoned = dir.cluster().hasZones();
    List<List<String>> table =
        new ArrayList<>(
            List.of(List.of("NAME", "ROLE", "PID", "STATE", "URL", zoned ? "ZONE" : "")));
    for (int i = 0; i < nodes.size(); i++) {
      Client.Health health = nodes.get(i);
      Object pid = rows.get(i).get("pid");
      table.add(
          List.of(
              health.node().name(),
              health.node().role().label(),
              Objects.toString(pid, "-"),
              health.equals(writer) ? "writing" : state(health, pid != null),
              Server.url(health.node().http()),
              zoned ? health.node().zone() : ""));
    }
    Console.table(table);
    nodes.stream().filter(Client.Health::isFailing).forEach(node -> Console.print(node.problem()));
    if (recoveryUnfinished) {
      Console.print(
          "A recovery is not finished, and nothing is served until it is: if \"varve recover\" has ended, run it again.");
    }
    overgrowth.ifPresent(Console::print);
    return 0;
  }

  /** Says that the log group has outgrown its earlier members, or that this is not known. */
  private static Optional<String> overgrowth(
      ClusterDir dir, List<Client.Health> nodes, boolean hasWriter) {
    // This copy of the cluster file may be older than a change, so only members can rule one out.
    Set<String> unchanged =
        nodes.stream()
            .filter(node -> node.is("voting") && node.is("logFounding"))
            .map(node -> node.node().name())
            .collect(Collectors.toSet());
    if (dir.nodes(Role.STORAGE).stream().allMatch(Cluster.Node::log)
        && Group.founding(dir.cluster()).isQuorum(unchanged::contains)) {
      return Optional.empty();
    }
    return hasWriter
        ? askStorage(
            dir,
            GROWTH_UNKNOWN,
            admin -> admin.await(Members.Admin.of(dir, admin).quorum().overgrowth()))
        : GROWTH_UNKNOWN;
  }

  /** After a recovery, a peer knows a newer identity than the cluster file. */
  private static Object database(ClusterDir dir, List<Client.Health> nodes) {
    return nodes.stream()
        .<Object>flatMap(node -> Stream.ofNullable(node.report().get("currentDb")))
        .findFirst()
        .orElse(dir.cluster().database());
  }

  private static <T> T askStorage(ClusterDir dir, T otherwise, Function<Host, T> question) {
    try (Host admin = dir.admin()) {
      return admin.limited(
          PATIENCE,
          () -> new VarveException(ErrorCode.TIMEOUT, "storage did not answer"),
          () -> question.apply(admin));
    } catch (VarveException _) {
      // The table shows which storage does not answer, and it needs no credentials.
      return otherwise;
    }
  }

  private static String state(Client.Health health, boolean running) {
    if (health.isFailing()) {
      return "failing";
    }
    if (health.is("member")) {
      return health.isAside() ? "not voting" : "voting";
    }
    if (health.is("indexing")) {
      return "indexing";
    }
    if (health.answered()) {
      return health.isUp() ? "up" : "starting";
    }
    return running ? "not answering" : "down";
  }

  private static Map<String, @Nullable Object> row(
      ClusterDir dir, Client.Health health, boolean active) {
    Cluster.Node node = health.node();
    Long pid = dir.pidFile(node.name()).pid();
    Map<String, @Nullable Object> row = new LinkedHashMap<>();
    row.put("name", node.name());
    row.put("role", node.role().label());
    row.put("zone", node.zone());
    row.put("pid", pid != null ? pid : health.number("pid"));
    row.put("up", health.isUp());
    row.put("active", active);
    row.put("url", Server.url(node.http()));
    Long sqlPort = health.number("sqlPort");
    if (sqlPort != null) {
      row.put("sql", new Address(node.http().host(), sqlPort.intValue()).toString());
    }
    row.put("dataDir", dir.data(node.name()).toString());
    return row;
  }
}

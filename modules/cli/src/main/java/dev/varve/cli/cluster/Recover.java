package dev.varve.cli.cluster;

import dev.varve.audit.PassingFaults;
import dev.varve.audit.restore.Recovery;
import dev.varve.cli.access.AccessSync;
import dev.varve.cli.client.Client;
import dev.varve.cli.client.DatabaseOption;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.output.Console;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.quorum.admin.LogStatus;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.storage.access.AccessWatch;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Gives up a log member, or what it has lost, and then forks the database in its place. */
@Command(
    name = "recover",
    description =
        "Resume writes that wait for a log member that is gone for good. This can lose transactions, so the database gets a new identity.")
public final class Recover implements Callable<Integer> {
  /** A peer that is out of touch with the log group gives its t only in its complaint. */
  private static final Pattern STALE_AT =
      Pattern.compile("may be serving old data: .* at t = (\\d+)");

  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration PATIENCE_WITH_TROUBLE = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(100);

  @Mixin private final DirOption option = new DirOption();

  @Option(
      names = "--without",
      required = true,
      paramLabel = "NODE",
      description = "The member that is gone.")
  private String name = "";

  /** Returns the last transaction that each running node holds. */
  public static Map<String, Long> seen(List<Client.Health> nodes) {
    Map<String, Long> seen = new TreeMap<>();
    for (Client.Health health : nodes) {
      Stream.of("t", "indexedT")
          .flatMap(figure -> Stream.ofNullable(health.number(figure)))
          .forEach(t -> seen.merge(health.node().name(), t, Math::max));
      Matcher stale = STALE_AT.matcher(health.problem());
      if (stale.find()) {
        seen.put(health.node().name(), Long.parseLong(stale.group(1)));
      }
    }
    return seen;
  }

  @Override
  public Integer call() {
    ClusterDir dir = option.get();
    dir.cluster().node(name);
    Client client = new Client(dir);
    try (Members.Admin admin = Members.Admin.of(dir, dir.recoverer())) {
      Host host = admin.host();
      LogStatus before = admin.log();
      List<Client.Health> nodes = client.health(dir.nodes());
      Recovery recovery = new Recovery(host, dir.cluster());
      if (!beginOrResume(
          before.hasQuorum(), recovery::isUnfinished, () -> giveUp(admin, before, nodes))) {
        Console.print("Writes do not wait for " + name + ", so nothing was given up.");
        return 0;
      }
      // A member on an old disk may lack revocations that this directory has.
      PassingFaults.patiently(host, () -> AccessSync.merge(dir, host));
      if (recovery.isUnfinished()) {
        reportFork(recovery.finish());
        awaitRestarts(host, client, nodes);
      }
      return 0;
    }
  }

  /**
   * Tells whether a recovery is under way, from this run or an earlier one.
   *
   * @param isUnfinished needs a quorum
   * @param giveUp gives false if writes do not wait, as when the quorum has returned meanwhile
   */
  public static boolean beginOrResume(
      boolean hadQuorum, BooleanSupplier isUnfinished, BooleanSupplier giveUp) {
    return (hadQuorum && isUnfinished.getAsBoolean())
        || giveUp.getAsBoolean()
        || isUnfinished.getAsBoolean();
  }

  private boolean giveUp(Members.Admin admin, LogStatus before, List<Client.Health> nodes) {
    if (!admin.host().await(admin.quorum().recoverWithout(name, seen(nodes)))) {
      return false;
    }
    reportGivenUp(before);
    awaitQuorum(admin);
    return true;
  }

  /** Throws if the members wait for another that is gone or damaged. */
  private static void awaitQuorum(Members.Admin admin) {
    BooleanSupplier votes = () -> admin.host().await(admin.quorum().status()).hasQuorum();
    if (within(PATIENCE_WITH_TROUBLE, admin.host(), votes)) {
      return;
    }
    List<String> troubled =
        admin.log().nodes().stream()
            .filter(node ->
                node.state() != LogStatus.State.VOTING
                    && node.state() != LogStatus.State.RECOVERING)
            .map(LogStatus.Node::name)
            .toList();
    if (!troubled.isEmpty()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "writes still wait for "
              + String.join(", ", troubled)
              + ". Run \"varve recover\" again, without one of them or once they are back");
    }
    if (!within(PATIENCE, admin.host(), votes)) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "the members do not vote yet, and their logs say why. Run this again to finish");
    }
  }

  /** The nodes that were running start afresh as soon as they hear of the recovery. */
  private static void awaitRestarts(Host host, Client client, List<Client.Health> before) {
    List<Cluster.Node> running =
        before.stream()
            .filter(Client.Health::answered)
            .map(Client.Health::node)
            .filter(node -> node.role() != Role.STORAGE)
            .toList();
    host.await(host.delay(AccessWatch.PACE.multipliedBy(2)));
    if (!within(
        PATIENCE, host, () -> client.health(running).stream().allMatch(Client.Health::isUp))) {
      Console.note("Some nodes are not up again yet: see \"varve status\".");
    }
  }

  private static boolean within(Duration limit, Host host, BooleanSupplier goal) {
    for (long startNs = host.nowNs(); !goal.getAsBoolean(); host.await(host.delay(PAUSE))) {
      if (host.nowNs() - startNs > limit.toNanos()) {
        return false;
      }
    }
    return true;
  }

  private void reportGivenUp(LogStatus before) {
    if (before.nodes().stream()
        .anyMatch(node -> node.name().equals(name) && node.state() == LogStatus.State.DAMAGED)) {
      Console.print(
          "What "
              + name
              + " has lost is given up, even if it was acknowledged. Run \"varve verify\".");
      return;
    }
    Console.print(
        """
        The other members no longer wait for %1$s.
        The risk: if one of them came back with an old or empty disk, transactions that only %1$s
        still held are lost, even acknowledged ones. Keep %1$s stopped.
        Next, put a new node in its place: varve member replace --dir D %1$s\
        """
            .formatted(name));
  }

  private static void reportFork(DatabaseInfo database) {
    DatabaseInfo.Fork fork = database.forks().getLast();
    Console.print("The database goes on from t = " + fork.t() + " as " + database.id() + ".");
    Console.note(DatabaseOption.advice(database));
  }
}

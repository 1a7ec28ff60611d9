package dev.varve.sim;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.peer.write.WriterClient;
import dev.varve.quorum.admin.LogStatus;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.segments.KeeperAdmin;
import dev.varve.simhost.SimHost;
import dev.varve.storage.tail.Group;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's commands, each repeated until it has worked. None is needed after a passing fault.
 */
final class Operator {
  private static final Logger LOG = LoggerFactory.getLogger(Operator.class);

  private final Rig rig;
  private final SimHost admin;
  private final Cluster cluster;
  private final KeeperAdmin keepers;
  private final List<CompletableFuture<Unit>> tasks = new ArrayList<>();
  private String replaced = "";
  private boolean gone;

  Operator(Rig rig) {
    this.rig = rig;
    this.admin = rig.admin;
    this.cluster = rig.setup.cluster();
    this.keepers = new KeeperAdmin(admin, cluster, rig.quorum.refs());
  }

  /** Returns the storage nodes that are in use. */
  List<String> storage() {
    String unused = replaced.isEmpty() ? Setup.SPARE : replaced;
    return rig.setup.names(Role.STORAGE).stream().filter(name -> !name.equals(unused)).toList();
  }

  boolean isGone(String name) {
    return gone && name.equals(replaced);
  }

  boolean isIdle() {
    return tasks.stream().allMatch(CompletableFuture::isDone);
  }

  void handOver(String transactor) {
    admin
        .network()
        .call(
            cluster.node(transactor).address(),
            TxProtocol.TAKE_OVER,
            Unit.UNIT,
            Duration.ofSeconds(5));
  }

  void goLive(Duration after) {
    WriterClient writer = new WriterClient(admin, cluster);
    start(() -> {
      admin.await(admin.delay(after));
      insist(() -> admin.await(writer.goLive(Duration.ofSeconds(1))));
    });
  }

  /** Puts the spare in a node's place, unless it has been used. */
  void replace(String name, boolean lost) {
    if (!replaced.isEmpty()) {
      return;
    }
    replaced = name;
    if (lost) {
      scrap();
    }
    List<Group.Member> members =
        Group.founding(cluster).members().stream()
            .map(m ->
                m.name().equals(name)
                    ? new Group.Member(Setup.SPARE, cluster.node(Setup.SPARE).address())
                    : m)
            .toList();
    start(() -> {
      insist(() -> admin.await(rig.quorum.changeGroup(members)));
      insist(() -> keepers.add(Setup.SPARE, cluster.node(Setup.SPARE).address()));
      insist(() -> {
        if (keepers.list().named(name).isPresent()) {
          var _ = lost ? keepers.remove(name) : keepers.drain(name);
          throw new VarveException(ErrorCode.NOT_READY, name + " is still a keeper");
        }
      });
      scrap();
      rig.referee.count(lost ? "operator replaced a lost node" : "operator retired a node");
    });
    if (lost) {
      CompletableFuture<Unit> replacing = tasks.getLast();
      start(() -> waiveWhileNeeded(replacing));
    }
  }

  /** The one case that needs an operator: members restart while another is gone for good. */
  private void waiveWhileNeeded(CompletableFuture<Unit> replacing) {
    while (!replacing.isDone()) {
      admin.await(admin.delay(Duration.ofSeconds(2)));
      insist(() -> {
        LogStatus status = admin.await(rig.quorum.status());
        if (!status.hasQuorum() && status.group().includes(replaced)) {
          admin.await(rig.quorum.recoverWithout(replaced));
          rig.referee.count("operator recovered without a node");
        }
      });
    }
  }

  private void scrap() {
    gone = true;
    rig.powerLoss(replaced);
    rig.world.disk(replaced).wipe();
  }

  private void start(Runnable task) {
    tasks.add(rig.spawn(admin, task));
  }

  private void insist(Runnable command) {
    while (true) {
      try {
        command.run();
        return;
      } catch (VarveException e) {
        if (e.code() == ErrorCode.INTERNAL) {
          throw e;
        }
        LOG.info("the operator will try again: {}", e.getMessage());
        admin.await(admin.delay(Duration.ofMillis(500)));
      }
    }
  }
}

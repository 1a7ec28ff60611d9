package dev.varve.faults;

import dev.varve.api.Basis;
import dev.varve.faults.check.Answer;
import dev.varve.faults.check.Moment;
import dev.varve.faults.check.Outcome;
import dev.varve.peer.Varve;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Role;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A peer whose writes are held up on their way to the transactors. Each is sent again through
 * another peer and gets a conflict. The cause of the conflict is then undone, and the first attempt
 * is let through.
 */
final class Straggler implements Closeable {
  static final String NAME = "straggler";
  private static final Duration IMPATIENCE = Duration.ofMillis(50);

  private final Link link = new Link();
  private final Target held;
  private final Target other;
  private final Recorder recorder;
  private long lastNumber;

  /** Writes a cluster file of its own, in which the transactors' addresses are the link's. */
  Straggler(Path clusterDir, Path ownFile, Target other, Recorder recorder) throws IOException {
    Cluster cluster = ClusterFile.read(clusterDir.resolve("cluster.json"));
    List<Cluster.Node> nodes = new ArrayList<>();
    for (Cluster.Node node : cluster.nodes()) {
      nodes.add(
          node.role() == Role.TRANSACTOR
              ? new Cluster.Node(
                  node.name(),
                  node.role(),
                  link.leadingTo(node.address()),
                  node.http(),
                  false,
                  false)
              : node);
    }
    ClusterFile.write(ownFile, new Cluster(cluster.database(), nodes));
    this.held =
        new EmbeddedTarget(
            NAME, Varve.connect(ownFile, clusterDir.resolve("credentials").resolve("peer.pem")));
    this.other = other;
    this.recorder = recorder;
  }

  /** Plays the race once, or as much of it as the faults allow. */
  synchronized void race() {
    String register = Subjects.RETURNING_REGISTER;
    long start = ++lastNumber;
    if (!(recorder.read(other, register, Subjects.PULL, new Moment.Synced()).answer()
            instanceof Answer.Found found)
        || !saves(held, Subjects.swap(register, found.value(), start))) {
      return;
    }
    Subjects.Intent late = Subjects.swap(register, start, ++lastNumber);
    long away = ++lastNumber;
    link.cut();
    try {
      recorder.write(held, late, IMPATIENCE);
      if (saves(other, Subjects.swap(register, start, away))
          && recorder.write(other, late, Basis.DEFAULT_TIMEOUT) instanceof Outcome.Conflict) {
        saves(other, Subjects.swapBack(register, away, start));
      }
    } finally {
      link.heal();
    }
  }

  @Override
  public void close() throws IOException {
    held.close();
    link.close();
  }

  private boolean saves(Target target, Subjects.Intent intent) {
    return recorder.write(target, intent, Basis.DEFAULT_TIMEOUT) instanceof Outcome.Saved;
  }
}

package dev.varve.node;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.peer.PeerConfig;
import dev.varve.peer.Varve;
import dev.varve.runtime.ClusterFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs RandomPolicyTest against real nodes, which are restored from a backup half way. */
final class Real {
  public static void main(String[] arguments) throws Exception {
    for (String seed : List.of(arguments).subList(1, arguments.length)) {
      Path dir = Path.of(arguments[0], seed);
      RandomPolicyTest test = new RandomPolicyTest();
      try {
        test.everyReadShowsWhatTheModelDoes(Integer.parseInt(seed), dir);
        test.varve.close();
      } finally {
        varve(dir.resolve(dir.resolve("child").toFile().exists() ? "child" : "parent"), "down");
      }
      System.out.println("Seed " + seed + " agrees on Java " + Runtime.version().feature());
    }
    System.exit(0);
  }

  static Connection open(Path dir) {
    varve(dir.resolve("parent"), "up", "--port=0");
    return connect(dir.resolve("parent"));
  }

  /** Returns the first transaction that it made. */
  static long enableRights(Connection varve, Path dir) {
    long before = varve.db().t();
    varve(dir.resolve("parent"), "rights", "enable");
    varve.db(Basis.NEWEST.synced());
    return before + 1;
  }

  static Connection fork(Connection parent, Path dir) {
    parent.close();
    varve(dir.resolve("parent"), "backup", "--to=" + dir.resolve("backup"));
    varve(dir.resolve("parent"), "down");
    Path child = dir.resolve("child");
    varve(child, "restore", "--from=" + dir.resolve("backup"), "--port=0");
    varve(child, "up");
    return connect(child);
  }

  private static Connection connect(Path cluster) {
    Path file = cluster.resolve("cluster.json");
    PeerConfig config = PeerConfig.defaults().withDatabase(ClusterFile.read(file).database());
    return Varve.connect(file, cluster.resolve("credentials/admin.pem"), config);
  }

  private static void varve(Path dir, String... words) {
    List<String> command = new ArrayList<>(List.of("bin/varve"));
    command.addAll(List.of(words));
    command.add("--dir=" + dir);
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes());
      if (process.waitFor() != 0) {
        throw new IllegalStateException(command + ": " + output);
      }
    } catch (java.io.IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}

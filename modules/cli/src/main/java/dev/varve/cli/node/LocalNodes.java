package dev.varve.cli.node;

import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.Copies;
import dev.varve.cli.output.Console;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.server.Server;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts and stops a directory's nodes as processes of this machine. While it is open, any other
 * command that would do the same waits.
 */
public final class LocalNodes implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration STOP_PATIENCE = RunNode.STOP_PATIENCE;
  private static final Duration REAP_PATIENCE = Duration.ofMillis(200);
  private static final int LOG_LINES = 12;
  private static final List<Set<Role>> STOP_ORDER =
      List.of(
          EnumSet.of(Role.PEER),
          EnumSet.of(Role.TRANSACTOR, Role.INDEXER, Role.RELAY),
          EnumSet.of(Role.STORAGE));

  private record Child(Process process, long logStart) {}

  private final ClusterDir dir;
  private final FileChannel lock;
  private final Map<String, Child> children = new HashMap<>();

  public LocalNodes(ClusterDir dir) throws IOException {
    this.dir = dir;
    dir.checkNotEmbedded();
    Path run = Files.createDirectories(dir.root().resolve("run"));
    lock =
        FileChannel.open(run.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lock.tryLock() == null) {
      Console.note("Waiting for another varve command that is working on " + dir.root());
      lock.lock();
    }
  }

  public boolean isRunning(Cluster.Node node) {
    return dir.pidFile(node.name()).pid() != null;
  }

  /**
   * Starts those of the nodes that are not running, and waits until nothing is missing.
   *
   * @param missing says what is still awaited, or returns null
   * @return what was still missing when time was up, or null
   * @throws VarveException with the end of its log, if a node that was started here exits
   */
  public @Nullable String start(
      List<Cluster.Node> nodes, Duration patience, Supplier<@Nullable String> missing)
      throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + patience.toNanos();
    while (true) {
      // Checked every time, since a node that has just been killed holds its lock for a moment.
      for (Cluster.Node node : nodes) {
        Child child = children.get(node.name());
        if (isRunning(node)) {
          continue;
        }
        if (child == null) {
          children.put(node.name(), spawn(node));
        } else if (!child.process().isAlive()) {
          throw failure(node, child);
        }
      }
      String awaited = missing.get();
      if (awaited == null || System.nanoTime() - deadlineNs > 0) {
        return awaited;
      }
      Thread.sleep(POLL);
    }
  }

  /** Stops those of the nodes that {@link #start} started. */
  public void undo(List<Cluster.Node> nodes) throws InterruptedException {
    List<Child> started =
        nodes.stream().flatMap(node -> Stream.ofNullable(children.remove(node.name()))).toList();
    started.forEach(child -> child.process().destroyForcibly());
    for (Child child : started) {
      child.process().waitFor(STOP_PATIENCE);
    }
  }

  /**
   * Stops nodes gracefully, callers first, and kills those that do not stop. Returns how many ran.
   */
  public long stop(List<Cluster.Node> nodes) throws InterruptedException {
    List<ProcessHandle> stopped = new ArrayList<>();
    for (Set<Role> roles : STOP_ORDER) {
      List<Cluster.Node> group =
          nodes.stream().filter(node -> roles.contains(node.role())).toList();
      BooleanSupplier gone = () -> group.stream().noneMatch(this::isRunning);
      for (ProcessHandle process : processes(group)) {
        process.destroy();
        stopped.add(process);
      }
      if (!await(STOP_PATIENCE, gone)) {
        for (ProcessHandle process : processes(group)) {
          Console.note("Killing process " + process.pid() + ", which did not stop in time");
          process.destroyForcibly();
        }
        if (!await(STOP_PATIENCE, gone)) {
          throw new VarveException(
              ErrorCode.UNAVAILABLE,
              "cannot stop "
                  + group.stream().filter(this::isRunning).map(Cluster.Node::name).toList());
        }
      }
    }
    await(REAP_PATIENCE, () -> stopped.stream().noneMatch(ProcessHandle::isAlive));
    return stopped.size();
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private List<ProcessHandle> processes(List<Cluster.Node> nodes) {
    List<ProcessHandle> processes = new ArrayList<>();
    for (Cluster.Node node : nodes) {
      Long pid = dir.pidFile(node.name()).pid();
      if (pid != null) {
        ProcessHandle.of(pid).ifPresent(processes::add);
      }
    }
    return processes;
  }

  private static boolean await(Duration patience, BooleanSupplier done)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + patience.toNanos();
    while (!done.getAsBoolean()) {
      if (System.nanoTime() - deadlineNs > 0) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }

  /** The process gets a session of its own and none of this one's streams, so it outlives both. */
  private Child spawn(Cluster.Node node) throws IOException {
    if (!Server.isLoopback(node.address())) {
      throw VarveException.invalid(
          "%s is at %s, not on loopback: run \"varve %s\" on that machine"
              .formatted(node.name(), node.address(), node.role().label()));
    }
    new Copies(dir).claimNodes();
    Path log = dir.log(node.name());
    Files.createDirectories(log.resolveSibling("."));
    Files.createDirectories(
        dir.data(node.name()),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    List<String> command = new ArrayList<>(List.of("setsid"));
    command.addAll(java(node.role()));
    command.addAll(
        List.of(node.role().label(), "--dir", dir.root().toString(), "--name", node.name()));
    command.addAll(List.of("--pid-file", dir.pidFile(node.name()).path().toString()));
    if (node.role() == Role.PEER) {
      command.addAll(List.of("--sql-port", Integer.toString(node.address().port())));
    }
    String indexAfter = dir.setting(ClusterDir.INDEX_AFTER);
    if (indexAfter != null) {
      command.addAll(List.of("--index-after", indexAfter));
    }
    long logStart = log.toFile().length();
    Process process =
        new ProcessBuilder(command)
            .directory(dir.root().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .redirectErrorStream(true)
            .start();
    return new Child(process, logStart);
  }

  private static List<String> optionFiles(Role role) {
    return switch (role) {
      case PEER -> List.of("all", "peer", "local");
      case INDEXER -> List.of("all", "node", "local");
      default -> List.of("all", "node", "pauseless", "local");
    };
  }

  /** Returns the command that {@code bin/varve} would run, with this machine shared among nodes. */
  private static List<String> java(Role role) {
    Path conf = Path.of(Objects.requireNonNull(System.getProperty("varve.conf"), "varve.conf"));
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    for (String options : optionFiles(role)) {
      command.add("@" + conf.resolve(options + ".options"));
    }
    boolean pauseless = optionFiles(role).contains("pauseless");
    String cache = System.getProperty(pauseless ? "varve.pauseless.cache" : "varve.cache");
    if (cache != null) {
      command.add("-XX:AOTCache=" + cache);
    }
    String extra = System.getenv().getOrDefault("VARVE_JAVA_OPTS", "").strip();
    if (!extra.isEmpty()) {
      command.addAll(List.of(extra.split("\\s+", -1)));
    }
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), "dev.varve.cli.Main"));
    return command;
  }

  private VarveException failure(Cluster.Node node, Child child) throws IOException {
    Path log = dir.log(node.name());
    List<String> lines;
    try (InputStream in = Files.newInputStream(log)) {
      in.skipNBytes(child.logStart());
      lines =
          new String(in.readAllBytes(), StandardCharsets.UTF_8)
              .lines()
              .filter(line -> !line.startsWith("\t"))
              .toList();
    }
    return new VarveException(
        ErrorCode.UNAVAILABLE,
        "%s exited with status %d. The end of %s:%n  %s"
            .formatted(
                node.name(),
                child.process().exitValue(),
                log,
                String.join(
                    "\n  ", lines.subList(Math.max(0, lines.size() - LOG_LINES), lines.size()))));
  }
}

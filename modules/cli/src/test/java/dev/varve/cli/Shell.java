package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.server.format.Format;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Runs the varve command as a process, as {@code bin/varve} does once it has a build. */
final class Shell {
  record Result(int status, String out, String err) {
    Object at(Object... path) {
      Object value = Format.JSON.read(out.getBytes(StandardCharsets.UTF_8)).getLast();
      for (Object step : path) {
        value =
            step instanceof Integer i ? ((List<?>) value).get(i) : ((Map<?, ?>) value).get(step);
      }
      return value;
    }
  }

  private final Path dir;
  private final Map<String, String> variables = new HashMap<>();
  private String database = "";

  Shell(Path dir) {
    this.dir = dir;
  }

  /** Sets variables for every later command. */
  public void export(Map<String, String> more) {
    variables.putAll(more);
  }

  /** Names the database for every later command. */
  void name(UUID identity) {
    database = identity.toString();
  }

  /**
   * Runs a command on the cluster in the folder {@code db}. Pipes show any stream that a node
   * keeps.
   */
  Result run(String command, String... args) throws IOException, InterruptedException {
    Process process = builder(command, args).start();
    CompletableFuture<String> err =
        CompletableFuture.supplyAsync(
            () -> process.errorReader().lines().collect(Collectors.joining("\n")),
            task -> new Thread(task).start());
    String out = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new Result(process.waitFor(), out, err.join());
  }

  Result ok(String command, String... args) throws IOException, InterruptedException {
    Result result = run(command, args);
    assertThat(result.status()).as("varve %s: %s", command, result.err()).isZero();
    return result;
  }

  ProcessBuilder builder(String command, String... args) {
    String conf = System.getProperty("varve.conf");
    List<String> line =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + conf + "/all.options",
                "@" + conf + "/command.options",
                "-Dvarve.conf=" + conf,
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    line.addAll(List.of(command.split(" ", -1)));
    line.addAll(command.equals("check") ? List.of() : List.of("--dir", "db"));
    line.addAll(List.of(args));
    ProcessBuilder builder =
        new ProcessBuilder(line).directory(dir.toFile()).redirectInput(new File("/dev/null"));
    // These nodes live for seconds, too briefly to repay the optimising compiler.
    builder.environment().put("VARVE_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
    builder.environment().remove("VARVE_TOKEN");
    builder.environment().put("VARVE_DB", database);
    builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
    builder.environment().putAll(variables);
    return builder;
  }
}

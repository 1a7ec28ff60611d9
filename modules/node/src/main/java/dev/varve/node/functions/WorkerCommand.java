package dev.varve.node.functions;

import dev.varve.linux.HeldPath;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The command that starts a {@link Worker}. */
final class WorkerCommand {
  /** The node's flags that a function may rely on. The others size it, or open its ports. */
  private static final Pattern INHERITED =
      Pattern.compile("(?s)-D(?!com\\.sun\\.management).*|--(add|enable)-.*|-[ed]a(:.*)?");

  /** An upgrade may move this node's jars, and put another release's in their place. */
  private static final String CLASS_PATH =
      Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
          .map(Path::of)
          .filter(Files::isReadable)
          .map(entry -> HeldPath.of(entry).toString())
          .collect(Collectors.joining(File.pathSeparator));

  private WorkerCommand() {}

  /**
   * Writes the node's own options to a file that only its user can read. They may hold passwords,
   * and anybody can read a command line.
   */
  static Path writeOptions() throws IOException {
    return Files.write(
        Files.createTempFile("varve-functions-", ".options"),
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
            .filter(INHERITED.asMatchPredicate())
            .map(WorkerCommand::quoted)
            .toList());
  }

  static ProcessBuilder of(long heapBytes, Path options) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + options);
    command.addAll(WorkerHeap.flags(heapBytes));
    command.addAll(
        List.of(
            "-XX:+PerfDisableSharedMem",
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            "-cp",
            CLASS_PATH,
            Worker.class.getName(),
            Long.toString(heapBytes)));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder
        .environment()
        .keySet()
        .removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
    builder.environment().putIfAbsent("VARVE_LOG", "INFO");
    return builder;
  }

  private static String quoted(String option) {
    return '"'
        + option.replaceAll("[\\\\\"]", "\\\\$0").replace("\n", "\\n").replace("\r", "\\r")
        + '"';
  }
}

package dev.varve.bench;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A cluster on this machine, run by the {@code varve} command as a user would. */
public record LocalCluster(Path command, Path dir) implements AutoCloseable {
  /** Runs the command, and returns what it printed. */
  public String varve(String verb, String... flags) throws IOException {
    List<String> words =
        new ArrayList<>(List.of(command.toString(), verb, "--dir", dir.toString()));
    words.addAll(List.of(flags));
    Process process = new ProcessBuilder(words).redirectError(Redirect.INHERIT).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(String.join(" ", words) + " failed\n" + output);
    }
    return output;
  }

  List<JsonNode> nodes() throws IOException {
    return List.copyOf(Json.MAPPER.readTree(varve("status", "--json")).required("nodes").values());
  }

  public List<String> peerUrls() throws IOException {
    return nodes().stream()
        .filter(node -> node.required("role").asString().equals("peer"))
        .map(node -> node.required("url").asString())
        .toList();
  }

  @Override
  public void close() throws IOException {
    varve("down");
    for (Node node : Node.listedIn(dir.resolve("cluster.json"))) {
      Files.deleteIfExists(pidFile(node));
    }
  }

  Path pidFile(Node node) {
    return dir.resolve("run").resolve(node.name() + ".pid");
  }
}

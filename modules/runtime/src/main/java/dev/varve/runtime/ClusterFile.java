package dev.varve.runtime;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads and writes a {@link Cluster} as JSON. */
public final class ClusterFile {
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build();

  private record Content(@Nullable UUID database, @Nullable List<Entry> nodes) {}

  /** A storage node keeps both the log and segments unless it says otherwise. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record Entry(
      @Nullable String name,
      @Nullable String role,
      @Nullable String zone,
      @Nullable String address,
      @Nullable String http,
      @Nullable Boolean log,
      @Nullable Boolean segments) {}

  private ClusterFile() {}

  public static Cluster read(Path file) {
    try {
      Content content =
          required(JSON.readValue(Files.readAllBytes(file), Content.class), "the content");
      List<Cluster.Node> nodes =
          required(content.nodes(), "\"nodes\"").stream().map(ClusterFile::node).toList();
      Set<String> names = new HashSet<>();
      for (Cluster.Node node : nodes) {
        if (!names.add(node.name())) {
          throw VarveException.invalid("two nodes are named " + node.name());
        }
      }
      return new Cluster(required(content.database(), "\"database\""), nodes);
    } catch (IOException e) {
      throw new VarveException(ErrorCode.INVALID, "cannot read the cluster file: " + e, e);
    } catch (JacksonException | VarveException e) {
      throw new VarveException(
          ErrorCode.INVALID, file + " is not a cluster file: " + e.getMessage(), e);
    }
  }

  /** Writes the file durably, replacing any older one at once. */
  public static void write(Path file, Cluster cluster) {
    Content content =
        new Content(cluster.database(), cluster.nodes().stream().map(ClusterFile::entry).toList());
    try {
      SmallFiles.publish(
          file, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(content) + "\n");
    } catch (IOException e) {
      throw new VarveException(ErrorCode.INVALID, "cannot write the cluster file: " + e, e);
    }
  }

  private static Cluster.Node node(Entry entry) {
    String name = required(entry.name(), "a node's \"name\"");
    String label = required(entry.role(), "the \"role\" of " + name);
    Role role =
        Arrays.stream(Role.values())
            .filter(known -> known != Role.ADMIN && known.label().equals(label))
            .findFirst()
            .orElseThrow(() ->
                VarveException.invalid(
                    "the role of "
                        + name
                        + " is \""
                        + label
                        + "\", not storage, transactor, indexer, relay or peer"));
    boolean storage = role == Role.STORAGE;
    return new Cluster.Node(
        name,
        role,
        Address.parse(required(entry.address(), "the \"address\" of " + name)),
        Address.parse(required(entry.http(), "the \"http\" address of " + name)),
        storage && !Objects.equals(entry.log(), false),
        storage && !Objects.equals(entry.segments(), false),
        Objects.requireNonNullElse(entry.zone(), Cluster.ONE_ZONE));
  }

  private static Entry entry(Cluster.Node node) {
    boolean storage = node.role() == Role.STORAGE;
    return new Entry(
        node.name(),
        node.role().label(),
        node.hasZone() ? node.zone() : null,
        node.address().toString(),
        node.http().toString(),
        storage ? node.log() : null,
        storage ? node.segments() : null);
  }

  private static <T> T required(@Nullable T value, String what) {
    if (value == null) {
      throw VarveException.invalid(what + " is missing");
    }
    return value;
  }
}

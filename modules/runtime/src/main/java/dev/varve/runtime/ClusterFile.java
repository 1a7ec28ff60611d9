package dev.varve.runtime;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads and writes a {@link Cluster} as JSON. It is read token by token, since a mapper would be a
 * large part of what it costs an application to connect.
 */
public final class ClusterFile {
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
      Content content = parse(Files.readAllBytes(file));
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
          file,
          JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsString(content) + "\n");
    } catch (IOException e) {
      throw new VarveException(ErrorCode.INVALID, "cannot write the cluster file: " + e, e);
    }
  }

  private static Content parse(byte[] bytes) {
    try (JsonParser json = new JsonFactory().createParser(ObjectReadContext.empty(), bytes)) {
      json.nextToken();
      expect(json, json.isExpectedStartObjectToken(), "the content must be an object");
      UUID database = null;
      List<Entry> nodes = null;
      while (json.nextValue() != JsonToken.END_OBJECT) {
        switch (json.currentName()) {
          case "database" -> database = uuid(json);
          case "nodes" -> nodes = entries(json);
          default -> throw unknownField(json, "database or nodes");
        }
      }
      expect(json, json.nextToken() == null, "nothing may follow the content");
      return new Content(database, nodes);
    }
  }

  private static List<Entry> entries(JsonParser json) {
    expect(json, json.isExpectedStartArrayToken(), "\"nodes\" must be a list");
    List<Entry> entries = new ArrayList<>();
    while (json.nextToken() != JsonToken.END_ARRAY) {
      entries.add(parseEntry(json));
    }
    return entries;
  }

  private static Entry parseEntry(JsonParser json) {
    expect(json, json.isExpectedStartObjectToken(), "a node must be an object");
    String name = null;
    String role = null;
    String zone = null;
    String address = null;
    String http = null;
    Boolean log = null;
    Boolean segments = null;
    while (json.nextValue() != JsonToken.END_OBJECT) {
      switch (json.currentName()) {
        case "name" -> name = text(json);
        case "role" -> role = text(json);
        case "zone" -> zone = text(json);
        case "address" -> address = text(json);
        case "http" -> http = text(json);
        case "log" -> log = flag(json);
        case "segments" -> segments = flag(json);
        default -> throw unknownField(json, "name, role, zone, address, http, log or segments");
      }
    }
    return new Entry(name, role, zone, address, http, log, segments);
  }

  private static @Nullable String text(JsonParser json) {
    if (json.currentToken().isStructStart()) {
      throw mistake(json, "\"" + json.currentName() + "\" must be a single value");
    }
    return json.hasToken(JsonToken.VALUE_NULL) ? null : json.getString();
  }

  private static @Nullable Boolean flag(JsonParser json) {
    if (json.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      return json.getLongValue() != 0;
    }
    return switch (Objects.requireNonNullElse(text(json), "").trim()) {
      case "true", "True", "TRUE" -> Boolean.TRUE;
      case "false", "False", "FALSE" -> Boolean.FALSE;
      case "", "null" -> null;
      default -> throw mistake(json, "\"" + json.currentName() + "\" must be true or false");
    };
  }

  private static UUID uuid(JsonParser json) {
    String text = required(text(json), "\"database\"").trim();
    // UUID.fromString would take one that has lost a digit.
    expect(
        json,
        text.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}"),
        "\"database\" must be a UUID");
    return UUID.fromString(text);
  }

  private static void expect(JsonParser json, boolean holds, String rule) {
    if (!holds) {
      throw mistake(json, rule);
    }
  }

  private static VarveException unknownField(JsonParser json, String known) {
    return mistake(json, "a field is named \"" + json.currentName() + "\", not " + known);
  }

  private static VarveException mistake(JsonParser json, String what) {
    return VarveException.invalid("on line " + json.currentLocation().getLineNr() + ", " + what);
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

package dev.varve.extract;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * What one extract holds, as its {@code manifest.json} has it.
 *
 * @param since the transaction after which its changes start, or null if it is whole
 * @param decimals the choices that hold for every extract of its folder, by attribute id
 * @param groups those with whose rights it was made, or null for an admin's
 * @param withheldT the last transaction after t whose withholding or release it applies, or else t
 */
public record Manifest(
    int format,
    UUID db,
    long t,
    @Nullable Long since,
    long facts,
    Map<Integer, String> decimals,
    List<TableEntry> tables,
    @Nullable List<String> groups,
    long withheldT) {
  static final int FIRST_FORMAT = 1;
  static final int FORMAT = 2;

  /** Its tables are histories. No other extract shares its folder. */
  static final int HISTORY_FORMAT = 3;

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  /** Its rows include those that mark a deletion. */
  public record TableEntry(String name, long rows, int files, List<ColumnEntry> columns) {}

  /** Says which attribute a column holds. */
  public record ColumnEntry(String name, String attribute, String type) {}

  static Manifest read(Path file) throws IOException {
    try {
      JsonNode tree = JSON.readTree(Files.readAllBytes(file));
      if (tree instanceof ObjectNode fields) {
        fields.putIfAbsent("groups", fields.nullNode());
        fields.putIfAbsent("withheldT", fields.get("t"));
      }
      Manifest manifest = JSON.treeToValue(tree, Manifest.class);
      if (manifest == null || manifest.format < FIRST_FORMAT || manifest.format > HISTORY_FORMAT) {
        throw VarveException.invalid(file + " is not in a format that this version writes");
      }
      return manifest;
    } catch (JacksonException e) {
      throw new VarveException(
          ErrorCode.INVALID, file + " is not an extract's manifest: " + e.getOriginalMessage(), e);
    }
  }

  boolean hasHistory() {
    return format == HISTORY_FORMAT;
  }

  long start() {
    return since == null ? Extract.BEGINNING : since;
  }

  String toJson() {
    return JSON.writeValueAsString(this) + "\n";
  }
}

package dev.varve.bench;

import java.nio.file.Path;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The benchmark's files and HTTP bodies. */
final class Json {
  static final JsonMapper MAPPER = new JsonMapper();

  private Json() {}

  static void save(Path file, Object value) {
    MAPPER.writer().with(SerializationFeature.INDENT_OUTPUT).writeValue(file, value);
  }
}

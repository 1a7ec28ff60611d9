package dev.varve.server.format;

import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.ValueCodec;
import dev.varve.model.VarveException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * Reads JSON as plain data. A number with a fraction is read as a {@link BigDecimal}, but as a
 * double in {@link TypedJson}, where a decimal has a tag.
 */
public final class Json {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          // The factory would keep every name that it has seen, however long.
          .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(ValueCodec.MAX_DEPTH)
                  .maxNumberLength(2 * Coercion.MAX_DIGITS)
                  .build())
          .recyclerPool(JsonRecyclerPools.newBoundedPool(64))
          .build();

  /** Network threads would queue for the shared pool's lock. */
  private static final JsonFactory PER_THREAD =
      FACTORY.rebuild().recyclerPool(JsonRecyclerPools.threadLocalPool()).build();

  private final JsonParser in;
  private final boolean typed;
  private final Runnable eachValue;

  private Json(JsonParser in, boolean typed, Runnable eachValue) {
    this.in = in;
    this.typed = typed;
    this.eachValue = eachValue;
  }

  public static List<Object> parseAll(String text, boolean typed, Runnable eachValue) {
    JsonFactory factory = Thread.currentThread().isVirtual() ? FACTORY : PER_THREAD;
    try (JsonParser in = factory.createParser(ObjectReadContext.empty(), text)) {
      try {
        Json reader = new Json(in, typed, eachValue);
        List<Object> values = new ArrayList<>();
        while (in.nextToken() != null) {
          Object value = reader.read();
          if (value == null) {
            throw invalid(in, "null stands where data belongs");
          }
          values.add(value);
        }
        return values;
      } catch (JacksonException e) {
        throw error(
            e instanceof StreamConstraintsException ? ErrorCode.TOO_LARGE : ErrorCode.INVALID,
            e.getLocation() == null ? in.currentLocation() : e.getLocation(),
            withoutJavaNames(e));
      } catch (NumberFormatException e) {
        throw invalid(in, "the number is out of range");
      }
    }
  }

  /** Reads an object that a server wrote, passing over the arrays and objects in it. */
  static Map<String, @Nullable Object> parseScalars(byte[] object) {
    try (JsonParser in = FACTORY.createParser(ObjectReadContext.empty(), object)) {
      Json reader = new Json(in, false, () -> {});
      Map<String, @Nullable Object> fields = new LinkedHashMap<>();
      in.nextToken();
      for (String key = in.nextName(); key != null; key = in.nextName()) {
        if (in.nextToken().isStructStart()) {
          in.skipChildren();
        } else {
          fields.put(key, reader.read());
        }
      }
      return fields;
    }
  }

  private @Nullable Object read() {
    eachValue.run();
    return switch (in.currentToken()) {
      case VALUE_STRING -> in.getString();
      case VALUE_TRUE -> true;
      case VALUE_FALSE -> false;
      case VALUE_NUMBER_FLOAT -> typed ? readDouble() : in.getDecimalValue();
      case VALUE_NUMBER_INT ->
          in.getNumberType() == JsonParser.NumberType.BIG_INTEGER
              ? in.getBigIntegerValue()
              : (Object) in.getLongValue();
      case START_ARRAY -> {
        List<@Nullable Object> items = new ArrayList<>(4);
        while (in.nextToken() != JsonToken.END_ARRAY) {
          items.add(read());
        }
        yield items;
      }
      case START_OBJECT -> {
        Map<String, @Nullable Object> map = LinkedHashMap.newLinkedHashMap(3);
        for (String key = in.nextName(); key != null; key = in.nextName()) {
          if (map.containsKey(key)) {
            throw invalid(in, "the object has the key " + Coercion.describe(key) + " twice");
          }
          in.nextToken();
          map.put(key, read());
        }
        yield typed && map.size() == 1 ? untag(map) : map;
      }
      default -> null;
    };
  }

  private Object readDouble() {
    double number = in.getDoubleValue();
    if (Double.isInfinite(number)) {
      throw invalid(in, "the number is out of range");
    }
    return number;
  }

  private Object untag(Map<String, @Nullable Object> single) {
    String key = single.keySet().iterator().next();
    try {
      return TypedJson.isTag(key) ? TypedJson.read(key, single.get(key)) : single;
    } catch (VarveException e) {
      throw error(e.code(), in.currentTokenLocation(), String.valueOf(e.getMessage()));
    }
  }

  /** Drops the parts of Jackson's message that speak of its own settings. */
  private static String withoutJavaNames(JacksonException e) {
    return e.getOriginalMessage()
        .replaceAll("Source: REDACTED \\(.*?\\); ", "")
        .replaceAll(", from `.*?`| \\(not recognized as one since .*|: enable `.*", "");
  }

  private static VarveException invalid(JsonParser in, String problem) {
    return error(ErrorCode.INVALID, in.currentTokenLocation(), problem);
  }

  private static VarveException error(ErrorCode code, TokenStreamLocation at, String problem) {
    return new VarveException(
        code, "JSON at line " + at.getLineNr() + ", column " + at.getColumnNr() + ": " + problem);
  }
}

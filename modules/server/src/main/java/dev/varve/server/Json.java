package dev.varve.server;

import dev.varve.model.Bytes;
import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.TempId;
import dev.varve.model.VarveException;
import dev.varve.model.codec.ValueCodec;
import dev.varve.model.text.Edn;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** JSON to plain data and back. A number with a fraction is read as a {@link BigDecimal}. */
final class Json {
  /** The deepest reply. Recursive pulls nest further than any request may. */
  private static final int MAX_REPLY_DEPTH = 2500;

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(ValueCodec.MAX_DEPTH)
                  .maxNumberLength(2 * Coercion.MAX_DIGITS)
                  .build())
          .streamWriteConstraints(
              StreamWriteConstraints.builder().maxNestingDepth(MAX_REPLY_DEPTH).build())
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET, StreamWriteFeature.AUTO_CLOSE_CONTENT)
          .recyclerPool(JsonRecyclerPools.newBoundedPool(64))
          .build();

  /** Attributes' names, already encoded: they are half of a reply. */
  private static final AtomicReferenceArray<@Nullable SerializedString> NAMES =
      new AtomicReferenceArray<>(4096);

  private static final int MAX_KEPT_NAME_LENGTH = 100;

  private final JsonParser in;
  private final Runnable eachValue;

  private Json(JsonParser in, Runnable eachValue) {
    this.in = in;
    this.eachValue = eachValue;
  }

  static List<Object> parseAll(String text, Runnable eachValue) {
    try (JsonParser in = FACTORY.createParser(ObjectReadContext.empty(), text)) {
      try {
        Json reader = new Json(in, eachValue);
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

  static void write(Object data, OutputStream bytes) {
    try (JsonGenerator out = FACTORY.createGenerator(ObjectWriteContext.empty(), bytes)) {
      write(out, data);
    } catch (StreamConstraintsException e) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "the reply is nested more than " + MAX_REPLY_DEPTH + " deep", e);
    }
  }

  private @Nullable Object read() {
    eachValue.run();
    return switch (in.currentToken()) {
      case VALUE_STRING -> in.getString();
      case VALUE_TRUE -> true;
      case VALUE_FALSE -> false;
      case VALUE_NUMBER_FLOAT -> in.getDecimalValue();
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
        yield map;
      }
      default -> null;
    };
  }

  private static void write(JsonGenerator out, @Nullable Object data) {
    switch (data) {
      case null -> out.writeNull();
      case String text -> out.writeString(text);
      case Long number -> out.writeNumber(number.longValue());
      case Keyword keyword -> out.writeString(keyword.text());
      case Instant instant -> out.writeString(Instants.format(instant));
      // A negative scale survives only in exponent form.
      case BigDecimal number ->
          out.writeString(number.scale() < 0 ? number.toString() : number.toPlainString());
      case Boolean flag -> out.writeBoolean(flag);
      case UUID _, Bytes _, URI _, Symbol _, BigInteger _ -> out.writeString(data.toString());
      case Double _, Float _, Integer _ -> out.writeNumber(data.toString());
      case TempId id -> out.writeString(Edn.print(id));
      case Map<?, ?> map -> {
        out.writeStartObject();
        map.forEach((key, value) -> {
          if (key instanceof Keyword keyword) {
            out.writeName(name(keyword.text()));
          } else {
            out.writeName(String.valueOf(key));
          }
          write(out, value);
        });
        out.writeEndObject();
      }
      case Iterable<?> items -> {
        out.writeStartArray();
        for (Object item : items) {
          write(out, item);
        }
        out.writeEndArray();
      }
      default -> throw new IllegalArgumentException("JSON has no form for " + data.getClass());
    }
  }

  private static SerializedString name(String text) {
    int place = text.hashCode() & (NAMES.length() - 1);
    SerializedString name = NAMES.get(place);
    if (name == null || !name.getValue().equals(text)) {
      name = new SerializedString(text);
      if (text.length() <= MAX_KEPT_NAME_LENGTH) {
        name.asQuotedUTF8();
        NAMES.set(place, name);
      }
    }
    return name;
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

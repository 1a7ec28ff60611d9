package dev.varve.bench;

import dev.varve.model.Keyword;
import dev.varve.oracle.load.ClaimsSchema;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the maps, lists and values of an answer, so that they come back equal and of the same
 * classes. What no right answer holds comes back as something that equals no value.
 */
final class Trees {
  private static final int NULL = 0;
  private static final int LONG = 1;
  private static final int INTEGER = 2;
  private static final int DOUBLE = 3;
  private static final int BOOLEAN = 4;
  private static final int STRING = 5;
  private static final int KEYWORD = 6;
  private static final int DECIMAL = 7;
  private static final int INSTANT = 8;
  private static final int ID = 9;
  private static final int LIST = 10;
  private static final int MAP = 11;
  private static final int STRANGE = 12;
  private static final int END = 13;

  /** Tags from here on are the keywords of {@link #NAMES}. */
  private static final int FIRST_NAME = 14;

  private static final List<String> NAMES =
      Stream.concat(Stream.of("db/id"), ClaimsSchema.attributes().stream()).toList();
  private static final Map<String, Integer> TAGS = new HashMap<>();

  static {
    NAMES.forEach(name -> TAGS.put(name, FIRST_NAME + TAGS.size()));
  }

  private record Strange(String description) {}

  private Trees() {}

  static void write(@Nullable Object value, DataOutputStream out) throws IOException {
    switch (value) {
      case Keyword keyword -> {
        int tag = TAGS.getOrDefault(keyword.text(), KEYWORD);
        out.write(tag);
        if (tag == KEYWORD) {
          out.writeUTF(keyword.text());
        }
      }
      case Long number -> {
        out.write(LONG);
        out.writeLong(number);
      }
      case String text -> {
        out.write(STRING);
        out.writeUTF(text);
      }
      case BigDecimal decimal -> {
        byte[] digits = decimal.unscaledValue().toByteArray();
        out.write(DECIMAL);
        out.writeInt(decimal.scale());
        out.writeShort(digits.length);
        out.write(digits);
      }
      case Instant instant -> {
        out.write(INSTANT);
        out.writeLong(instant.getEpochSecond());
        out.writeInt(instant.getNano());
      }
      case UUID id -> {
        out.write(ID);
        out.writeLong(id.getMostSignificantBits());
        out.writeLong(id.getLeastSignificantBits());
      }
      case Boolean truth -> {
        out.write(BOOLEAN);
        out.writeBoolean(truth);
      }
      case Integer number -> {
        out.write(INTEGER);
        out.writeInt(number);
      }
      case Double number -> {
        out.write(DOUBLE);
        out.writeDouble(number);
      }
      case Map<?, ?> map -> {
        out.write(MAP);
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          write(entry.getKey(), out);
          write(entry.getValue(), out);
        }
        out.write(END);
      }
      case List<?> list -> {
        out.write(LIST);
        for (Object item : list) {
          write(item, out);
        }
        out.write(END);
      }
      case null -> out.write(NULL);
      default -> {
        out.write(STRANGE);
        out.writeUTF(value.getClass().getName() + " " + value);
      }
    }
  }

  static @Nullable Object read(DataInputStream in) throws IOException {
    return read(in.readUnsignedByte(), in);
  }

  private static @Nullable Object read(int tag, DataInputStream in) throws IOException {
    return switch (tag) {
      case NULL -> null;
      case LONG -> in.readLong();
      case INTEGER -> in.readInt();
      case DOUBLE -> in.readDouble();
      case BOOLEAN -> in.readBoolean();
      case STRING -> in.readUTF();
      case KEYWORD -> new Keyword(in.readUTF());
      case DECIMAL -> {
        int scale = in.readInt();
        byte[] digits = new byte[in.readUnsignedShort()];
        in.readFully(digits);
        yield new BigDecimal(new BigInteger(digits), scale);
      }
      case INSTANT -> Instant.ofEpochSecond(in.readLong(), in.readInt());
      case ID -> new UUID(in.readLong(), in.readLong());
      case LIST -> {
        List<@Nullable Object> list = new ArrayList<>();
        for (int next = in.readUnsignedByte(); next != END; next = in.readUnsignedByte()) {
          list.add(read(next, in));
        }
        yield list;
      }
      case MAP -> {
        Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
        for (int next = in.readUnsignedByte(); next != END; next = in.readUnsignedByte()) {
          Object key = read(next, in);
          map.put(map.containsKey(key) ? new Strange("a second " + key) : key, read(in));
        }
        yield map;
      }
      case STRANGE -> new Strange(in.readUTF());
      default -> new Keyword(NAMES.get(tag - FIRST_NAME));
    };
  }
}

package dev.varve.feed;

import dev.varve.db.pull.Row;
import dev.varve.db.pull.RowShape;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.KeyedRow;
import dev.varve.model.Keyword;
import dev.varve.model.Unordered;
import dev.varve.model.ValueCodec;
import dev.varve.model.ValueSet;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.model.text.EdnList;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes or reads the arguments or the answer of one query, so that they keep their classes. It
 * adds sets, pulled entities and keyed rows to {@link ValueCodec}, and spells each keyword once.
 */
public final class DataCodec {
  private static final int VALUE = 0;
  private static final int LIST = 1;
  private static final int SET = 2;
  private static final int MAP = 3;
  private static final int ENTITY = 4;
  private static final int KEYED_ROW = 5;
  private static final int KEYWORD = 6;
  private static final int SHAPE = 7;

  /** This and the higher tags stand for the keywords and shapes that have come before. */
  private static final int FIRST_REPEAT = 8;

  private final IdentityHashMap<Object, Integer> written;
  private final List<Object> read = new ArrayList<>();
  private final boolean isAnswer;

  private DataCodec(boolean isAnswer) {
    this.isAnswer = isAnswer;
    this.written = isAnswer ? new IdentityHashMap<>() : new IdentityHashMap<>(0);
  }

  /** Throws an invalid error for an argument that is not plain data, such as a database. */
  public static byte[] arguments(List<?> arguments) {
    return new DataCodec(false).encode(arguments);
  }

  /**
   * Throws an invalid error if it shows a set or a map that was given, whose order is the engine's.
   */
  public static byte[] answer(List<?> items) {
    return new DataCodec(true).encode(items);
  }

  public static List<@Nullable Object> decode(byte[] bytes) {
    try {
      return Arrays.asList(new DataCodec(false).readAll(new ByteReader(bytes), 0));
    } catch (RuntimeException e) {
      throw new VarveException(ErrorCode.INVALID, "the data of a query does not parse", e);
    }
  }

  private byte[] encode(List<?> items) {
    ByteWriter out = new ByteWriter();
    writeAll(out, items, 0);
    return out.toArray();
  }

  private void writeAll(ByteWriter out, Collection<?> items, int depth) {
    if (depth > ValueCodec.MAX_DEPTH) {
      throw VarveException.invalid("data is nested too deeply to be sent");
    }
    out.writeVarLong(items.size());
    for (Object item : items) {
      write(out, item, depth + 1);
    }
  }

  private void write(ByteWriter out, @Nullable Object value, int depth) {
    if (out.size()
        > (isAnswer ? QueryProtocol.MOST_ANSWER_BYTES : QueryProtocol.MOST_ASKED_BYTES)) {
      throw new VarveException(ErrorCode.TOO_LARGE, "data is too large to be sent");
    }
    if (value instanceof Keyword || value instanceof RowShape) {
      writeOnce(out, value);
    } else if (value instanceof Row row) {
      write(out.writeByte(ENTITY), row.shape(), depth);
      writeAll(out, row.pairs(), depth);
    } else if (value instanceof Map<?, ?> map && (!isAnswer || map instanceof KeyedRow)) {
      writeAll(out.writeByte(isAnswer ? KEYED_ROW : MAP), map.keySet(), depth);
      writeAll(out, map.values(), depth);
    } else if (value instanceof Set<?> set && (!isAnswer || set instanceof ValueSet)) {
      writeAll(out.writeByte(SET), set, depth);
    } else if (value instanceof Unordered set) {
      writeAll(out.writeByte(SET), set, depth);
    } else if (value instanceof List<?> list && !(list instanceof EdnList)) {
      // Parentheses mark a call, and a plain list in their place would be taken for a constant.

      writeAll(out.writeByte(LIST), list, depth);
    } else if (value instanceof Map || value instanceof Collection) {
      throw VarveException.invalid("a " + value.getClass().getName() + " cannot be sent");
    } else {
      boolean isMoment =
          value instanceof Date
              || value instanceof OffsetDateTime
              || value instanceof ZonedDateTime;
      ValueCodec.write(
          out.writeByte(VALUE), isMoment ? Coercion.to(ValueType.INSTANT, value) : value);
    }
  }

  private void writeOnce(ByteWriter out, Object value) {
    Integer tag = written.get(value);
    if (tag != null) {
      out.writeVarLong(tag);
      return;
    }
    if (value instanceof RowShape shape) {
      writeAll(out.writeByte(SHAPE), shape.keys(), 0);
      writeAll(out, shape.names(), 0);
      out.writeByte(shape.wildcard() ? 1 : 0);
    } else {
      ValueCodec.write(out.writeByte(KEYWORD), value);
    }
    written.put(value, FIRST_REPEAT + written.size());
  }

  private @Nullable Object[] readAll(ByteReader in, int depth) {
    int below = deeper(depth);
    @Nullable Object[] items = new Object[in.readLength()];
    for (int i = 0; i < items.length; i++) {
      items[i] = read(in, below);
    }
    return items;
  }

  private @Nullable Object read(ByteReader in, int depth) {
    int tag = in.readVarInt();
    return switch (tag) {
      case VALUE -> ValueCodec.readNullable(in);
      case LIST ->
          Collections.<@Nullable Object>unmodifiableList(Arrays.asList(readAll(in, depth)));
      case SET -> new ValueSet(Arrays.asList(readAll(in, depth)));
      case MAP -> map(readAll(in, depth), readAll(in, depth));
      case ENTITY -> new Row((RowShape) read(in, depth), present(readAll(in, depth)));
      case KEYED_ROW -> new KeyedRow(List.of(present(readAll(in, depth))), readAll(in, depth));
      case KEYWORD -> kept(ValueCodec.read(in));
      case SHAPE ->
          kept(new RowShape(keywords(in, depth), keywords(in, depth), in.readByte() != 0));
      default -> read.get(tag - FIRST_REPEAT);
    };
  }

  private Object kept(Object value) {
    read.add(value);
    return value;
  }

  private List<Keyword> keywords(ByteReader in, int depth) {
    Keyword[] keywords = new Keyword[in.readLength()];
    for (int i = 0; i < keywords.length; i++) {
      keywords[i] = (Keyword) Objects.requireNonNull(read(in, deeper(depth)));
    }
    return List.of(keywords);
  }

  @SuppressWarnings("NullAway") // No key or pulled value is null.
  private static Object[] present(@Nullable Object[] items) {
    return items;
  }

  private static int deeper(int depth) {
    if (depth > ValueCodec.MAX_DEPTH + 1) {
      throw VarveException.corrupt("data is nested too deeply");
    }
    return depth + 1;
  }

  private static Map<@Nullable Object, @Nullable Object> map(
      @Nullable Object[] keys, @Nullable Object[] values) {
    Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
    for (int i = 0; i < keys.length; i++) {
      map.put(keys[i], values[i]);
    }
    if (map.size() < keys.length) {
      throw VarveException.invalid("a map has keys that only its own order tells apart");
    }
    return map;
  }
}

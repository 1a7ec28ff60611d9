package dev.varve.query.rows;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.ValueCodec;
import dev.varve.model.ValueSet;
import dev.varve.query.budget.Counted;
import dev.varve.query.value.Entity;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Ordering;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes or reads a sequence of rows of one width, exactly. A row can hold more than can be stored,
 * such as sets and half a surrogate pair. A slot that repeats the row before takes one byte.
 */
final class RowCodec {
  private static final int REPEATED = 0;
  private static final int LONG = 1;
  private static final int DECIMAL = 2;
  private static final int INSTANT = 3;
  private static final int CHARACTERS = 4;
  private static final int LIST = 5;
  private static final int SET = 6;
  private static final int MAP = 7;

  private static final int NIL = 9;
  private static final int TALLY = 10;
  private static final int STORABLE = 11;
  private static final int TEXT = 12;
  private static final int DATE = 13;
  private static final int SYMBOL = 14;
  private static final int ARGUMENT = 15;
  private static final int ENTITY = 16;
  private static final int KEYWORD = 8;
  private static final int DIGITS_IN_A_LONG = 18;

  /** A longer argument is not written, since each of many readers would make a copy of it. */
  private static final int MOST_ARGUMENT_BYTES = 16 << 10;

  private final @Nullable Object[] last;
  private final List<Object> arguments;
  private final IdentityHashMap<Object, Integer> places = new IdentityHashMap<>(0);

  /** Takes the list in which a writer leaves long arguments for the readers of its rows. */
  RowCodec(int width, List<Object> arguments) {
    this.last = new Object[width];
    this.arguments = arguments;
  }

  @SuppressWarnings("ReferenceEquality")
  void write(ByteWriter out, @Nullable Object[] row) {
    for (int i = 0; i < last.length; i++) {
      if (row[i] == last[i]) {
        out.writeByte(REPEATED);
      } else if (row[i] instanceof Counted argument && isKept(argument)) {
        out.writeByte(ARGUMENT).writeVarLong(Objects.requireNonNull(places.get(argument)));
      } else {
        writeValue(out, row[i]);
      }
      last[i] = row[i];
    }
  }

  private boolean isKept(Counted argument) {
    if (!places.containsKey(argument) && Rows.bytes(argument) > MOST_ARGUMENT_BYTES) {
      places.put(argument, arguments.size());
      arguments.add(argument);
    }
    return places.containsKey(argument);
  }

  @Nullable Object[] read(ByteReader in) {
    for (int i = 0; i < last.length; i++) {
      int tag = in.readByte();
      if (tag != REPEATED) {
        last[i] = tag == ARGUMENT ? arguments.get(in.readVarInt()) : readValue(in, tag);
      }
    }
    return last.clone();
  }

  @SuppressWarnings("IfChainToSwitch") // A switch on types is slower, and this runs for each cell.
  static void writeValue(ByteWriter out, @Nullable Object value) {
    if (value instanceof Entity entity) {
      out.writeByte(ENTITY).writeSigned(entity.id());
    } else if (value instanceof Long number) {
      out.writeByte(LONG).writeSigned(number);
    } else if (value instanceof BigDecimal number && number.precision() <= DIGITS_IN_A_LONG) {
      out.writeByte(DECIMAL)
          .writeSigned(number.scaleByPowerOfTen(number.scale()).longValue())
          .writeSigned(number.scale());
    } else if (value instanceof String text && !hasSurrogate(text)) {
      out.writeByte(TEXT).writeString(text);
    } else if (value instanceof Keyword keyword) {
      out.writeByte(KEYWORD).writeString(keyword.text());
    } else if (value instanceof Tally tally) {
      tally.write(out.writeByte(TALLY));
    } else {
      writeOther(out, value);
    }
  }

  static @Nullable Object readValue(ByteReader in) {
    return readValue(in, in.readByte());
  }

  @SuppressWarnings("EnumOrdinal") // No scratch file outlives its process.
  private static void writeOther(ByteWriter out, @Nullable Object value) {
    switch (value) {
      case Instant instant ->
          out.writeByte(INSTANT)
              .writeSigned(instant.getEpochSecond())
              .writeVarLong(instant.getNano());
      case String text -> {
        out.writeByte(CHARACTERS).writeVarLong(text.length());
        text.chars().forEach(out::writeVarLong);
      }

      case LocalDate date -> out.writeByte(DATE).writeSigned(date.toEpochDay());
      case Symbol(String name) -> writeValue(out.writeByte(SYMBOL), name);
      case Nil unused -> out.writeByte(NIL);
      case Collection<?> items -> writeAll(out.writeByte(items instanceof Set ? SET : LIST), items);
      case Map<?, ?> map -> {
        writeAll(out.writeByte(MAP), map.keySet());
        writeAll(out, map.values());
      }
      case null, default -> ValueCodec.write(out.writeByte(STORABLE), value);
    }
  }

  private static void writeAll(ByteWriter out, Collection<?> items) {
    out.writeVarLong(items.size());
    items.forEach(item -> writeValue(out, item));
  }

  private static @Nullable Object readValue(ByteReader in, int tag) {
    return switch (tag) {
      case ENTITY -> new Entity(in.readSigned());
      case LONG -> Long.valueOf(in.readSigned());
      case DECIMAL -> BigDecimal.valueOf(in.readSigned(), (int) in.readSigned());
      case INSTANT -> Instant.ofEpochSecond(in.readSigned(), in.readVarLong());
      case DATE -> LocalDate.ofEpochDay(in.readSigned());
      case TEXT -> in.readString();
      case KEYWORD -> new Keyword(in.readString());
      case SYMBOL -> new Symbol((String) Objects.requireNonNull(readValue(in)));
      case TALLY -> Tally.read(in);
      case CHARACTERS -> {
        char[] characters = new char[in.readLength()];
        for (int i = 0; i < characters.length; i++) {
          characters[i] = (char) in.readVarInt();
        }
        yield new String(characters);
      }

      case NIL -> Nil.NIL;
      case LIST -> Collections.<@Nullable Object>unmodifiableList(readAll(in));
      case SET -> new ValueSet(readAll(in));
      case MAP -> {
        List<@Nullable Object> keys = readAll(in);
        List<@Nullable Object> values = readAll(in);
        Map<@Nullable Object, @Nullable Object> map = new TreeMap<>(Ordering::compare);
        for (int i = 0; i < keys.size(); i++) {
          map.put(keys.get(i), values.get(i));
        }
        yield Collections.<@Nullable Object, @Nullable Object>unmodifiableMap(map);
      }
      default -> ValueCodec.readNullable(in);
    };
  }

  private static List<@Nullable Object> readAll(ByteReader in) {
    List<@Nullable Object> items = new ArrayList<>();
    for (int left = in.readLength(); left > 0; left--) {
      items.add(readValue(in));
    }
    return items;
  }

  private static boolean hasSurrogate(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        return true;
      }
    }
    return false;
  }
}

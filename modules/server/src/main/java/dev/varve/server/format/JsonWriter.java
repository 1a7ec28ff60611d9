package dev.varve.server.format;

import dev.varve.model.Bytes;
import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.PulledEntity;
import dev.varve.model.Symbol;
import dev.varve.model.TempId;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberOutput;

/** Writes plain data as lines of JSON. Each value is followed by a comma, which an end replaces. */
public final class JsonWriter implements BiConsumer<Object, @Nullable Object> {
  /** The deepest reply. Recursive pulls nest further than any request may. */
  private static final int MAX_DEPTH = 2500;

  private static final int BUFFER_BYTES = 4096;
  private static final int MAX_NAME_LENGTH = 100;
  private static final int MAX_CHARACTER_BYTES = 6;
  private static final int MAX_LONG_BYTES = 20;

  private record Name(String text, byte[] encoded) {}

  /** Names are half of a reply. Threads race for these places, and either's entry is right. */
  private static final @Nullable Name[] NAMES = new Name[4096];

  private final OutputStream out;
  private final boolean typed;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int size;
  private int depth;

  private JsonWriter(OutputStream out, boolean typed) {
    this.out = out;
    this.typed = typed;
  }

  static void writeLines(Iterable<?> lines, OutputStream out, boolean typed) {
    JsonWriter writer = new JsonWriter(out, typed);
    for (Object line : lines) {
      writer.value(line);
      writer.buffer[writer.size - 1] = '\n';
    }
    writer.drain();
  }

  /** Writes one member of an object. */
  @Override
  public void accept(Object key, @Nullable Object value) {
    name(text(key));
    value(value);
  }

  private static String text(Object key) {
    return key instanceof Keyword keyword ? keyword.text() : key.toString();
  }

  /** A query may give back a map with any keys. */
  private static void checkKeys(Map<?, ?> map) {
    boolean texts = true;
    boolean keywords = true;
    for (Object key : map.keySet()) {
      texts &= key instanceof String;
      keywords &= key instanceof Keyword;
    }
    if (texts || keywords) {
      return;
    }
    Set<String> names = new HashSet<>();
    for (Object key : map.keySet()) {
      if (!names.add(text(key))) {
        throw VarveException.invalid(
            "the key %s of a map has no name of its own in JSON: ask for EDN"
                .formatted(Coercion.describe(key)));
      }
    }
  }

  private void value(@Nullable Object data) {
    if (data instanceof Long number) {
      reserve(MAX_LONG_BYTES + 1);
      size = NumberOutput.outputLong(number, buffer, size);
    } else if (data instanceof String text) {
      quoted(text);
    } else if (typed) {
      tagged(data);
    } else {
      other(data);
    }
    put(',');
  }

  private void tagged(@Nullable Object data) {
    String tag = TypedJson.tagOf(data);
    Object content = data;
    if (data instanceof Map<?, ?> map && map.size() == 1) {
      Map.Entry<?, ?> only = map.entrySet().iterator().next();
      String key = text(Objects.requireNonNull(only.getKey()));
      if (TypedJson.isTag(key)) {
        tag = TypedJson.MAP;
        content = Arrays.<@Nullable Object>asList(key, only.getValue());
      }
    }
    if (tag == null) {
      other(data);
      return;
    }
    put('{');
    name(tag);
    other(content);
    put('}');
  }

  private void other(@Nullable Object data) {
    switch (data) {
      case null -> characters("null");
      case Keyword keyword -> quoted(keyword.text());
      case Instant instant -> quoted(Instants.format(instant));
      // A negative scale survives only in exponent form.
      case BigDecimal number -> quoted(number.scale() < 0 ? number.toString() : plain(number));
      case Map<?, ?> map -> {
        if (!(map instanceof PulledEntity)) {
          checkKeys(map);
        }
        open('{');
        map.forEach(this);
        close('}');
      }
      case Iterable<?> items -> {
        open('[');
        for (Object item : items) {
          value(item);
        }
        close(']');
      }
      case Boolean _, Double _, Float _, Integer _ -> characters(data.toString());
      case LocalDate _, UUID _, Bytes _, URI _, Symbol _, BigInteger _ -> quoted(data.toString());
      case TempId id -> quoted(Edn.print(id));
      default -> throw new IllegalArgumentException("JSON has no form for " + data.getClass());
    }
  }

  /** Leaves an exponent only where no stored value has one as large, as in 1e-999999999. */
  public static String plain(BigDecimal number) {
    return Math.abs((long) number.scale()) > 2 * Coercion.MAX_DIGITS
        ? number.toString()
        : number.toPlainString();
  }

  private void open(char bracket) {
    if (++depth > MAX_DEPTH) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "the reply is nested more than " + MAX_DEPTH + " deep");
    }
    put(bracket);
  }

  /** The buffer drains only before a byte is added, so the last one is still there. */
  private void close(char bracket) {
    depth--;
    size -= buffer[size - 1] == ',' ? 1 : 0;
    put(bracket);
  }

  private void name(String text) {
    int place = text.hashCode() & (NAMES.length - 1);
    Name name = NAMES[place];
    if (name != null && name.text().equals(text)) {
      reserve(name.encoded().length);
      System.arraycopy(name.encoded(), 0, buffer, size, name.encoded().length);
      size += name.encoded().length;
      return;
    }
    reserve((MAX_NAME_LENGTH + 3) * MAX_CHARACTER_BYTES);
    int start = size;
    quoted(text);
    put(':');
    if (text.length() <= MAX_NAME_LENGTH) {
      NAMES[place] = new Name(text, Arrays.copyOfRange(buffer, start, size));
    }
  }

  private void quoted(String text) {
    put('"');
    characters(text);
    put('"');
  }

  private void characters(String text) {
    for (int i = 0; i < text.length(); ) {
      reserve(MAX_CHARACTER_BYTES);
      int shift = size - i;
      int end = Math.min(text.length(), BUFFER_BYTES - MAX_CHARACTER_BYTES - shift);
      for (; i < end; i++) {
        char c = text.charAt(i);
        if (c < ' ' || c >= 0x80 || c == '"' || c == '\\') {
          break;
        }
        buffer[shift + i] = (byte) c;
      }
      size = shift + i;
      if (i < text.length()) {
        i += character(text.codePointAt(i));
      }
    }
  }

  /** Returns how many chars it stood for. UTF-8 has no form for half a surrogate pair. */
  private int character(int c) {
    int escape = "\"\\\b\t\n\f\r".indexOf(c);
    if (escape >= 0) {
      put('\\');
      put("\"\\btnfr".charAt(escape));
    } else if (c < ' ' || Character.getType(c) == Character.SURROGATE) {
      put('\\');
      characters("u" + HexFormat.of().withUpperCase().toHexDigits((char) c));
    } else {
      size += utf8(c);
    }
    return Character.charCount(c);
  }

  private int utf8(int c) {
    int length = c < 0x80 ? 1 : c < 0x800 ? 2 : c < 0x10000 ? 3 : 4;
    buffer[size] = (byte) (length == 1 ? c : (0xF00 >> length) | (c >> (6 * (length - 1))));
    for (int i = 1; i < length; i++) {
      buffer[size + i] = (byte) (0x80 | ((c >> (6 * (length - 1 - i))) & 0x3F));
    }
    return length;
  }

  private void put(char c) {
    reserve(1);
    buffer[size++] = (byte) c;
  }

  private void reserve(int bytes) {
    if (size > BUFFER_BYTES - bytes) {
      drain();
    }
  }

  private void drain() {
    try {
      out.write(buffer, 0, size);
      size = 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package dev.varve.server.readlog;

import dev.varve.model.ErrorCode;
import dev.varve.model.Instants;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.server.format.Format;
import dev.varve.server.format.Json;
import dev.varve.server.format.Reply;
import dev.varve.server.route.Found;
import dev.varve.server.route.Request;
import dev.varve.server.route.Spellings;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes and reads the rows of the {@link ReadLog}, in bounded memory whatever a request holds. */
final class ReadRow {
  /** A longer row keeps only the start of its request. */
  static final int MAX_BYTES = 4 << 20;

  /** How such a row ends. */
  static final String CUT = "\"cut\":true}";

  private static final int USUAL_BYTES = 64 << 10;
  private static final int KEPT_BYTES = 4 << 10;

  private static final int HEAP_PER_VALUE = 64;
  private static final int MAX_PARSED_HEAP_BYTES = 1 << 20;
  private static final int MAX_QUERY_LENGTH = 65_536;
  private static final String REQUEST = ",\"request\":";
  private static final String FOUND = ",\"found\":\"";
  private static final String FOUND_MORE = ",\"foundMore\":true";
  private static final String SPELLED = ",\"spelled\":";

  /** An escape, a number with a suffix or an exponent, or what may have other {@link Spellings}. */
  private static final Pattern DISGUISE =
      Pattern.compile(
          "\\\\|\\d[NMeE]|\\.\\d{0,64}0\\b|#inst|\\d[Tt ]\\d\\d:|-\\p{XDigit}{4}-\\p{XDigit}{4}-");

  /** A short request can make a long row, so those are made one at a time. */
  private static final Object LONG_ROWS = new Object();

  private ReadRow() {}

  /** Returns a line of JSON with a row's fields and a request. */
  static byte[] encode(Reply row, Map<String, @Nullable Object> request, List<String> escaped) {
    StringBuilder plain = new StringBuilder();
    escaped.forEach(text -> plain.append(text).append(' '));
    spell(request, false, plain);
    row.withOptional("spelled", plain.isEmpty() ? null : plain.toString().strip());
    Object whole = row.with("request", request).build();
    byte[] line = new Bounded(USUAL_BYTES).fit(whole);
    if (line == null) {
      synchronized (LONG_ROWS) {
        Bounded json = new Bounded(MAX_BYTES);
        line = json.fit(whole);
        if (line == null && json.size() < MAX_BYTES) {
          line = withRequestAsEdn(row, request);
        }
      }
    }
    if (line != null) {
      return line;
    }
    Bounded start = new Bounded(KEPT_BYTES);
    var _ = start.fit(request);
    Object text = Map.of("text", start.toString(StandardCharsets.UTF_8));
    return Format.JSON.encode(
        row.without("spelled").with("request", text).with("cut", true).build());
  }

  /** JSON cannot hold every request, such as one with the keys :a and "a". */
  private static byte @Nullable [] withRequestAsEdn(Reply row, Object request) {
    byte[] edn = new Bounded(MAX_BYTES).fit(Format.EDN, request);
    return edn == null
        ? null
        : new Bounded(MAX_BYTES)
            .fit(
                row.with("request", Map.of("text", new String(edn, StandardCharsets.UTF_8)))
                    .build());
  }

  /** Returns where what a reader sent begins in a line, or -1 if the line reports a gap. */
  static int sentAt(String line) {
    int request = line.indexOf(REQUEST);
    int spelled = line.lastIndexOf(SPELLED, request);
    return spelled >= 0 ? spelled : request;
  }

  /**
   * Adds what a reply showed, unless that is nothing. Hashes come with {@code foundMore}, which
   * then speaks only to a release that cannot read them.
   */
  static Reply withFound(Reply row, Found found) {
    String hashes = found.encode();
    return row.withOptional("found", hashes.isEmpty() ? null : hashes)
        .withOptional("foundMore", (found.hasMore() || !hashes.isEmpty()) ? true : null);
  }

  /** Tells whether a line's reply may have shown a value with any of these hashes. */
  static boolean mayHaveFound(String line, Set<Integer> hashes) {
    int sent = sentAt(line);
    int field = line.lastIndexOf(FOUND, sent);
    int from = field + FOUND.length();
    return field < 0
        ? line.lastIndexOf(FOUND_MORE, sent) >= 0
        : Found.decode(line.substring(from, line.indexOf('"', from))).anyMatch(hashes::contains);
  }

  /** Returns a line without its hashes, which only a search needs. */
  static String withoutFound(String line) {
    int field = line.lastIndexOf(FOUND, sentAt(line));
    if (field < 0) {
      return line;
    }
    int end = line.indexOf('"', field + FOUND.length()) + 1;
    return line.substring(0, field)
        + line.substring(line.startsWith(FOUND_MORE, end) ? end + FOUND_MORE.length() : end);
  }

  /** Reads a line. A request that is large, or that JSON cannot give back, comes as its text. */
  static Map<?, ?> parse(String line) {
    int request = line.indexOf(REQUEST);
    if (request < 0) {
      return fields(line);
    }
    try {
      if (parsedBytes(line) <= MAX_PARSED_HEAP_BYTES) {
        return fields(line);
      }
    } catch (VarveException _) {
      // It has a key twice, or is nested too deeply for a reply.
    }
    Map<Object, Object> row = new HashMap<>(fields(line.substring(0, request) + "}"));
    row.put(
        "request", Map.of("text", line.substring(request + REQUEST.length(), line.length() - 1)));
    return row;
  }

  /** Estimates the memory that {@link #parse} takes. */
  static long heapBytes(String line) {
    long parsed = parsedBytes(line);
    return parsed <= MAX_PARSED_HEAP_BYTES ? parsed : line.length();
  }

  private static long parsedBytes(String line) {
    return line.length()
        + HEAP_PER_VALUE * line.chars().filter(c -> c == ',' || c == '[' || c == '{').count();
  }

  /** Parses a row as deep as it lies in a reply, which another peer must be able to read. */
  private static Map<?, ?> fields(String line) {
    List<?> reply = (List<?>) Json.parseAll("[[" + line + "]]", false, () -> {}).getFirst();
    return (Map<?, ?>) ((List<?>) reply.getFirst()).getFirst();
  }

  /** Adds the plain form of values that a search would miss as they are spelled. */
  private static void spell(@Nullable Object data, boolean every, StringBuilder plain) {
    if (plain.length() > MAX_BYTES) {
      return;
    }
    if (data instanceof String || data instanceof BigDecimal || data instanceof Double) {
      String usual = Spellings.usual(data.toString());
      if (!usual.equals(data.toString())) {
        plain.append(usual).append(' ');
      }
    }
    switch (data) {
      case Map<?, ?> map -> map.values().forEach(value -> spell(value, every, plain));
      case Collection<?> items -> items.forEach(item -> spell(item, every, plain));
      case BigDecimal number when every || number.scale() < 0 ->
          plain.append(Request.whole(number)).append(' ');
      case String text when mayBeDisguisedQuery(text) -> {
        try {
          Edn.parseAll(text, () -> {}).forEach(form -> spell(form, true, plain));
        } catch (VarveException _) {
          // Then it is no query.
        }
        plain.append(every ? text + ' ' : "");
      }
      case Instant instant when every -> plain.append(Instants.format(instant)).append(' ');
      case String _, Number _, UUID _ when every -> plain.append(data).append(' ');
      case null, default -> {}
    }
  }

  private static boolean mayBeDisguisedQuery(String text) {
    return text.length() <= MAX_QUERY_LENGTH
        && text.indexOf('[') >= 0
        && DISGUISE.matcher(text).find();
  }

  private static final class Bounded extends ByteArrayOutputStream {
    private final int maxBytes;

    Bounded(int maxBytes) {
      super(256);
      this.maxBytes = maxBytes;
    }

    /** Returns some data as JSON, or else null, and then holds as much of it as fits. */
    byte @Nullable [] fit(Object data) {
      return fit(Format.JSON, data);
    }

    byte @Nullable [] fit(Format format, Object data) {
      try {
        format.write(data, this);
        return toByteArray();
      } catch (RuntimeException tooLargeOrNotJson) {
        return null;
      }
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
      int room = maxBytes - count;
      super.write(bytes, offset, Math.min(length, room));
      if (length > room) {
        throw new VarveException(ErrorCode.TOO_LARGE, "the row is too long");
      }
    }
  }
}

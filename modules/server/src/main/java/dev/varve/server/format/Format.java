package dev.varve.server.format;

import dev.varve.api.Change;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The ways to write requests and replies. All read to the plain data of {@link Edn}. */
public enum Format {
  JSON("application/json"),
  EDN("application/edn"),
  TYPED_JSON("application/vnd.varve.typed+json");

  private static final Pattern WEIGHT = Pattern.compile("[^,]*; *q=([01](\\.\\d*)?)");

  private final String mediaType;

  Format(String mediaType) {
    this.mediaType = mediaType;
  }

  public String mediaType() {
    return mediaType;
  }

  /** Returns the media type of a stream, which has a value on each line. */
  public String linesMediaType() {
    return this == EDN ? mediaType : "application/x-ndjson";
  }

  /** Reads every top-level value of UTF-8, or of UTF-16 that begins with a byte order mark. */
  public List<Object> read(byte[] bytes) {
    return read(bytes, () -> {});
  }

  /** As {@link #read(byte[])}, with a call for each value, nested ones too, that may refuse it. */
  public List<Object> read(byte[] bytes, Runnable eachValue) {
    String text = decode(bytes);
    try {
      return this == EDN
          ? Edn.parseAll(text, eachValue)
          : Json.parseAll(text, this == TYPED_JSON, eachValue);
    } catch (VarveException e) {
      if (e.code() != ErrorCode.INVALID || text.indexOf('\uFEFF') < 0) {
        throw e;
      }
      throw new VarveException(
          e.code(),
          e.getMessage()
              + ". The text has a byte order mark (U+FEFF) after its start, as files that were joined do",
          e);
    }
  }

  /** Reads a reply for its plain fields, such as {@code next}. Its result may be left out. */
  public Object readEnvelope(byte[] reply) {
    return this == JSON ? Json.parseScalars(reply) : read(reply).getFirst();
  }

  /** Writes data as one line of UTF-8. */
  public void write(Object data, OutputStream out) {
    writeLines(List.of(data), out);
  }

  /** Returns what {@link #write} would write. */
  public byte[] encode(Object data) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    write(data, bytes);
    return bytes.toByteArray();
  }

  public void writeLines(Iterable<?> lines, OutputStream out) {
    if (this != EDN) {
      JsonWriter.writeLines(lines, out, this == TYPED_JSON);
      return;
    }
    for (Object line : lines) {
      Edn.print(line, piece -> write(out, piece));
      write(out, "\n");
    }
  }

  private static void write(OutputStream out, String text) {
    try {
      out.write(text.getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the format that a Content-Type or Accept header prefers, which by default is JSON. */
  public static Format named(@Nullable String header) {
    if (header == null) {
      return JSON;
    }
    String types = header.toLowerCase(Locale.ROOT);
    Format other = TYPED_JSON.quality(types) > EDN.quality(types) ? TYPED_JSON : EDN;
    return types.contains(other.mediaType) && other.quality(types) > JSON.quality(types)
        ? other
        : JSON;
  }

  /** Returns the weight in an Accept header, less a little for coming late. */
  private double quality(String types) {
    int at = types.indexOf(mediaType);
    if (at < 0) {
      return 0;
    }
    Matcher weight = WEIGHT.matcher(types).region(at, types.length());
    return (weight.lookingAt() ? Double.parseDouble(weight.group(1)) : 1) - at * 1e-9;
  }

  /** Reads UTF-8, or UTF-16 that begins with a byte order mark. */
  public static String decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    char mark = bytes.length < 2 ? 0 : in.getChar(0);
    Charset charset =
        mark == 0xFEFF || mark == 0xFFFE ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8;
    String text = new String(bytes, charset);
    try {
      // The strict decoder takes twice the memory, so it only checks what may have been replaced.
      if (text.indexOf('\uFFFD') >= 0) {
        charset.newDecoder().decode(in);
      }
    } catch (CharacterCodingException e) {
      throw new VarveException(
          ErrorCode.INVALID,
          "the text is not valid " + charset + " at byte " + in.position() + ": save it as UTF-8",
          e);
    }
    if (text.indexOf(0) >= 0) {
      throw VarveException.invalid("the text holds zero bytes: save it as UTF-8");
    }
    return text.startsWith("\uFEFF") ? text.substring(1) : text;
  }

  /** Returns changes as the rows of a history, ready to be written. */
  public static List<Object> rows(List<Change> changes) {
    return changes.stream()
        .map(change -> Reply.of(change.fact(), change.fact().v()).with(change.provenance()).build())
        .toList();
  }
}

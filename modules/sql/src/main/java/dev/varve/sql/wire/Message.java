package dev.varve.sql.wire;

import dev.varve.sql.engine.SqlException;
import dev.varve.sql.engine.SqlType;
import dev.varve.sql.engine.Texts;
import io.netty.buffer.ByteBuf;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What a client has sent. */
record Message(char kind, ByteBuf body) {
  /** The format of each of several values: text, unless all or each are said to be binary. */
  static final class Formats {
    static final Formats TEXT = new Formats(new boolean[0]);

    private final boolean[] binary;

    private Formats(boolean[] binary) {
      this.binary = binary;
    }

    Formats of(int values) {
      if (!suit(values)) {
        throw violation(binary.length + " formats were given for " + values + " values");
      }
      return this;
    }

    boolean suit(int values) {
      return binary.length <= 1 || binary.length == values;
    }

    boolean isBinary(int index) {
      return binary.length > 0 && binary[binary.length == 1 ? 0 : index];
    }
  }

  /** The OID of char(n). */
  static final int PADDED = 1042;

  private static final int START_BYTES = 16 << 10;

  static SqlException violation(String message) {
    return new SqlException("08P01", message);
  }

  /** Returns the type with an OID, or null if that leaves it to be inferred. */
  static @Nullable SqlType type(int oid) {
    return switch (oid) {
      case 0, 705 -> null;
      // name, char(n) and varchar
      case 19, PADDED, 1043 -> SqlType.TEXT;
      default ->
          Arrays.stream(SqlType.values())
              .filter(type -> type.oid() == oid)
              .findFirst()
              .orElseThrow(() ->
                  new SqlException("0A000", "the type with the OID " + oid + " is not supported"));
    };
  }

  /** Reads all of a buffer as text. */
  static String text(ByteBuf in) {
    try {
      return Texts.withoutNul(
          StandardCharsets.UTF_8
              .newDecoder()
              .decode(in.readSlice(in.readableBytes()).nioBuffer())
              .toString());
    } catch (CharacterCodingException _) {
      throw new SqlException("22021", "the text is not valid UTF-8");
    }
  }

  /**
   * Returns how one of the strings at its start begins, even if the message is too large or is not
   * UTF-8.
   */
  String start(int place) {
    int length = Math.min(body.writerIndex(), START_BYTES);
    String[] strings = body.toString(0, length, StandardCharsets.UTF_8).split("\0", place + 2);
    return place < strings.length ? strings[place].replace('\ufffd', ' ') : "";
  }

  int size() {
    return body.capacity();
  }

  int count() {
    return take(Short.BYTES).readUnsignedShort();
  }

  int integer() {
    return take(Integer.BYTES).readInt();
  }

  /** Reads whether a name is that of a portal, or of a statement. */
  boolean namesPortal() {
    return switch (take(1).readByte()) {
      case 'P' -> true;
      case 'S' -> false;
      default -> throw violation("a name must be that of a statement or a portal");
    };
  }

  ByteBuf take(int length) {
    if (length < 0 || length > body.readableBytes()) {
      throw violation("a message is shorter than its content");
    }
    return body.readSlice(length);
  }

  String string() {
    int length = body.bytesBefore((byte) 0);
    if (length < 0) {
      throw violation("a string has no end");
    }
    String text = text(body.readSlice(length));
    body.skipBytes(1);
    return text;
  }

  Formats formats() {
    boolean[] binary = new boolean[count()];
    for (int i = 0; i < binary.length; i++) {
      int code = count();
      if (code > 1) {
        throw violation(code + " is not a format");
      }
      binary[i] = code == 1;
    }
    return new Formats(binary);
  }

  /** Reads a value's bytes, or null. */
  @Nullable ByteBuf value() {
    int length = integer();
    return length == -1 ? null : take(length);
  }
}

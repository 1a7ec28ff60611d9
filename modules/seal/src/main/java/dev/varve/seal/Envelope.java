package dev.varve.seal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.varve.model.Bytes;
import dev.varve.model.VarveException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a sealed value: {@code VSE}, the version 1, the subject's UUID, and then the text
 * under the subject's {@link Key}. It is bound to the attribute's id, which a renaming keeps. The
 * text is UTF-8, then the byte 0x80, then zeros up to a multiple of 32 bytes, which blurs its
 * length.
 */
final class Envelope {
  private static final int MAGIC = 0x56534501;
  private static final int HEADER_BYTES = 20;
  private static final int PADDED_TO = 32;

  private Envelope() {}

  /** Refuses a text that would not come back as it is. */
  static byte[] encode(String text) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw VarveException.invalid("the text has half of a surrogate pair");
    }
    return text.getBytes(UTF_8);
  }

  static Bytes seal(Key key, UUID subject, int attribute, String clear) {
    byte[] text = encode(clear);
    byte[] padded = Arrays.copyOf(text, (text.length / PADDED_TO + 1) * PADDED_TO);
    padded[text.length] = (byte) 0x80;
    byte[] encrypted = key.encrypt(subject, attribute, padded);
    return Bytes.copyOf(
        ByteBuffer.allocate(HEADER_BYTES + encrypted.length)
            .putInt(MAGIC)
            .putLong(subject.getMostSignificantBits())
            .putLong(subject.getLeastSignificantBits())
            .put(encrypted)
            .array());
  }

  /** Returns null if the bytes are no sealed value. */
  static @Nullable UUID subject(Bytes sealed) {
    ByteBuffer bytes = ByteBuffer.wrap(sealed.toArray());
    return bytes.remaining() > HEADER_BYTES && bytes.getInt() == MAGIC
        ? new UUID(bytes.getLong(), bytes.getLong())
        : null;
  }

  /** Returns null unless the value was sealed with this key, subject and attribute. */
  static @Nullable String open(Key key, UUID subject, int attribute, Bytes sealed) {
    byte[] padded =
        key.decrypt(
            subject,
            attribute,
            Arrays.copyOfRange(sealed.toArray(), HEADER_BYTES, sealed.length()));
    if (padded == null) {
      return null;
    }
    int end = padded.length - 1;
    while (padded[end] == 0) {
      end--;
    }
    return new String(padded, 0, end, UTF_8);
  }
}

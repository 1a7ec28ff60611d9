package dev.varve.tx.protocol;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ValueCodec;
import dev.varve.model.VarveException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operation by which the CSV loader says which operations come from rows with a key. It stands
 * first, and has for each later operation the key's attribute, or null. It is outside the request's
 * digest, since 0.7.0 saved the same rows without it.
 */
public final class RowKeys {
  public static final String OPERATION = "db/rowKeys";

  private static final byte[] NAME = name();

  private RowKeys() {}

  /** Returns the operation if the data start with it. */
  public static @Nullable List<?> of(List<?> data) {
    return !data.isEmpty()
            && data.getFirst() instanceof List<?> first
            && !first.isEmpty()
            && OPERATION.equals(first.getFirst())
        ? first
        : null;
  }

  /** Returns an encoded request as it would be without the operation, or null if it has none. */
  static byte @Nullable [] removed(byte[] body, int start) {
    try {
      ByteReader in = new ByteReader(body, start, body.length);
      long operations = in.readVarLong();
      int first = in.position();
      if (operations == 0) {
        return null;
      }
      // A list is a tag and its length, and then its items.
      in.readByte();
      in.readVarLong();
      int end = Math.min(body.length, in.position() + NAME.length);
      if (!Arrays.equals(body, in.position(), end, NAME, 0, NAME.length)) {
        return null;
      }
      ValueCodec.skip(in.moveTo(first));
      return new ByteWriter(body.length)
          .writeVarLong(operations - 1)
          .writeRaw(body, in.position(), in.remaining())
          .toArray();
    } catch (VarveException e) {
      return null; // Decoding it says what is wrong.
    }
  }

  private static byte[] name() {
    ByteWriter out = new ByteWriter();
    ValueCodec.write(out, OPERATION);
    return out.toArray();
  }
}

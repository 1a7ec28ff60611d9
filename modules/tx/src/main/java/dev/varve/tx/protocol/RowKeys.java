package dev.varve.tx.protocol;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ValueCodec;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The operation by which the CSV loader says which operations come from rows with a key. It stands
 * first, and has pairs of a key's attribute, or null, and how many of the next operations have it.
 * It is outside the request's digest, since 0.7.0 saved the same rows without it.
 */
public final class RowKeys {
  public static final String OPERATION = "db/rowKeys";

  private static final byte[] NAME = name();

  private RowKeys() {}

  /** Takes the key of each later operation. */
  public static List<@Nullable Object> operation(List<@Nullable String> keys) {
    List<@Nullable Object> operation = new ArrayList<>(List.of(OPERATION));
    int start = 0;
    for (int end = 1; end <= keys.size(); end++) {
      if (end == keys.size() || !Objects.equals(keys.get(end), keys.get(start))) {
        operation.add(keys.get(start));
        operation.add((long) end - start);
        start = end;
      }
    }
    return operation;
  }

  /** Returns the key of each of so many later operations, or null if it does not have that. */
  public static @Nullable List<?> keys(List<?> operation, int later) {
    List<@Nullable Object> keys = new ArrayList<>(later);
    for (int i = 1; i < operation.size(); i += 2) {
      if (i + 1 == operation.size()
          || !(operation.get(i + 1) instanceof Long count)
          || count < 1
          || count > later - keys.size()) {
        return null;
      }
      keys.addAll(Collections.nCopies(count.intValue(), operation.get(i)));
    }
    return keys.size() == later ? keys : null;
  }

  /** Returns a refusal's message, with the true cause if a writer of 0.7.0 lacks the operation. */
  public static String explained(VarveException refusal) {
    return refusal
        .getMessage()
        .replaceFirst(
            "data\\[0]: unknown operation \"" + OPERATION + "\".*",
            "the writer is of an earlier release, which could let this row change another entity than its key's. Upgrade the transactors first");
  }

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

package dev.varve.db.history;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ValueCodec;
import dev.varve.model.Values;
import java.math.BigDecimal;
import java.util.List;

/**
 * Hashes an attribute with a value, so that equal values agree whether they are encoded or not.
 * Decimals, in tuples too, lose their scale first. Never stored.
 */
public final class ValueHash {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private ValueHash() {}

  public static long of(int a, byte[] bytes, int start, int end) {
    return bytes[start] == ValueCodec.BIGDEC || bytes[start] == ValueCodec.LIST
        ? of(a, ValueCodec.read(new ByteReader(bytes, start, end)))
        : mix(a, bytes, start, end);
  }

  public static long of(int a, Object value) {
    ByteWriter out = new ByteWriter(48);
    ValueCodec.write(
        out, value instanceof BigDecimal || value instanceof List ? Values.key(value) : value);
    return mix(a, out.buffer(), 0, out.size());
  }

  private static long mix(int a, byte[] bytes, int start, int end) {
    return HASHER.hashBytesToLong(bytes, start, end - start) + a * 0x9E3779B97F4A7C15L;
  }
}

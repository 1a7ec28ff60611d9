package dev.varve.index.run;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.ValueCodec;

/**
 * An order-free digest of datoms: the sum, modulo 2^64, of a hash of each. It catches bugs and
 * damage, not forgery. It is part of the stored format.
 */
public final class DatomDigest {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private DatomDigest() {}

  /** Returns the sum over a transaction's datoms, without building them. */
  public static long of(Frame frame) {
    long sum = 0;
    for (Frame.Cursor at = frame.cursor(); at.next(); ) {
      long value = hash(frame.bytes(), at.valueStart(), at.valueEnd() - at.valueStart());
      sum += of(at.e(), at.a(), value, frame.t(), at.added());
    }
    return sum;
  }

  public static long of(Datom datom) {
    ByteWriter value = new ByteWriter();
    ValueCodec.write(value, datom.v());
    return of(
        datom.e(), datom.a(), hash(value.buffer(), 0, value.size()), datom.t(), datom.added());
  }

  public static long of(long e, int a, long valueHash, long t, boolean added) {
    return HASHER.hashLongLongLongToLong(e, t * 2 + (added ? 1 : 0), valueHash + a);
  }

  public static long hash(byte[] bytes, int offset, int length) {
    return HASHER.hashBytesToLong(bytes, offset, length);
  }
}

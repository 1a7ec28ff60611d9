package dev.varve.index.run.verify;

import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.LongValues;
import dev.varve.index.run.write.OrderCheck;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.ValueCodec;
import dev.varve.model.merkle.Hash;
import dev.varve.runtime.Host;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.function.ToLongFunction;

/**
 * An order-free digest of datoms that a forger cannot aim at: the sum, modulo 2^64, of the start of
 * each datom's SHA-256 under a secret key. The key is drawn after the datoms were stored and is
 * kept nowhere, so two sets that differ get the same sum only by chance. Thread-safe.
 */
public final class KeyedDigest {
  private static final int KEY_BYTES = 16;

  private final byte[] key = new byte[KEY_BYTES];

  public KeyedDigest(Host host) {
    host.secrets().nextBytes(key);
  }

  /** Returns the sum over a transaction's datoms. */
  public long of(Frame frame) {
    Hasher hasher = new Hasher();
    long sum = 0;
    for (Frame.Cursor at = frame.cursor(); at.next(); ) {
      hasher
          .start(at.e(), at.a(), DatomRows.time(frame.t(), at.added()))
          .writeRaw(frame.bytes(), at.valueStart(), at.valueEnd() - at.valueStart());
      sum += hasher.finish();
    }
    return sum;
  }

  /** Returns the same digest for a run's rows, on one thread. */
  public OrderCheck.Digest ofRows() {
    return new Hasher();
  }

  /** Returns the same digest for single datoms, on one thread. */
  public ToLongFunction<Datom> ofDatoms() {
    Hasher hasher = new Hasher();
    return datom -> {
      ValueCodec.write(
          hasher.start(datom.e(), datom.a(), DatomRows.time(datom.t(), datom.added())), datom.v());
      return hasher.finish();
    };
  }

  private final class Hasher implements OrderCheck.Digest {
    private final MessageDigest sha256 = Hash.sha256();
    private final ByteWriter input = new ByteWriter().writeRaw(key);
    private final LongValues.Places places = new LongValues.Places();

    @Override
    public long of(DatomRows rows, int i) {
      start(rows.e[i], rows.a[i], rows.time[i])
          .writeRaw(rows.bytes(), rows.start[i], rows.length[i]);
      return finish();
    }

    @Override
    public long ofPointerTo(DatomRows rows, int i) {
      places.writePointer(start(rows.e[i], rows.a[i], rows.time[i]), rows, i);
      return finish();
    }

    /** Returns where to write the value. */
    ByteWriter start(long e, int a, long time) {
      input.truncate(KEY_BYTES);
      return input.writeVarLong(e).writeVarLong(a).writeVarLong(time);
    }

    long finish() {
      sha256.update(input.buffer(), 0, input.size());
      return ByteBuffer.wrap(sha256.digest()).getLong();
    }
  }
}

package dev.varve.transactor;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Host;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One writer's use of the refs that hold refusals. Each value starts with a format and an epoch,
 * and no writer replaces that of a later one. Its methods block, and one task at a time calls them.
 */
final class WritersRefs {
  private record Start(int format, long epoch) {}

  static final int FORMAT = 1;
  private static final Codec<Start> START = Codec.of(Start.class);

  /** A flood of refusals writes 2 MB a second at most, so that it does not hold up commits. */
  private static final long REST_NS_PER_BYTE = 500;

  final long epoch;
  private final Host host;
  private final Refs refs;
  private final Map<String, Long> versions = new HashMap<>();
  private long restedNs;

  WritersRefs(Host host, Refs refs, long epoch) {
    this.host = host;
    this.refs = refs;
    this.epoch = epoch;
    this.restedNs = host.nowNs();
  }

  static <T> @Nullable T decode(RefReader.Ref ref, Codec<T> codec) {
    if (ref.version() == 0) {
      return null;
    }
    int format = START.read(new ByteReader(ref.bytes())).format;
    if (format != FORMAT) {
      throw VarveException.invalid(
          "the list of refusals has format " + format + ", which needs a later release");
    }
    return codec.decode(ref.bytes());
  }

  <T> @Nullable T read(String name, Codec<T> codec) {
    RefReader.Ref ref = host.await(refs.read(name));
    T value = decode(ref, codec);
    long writer = value == null ? 0 : START.read(new ByteReader(ref.bytes())).epoch;
    if (writer > epoch) {
      throw new VarveException(ErrorCode.FENCED, "epoch " + writer + " has begun");
    }
    versions.put(name, ref.version());
    return value;
  }

  /** Sets a ref, unless it has changed since this writer last read or set it. */
  boolean swap(String name, byte[] bytes) {
    long version = versions.getOrDefault(name, 0L);
    boolean swapped = host.await(refs.compareAndSet(name, version, bytes));
    if (swapped) {
      versions.put(name, version + 1);
    }
    restedNs = Math.max(restedNs, host.nowNs()) + bytes.length * REST_NS_PER_BYTE;
    return swapped;
  }

  <T> void replace(String name, Codec<T> codec, T value) {
    byte[] bytes = codec.encode(value);
    while (!swap(name, bytes)) {
      read(name, codec);
    }
  }

  /** Waits until it may write again. */
  void rest() {
    host.await(host.delay(Duration.ofNanos(Math.max(0, restedNs - host.nowNs()))));
  }
}

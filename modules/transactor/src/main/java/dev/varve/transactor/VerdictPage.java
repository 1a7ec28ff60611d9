package dev.varve.transactor;

import com.github.luben.zstd.Zstd;
import dev.varve.model.codec.Codec;
import dev.varve.transactor.Verdicts.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Some thousands of {@link Verdicts}, in the form that one ref stores. It is searched as it is.
 *
 * @param moment that of its last verdict
 * @param forgotten that of the last verdict which had made way by the time it was written
 * @param names the hashes of keys and of requests, sorted
 * @param values for a key its highest attempt, and for a request where its refusal is
 */
record VerdictPage(
    int format,
    long epoch,
    long moment,
    long forgotten,
    long[] names,
    long[] values,
    List<Packed> chunks) {

  /** A compressed record. */
  record Packed(int length, byte[] bytes) {
    static <T> Packed of(Codec<T> codec, T value) {
      byte[] plain = codec.encode(value);
      return new Packed(plain.length, Zstd.compress(plain));
    }

    <T> T open(Codec<T> codec) {
      return codec.decode(Zstd.decompress(bytes, length));
    }
  }

  private record Chunk(List<byte[]> refusals) {}

  static final Codec<VerdictPage> CODEC = Codec.of(VerdictPage.class);

  static final VerdictPage EMPTY =
      new VerdictPage(
          WritersRefs.FORMAT, 0, 0, Long.MIN_VALUE, new long[0], new long[0], List.of());

  /** A page that has this many takes no more. */
  static final int FULL_BYTES = 256 << 10;

  /** The most verdicts that are added at once. */
  static final int CHUNK = 256;

  /** About what a name and its value are stored in. */
  static final int NAME_BYTES = 12;

  private static final Codec<Chunk> CHUNKS = Codec.of(Chunk.class);

  boolean isFull() {
    return names.length * NAME_BYTES + chunks.stream().mapToInt(chunk -> chunk.bytes.length).sum()
        >= FULL_BYTES;
  }

  /** Returns the highest attempt of a key that was refused, or -1. */
  long highest(long key) {
    int at = Arrays.binarySearch(names, key);
    return at < 0 ? -1 : values[at];
  }

  byte @Nullable [] refusal(long request) {
    int at = Arrays.binarySearch(names, request);
    return at < 0
        ? null
        : chunks
            .get((int) (values[at] / CHUNK))
            .open(CHUNKS)
            .refusals
            .get((int) (values[at] % CHUNK));
  }

  VerdictPage with(List<Verdict> more, long byEpoch, long forgottenByNow) {
    TreeMap<Long, Long> index = new TreeMap<>();
    for (int i = 0; i < names.length; i++) {
      index.put(names[i], values[i]);
    }
    long place = (long) chunks.size() * CHUNK;
    for (Verdict verdict : more) {
      index.merge(verdict.key(), verdict.attempt(), Math::max);
      index.put(verdict.request(), place++);
    }
    List<Packed> all = new ArrayList<>(chunks);
    all.add(Packed.of(CHUNKS, new Chunk(more.stream().map(Verdict::refusal).toList())));
    return new VerdictPage(
        format,
        byEpoch,
        Math.max(moment, more.getLast().moment()),
        forgottenByNow,
        index.keySet().stream().mapToLong(name -> name).toArray(),
        index.values().stream().mapToLong(value -> value).toArray(),
        all);
  }
}

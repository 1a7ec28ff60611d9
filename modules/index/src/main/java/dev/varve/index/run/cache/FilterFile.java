package dev.varve.index.run.cache;

import dev.varve.index.run.RunRef;
import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.ValueFilter;
import dev.varve.runtime.Contents;
import dev.varve.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/**
 * A copy of a {@link ValueFilter} on a reader's own disk, which is probed where it lies.
 * Thread-safe.
 *
 * <p>Each group of words is followed by a check of them, of their place and of their run. A group
 * that fails its check rules nothing out. So the file can be used before any of it has been read,
 * and no damage to it can hide a value.
 */
final class FilterFile {
  private static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
  private static final int GROUPS_PER_READ = 1 << 11;
  private static final int GROUP_BYTES = (ValueFilter.GROUP_WORDS + 1) * Long.BYTES;

  /** A sync of everything at once would hold up any log on the same disk. */
  private static final int PAGES_PER_SYNC = 128;

  private final Contents words;
  private final int groups;
  private final long seed;

  /** Takes the contents of a file that {@link #write} made. */
  FilterFile(RunRef run, AttributeStats stats, Contents words) throws IOException {
    this.words = words;
    this.groups = stats.filterWords() / ValueFilter.GROUP_WORDS;
    this.seed = seed(run, stats);
    if (words.size() != (long) groups * GROUP_BYTES) {
      throw new IOException("it has " + words.size() + " bytes");
    }
  }

  /** Copies a filter from storage. Blocks. */
  static void write(FilteredRun run, AttributeStats stats, Disk.OpenFile file) throws IOException {
    long seed = seed(run.ref(), stats);
    ValueFilter.Pages pages = new ValueFilter.Pages(run, stats);
    for (long group = 0, count = 1; pages.hasNext(); count++) {
      LongBuffer page = pages.next();
      long position = group * GROUP_BYTES;
      ByteBuffer out =
          ByteBuffer.allocate(page.remaining() / ValueFilter.GROUP_WORDS * GROUP_BYTES)
              .order(ORDER);
      while (page.hasRemaining()) {
        long check = mix(seed, group++);
        for (int i = 0; i < ValueFilter.GROUP_WORDS; i++) {
          long word = page.get();
          out.putLong(word);
          check = mix(check, word);
        }
        out.putLong(check);
      }
      file.write(position, out.array(), 0, out.capacity());
      if (count % PAGES_PER_SYNC == 0) {
        file.sync();
      }
    }
  }

  /** Returns a name that no other filter has, of this database or of another. */
  static String name(RunRef run, AttributeStats stats) {
    return "%d-%d-%d-%016x".formatted(run.afterT(), run.lastT(), stats.a(), seed(run, stats));
  }

  long bytes() {
    return words.size();
  }

  boolean mayHold(long hash) throws IOException {
    int group = ValueFilter.group(hash, groups);
    LongBuffer read = read(group, 1);
    long bits = ValueFilter.bits(hash);
    for (int i = 0; i < ValueFilter.GROUP_WORDS; i++, bits >>>= 6) {
      if ((read.get(i) & (1L << bits)) == 0) {
        return !isIntact(group, read);
      }
    }
    return true;
  }

  /** Reads all of the file, which also brings it into memory. */
  boolean isIntact() {
    try {
      for (int group = 0; group < groups; ) {
        LongBuffer read = read(group, Math.min(GROUPS_PER_READ, groups - group));
        while (read.hasRemaining()) {
          if (!isIntact(group++, read)) {
            return false;
          }
        }
      }
      return true;
    } catch (IOException ignored) {
      return false;
    }
  }

  /** Takes a group and its check from a buffer. */
  private boolean isIntact(int group, LongBuffer read) {
    long check = mix(seed, group);
    for (int i = 0; i < ValueFilter.GROUP_WORDS; i++) {
      check = mix(check, read.get());
    }
    return check == read.get();
  }

  private LongBuffer read(int group, int count) throws IOException {
    byte[] bytes = words.read((long) group * GROUP_BYTES, count * GROUP_BYTES);
    return ByteBuffer.wrap(bytes).order(ORDER).asLongBuffer();
  }

  private static long seed(RunRef run, AttributeStats stats) {
    return mix(mix(mix(mix(1, run.digest()), run.job().epoch()), run.job().number()), stats.a());
  }

  /** Is one-to-one in each argument, so a change to any single word changes the check. */
  private static long mix(long check, long word) {
    long product = (check ^ word) * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 29);
  }
}

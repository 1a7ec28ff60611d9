package dev.varve.audit;

import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;

/**
 * The heads of the imports that {@link ImportMarks} has no entry for. They still tell a renamed
 * file, though not its first name. Once there are too many, any file may be one.
 */
public final class OlderImports {
  static final String REF = "varve/imports/older";
  static final int MOST = 50_000;
  private static final int FORMAT = 1;
  private static final Codec<Stored> CODEC = Codec.of(Stored.class);

  @SuppressWarnings("ArrayRecordComponent")
  private record Stored(int format, boolean overflowed, long[] digests) {}

  /** Each head, alone and combined with its import's name. */
  private final TreeSet<Long> digests = new TreeSet<>();

  private boolean overflowed;

  OlderImports() {}

  static OlderImports decode(byte[] bytes) {
    OlderImports older = new OlderImports();
    if (bytes.length > 0) {
      Stored stored = CODEC.decode(bytes);
      if (stored.format != FORMAT) {
        throw VarveException.invalid(
            "the older imports have format " + stored.format + ", which needs a later release");
      }
      older.overflowed = stored.overflowed;
      Arrays.stream(stored.digests).forEach(older.digests::add);
    }
    return older;
  }

  byte[] encode() {
    return CODEC.encode(
        new Stored(FORMAT, overflowed, digests.stream().mapToLong(Long::longValue).toArray()));
  }

  /** Tells whether there were more than can be kept. */
  public boolean overflowed() {
    return overflowed;
  }

  /** Tells whether one of a file's heads was imported, and not under this name. */
  public boolean hasRenamed(String name, List<Long> heads) {
    return heads.stream().anyMatch(digests::contains)
        && heads.stream().noneMatch(head -> digests.contains(named(head, name)));
  }

  public boolean isEmpty() {
    return digests.isEmpty() && !overflowed;
  }

  void add(ImportMarks.Entry entry) {
    if (entry.headLength() > 0) {
      addDigests(List.of(entry.head(), named(entry.head(), entry.name())));
    }
  }

  void addAll(OlderImports others) {
    overflowed |= others.overflowed;
    addDigests(List.copyOf(others.digests));
  }

  private void addDigests(List<Long> more) {
    digests.addAll(more);
    overflowed |= digests.size() > 2 * MOST;
    if (overflowed) {
      digests.clear();
    }
  }

  private static long named(long head, String name) {
    return ImportMarks.extended(head, name, 1);
  }
}

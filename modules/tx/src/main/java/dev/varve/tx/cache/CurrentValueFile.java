package dev.varve.tx.cache;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.runtime.Contents;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The families of a {@link CurrentValueCache} on disk, from which a transactor warms up: an index,
 * and {@link Chunk chunks} of records. It is only a cache. What is damaged, of another release or
 * of another history is refused, and nothing is lost.
 *
 * <p>A {@link Save} writes the index anew, and the records that have changed. A process that starts
 * reads just the index, and each record when it is first needed.
 *
 * <p>The families go on changing while they are written. Each has every transaction up to the
 * index's start and says how many more it has, so the log from the start brings them all level.
 *
 * <pre>
 * body   = HEAD version database startT nextFamily set      in {@link Blocks}
 *        | FAMILIES family*
 *        | END lastT lastInstant bytes*   the newest transaction that any family may have
 * family = id set set knownT usedT members chunk offset length crc:int count name:long*
 * chunk  = 0 number:long | place          in the order of first mention, as are their bytes
 * </pre>
 */
public final class CurrentValueFile {
  /** Takes the bytes of the index in order, and those of one chunk after another. */
  public interface Sink {
    void index(ByteWriter bytes) throws IOException;

    void chunk(String name, ByteWriter bytes) throws IOException;

    /** Tells whether a chunk of an earlier save is still there. */
    boolean has(String chunk);
  }

  /** Gives exactly the bytes that are asked for. */
  public interface Source {
    byte[] index(long position, int length) throws IOException;

    /** Returns no bytes for a chunk that its owner has deleted since the index was read. */
    Contents chunk(String name, int bytes) throws IOException;

    /** Tells whether the chunks are on this transactor's disk, so that they can stay there. */
    boolean isOwn();
  }

  static final int VERSION = 2;
  static final int HEAD = 0;
  static final int FAMILIES = 1;
  static final int END = 2;

  private static final long[] NO_NAMES = {};

  private CurrentValueFile() {}

  /** Reads the index for a present, or returns null if it starts before {@code oldestT}. */
  public static @Nullable Replay read(
      CurrentValueCache present, UUID database, long oldestT, Source source) throws IOException {
    Blocks.Reader in = new Blocks.Reader(source);
    ByteReader head = in.block();
    if (head.readByte() != HEAD
        || head.readVarLong() != VERSION
        || !head.readString().equals(database.toString())) {
      throw new IOException("it is of another database or release");
    }
    long startT = head.readVarLong();
    if (startT < oldestT) {
      return null;
    }
    long nextFamily = head.readVarLong();
    BitSet wanted = present.wantToo(in.set(head));
    Families families = present.newFamilies();
    List<Chunk> chunks = new ArrayList<>();
    ByteReader body = in.block();
    for (; body.readByte() == FAMILIES; body = in.block()) {
      while (body.remaining() > 0) {
        Family family = family(body, in, chunks);
        families.put(family);
        families.used(family, family.usedT);
      }
    }
    long lastT = body.readVarLong();
    long lastInstantMicros = body.readLong();
    for (Chunk chunk : chunks) {
      chunk.bytes = body.readVarInt();
    }
    if (source.isOwn()) {
      for (Chunk chunk : chunks) {
        chunk.contents = source.chunk(chunk.name(), chunk.bytes);
      }
      families.chunks = chunks;
    } else {
      copy(families, source);
    }
    return new Replay(
        new CurrentValueCache.Cut(families, startT, nextFamily, wanted), lastT, lastInstantMicros);
  }

  private static Family family(ByteReader body, Blocks.Reader in, List<Chunk> chunks) {
    Family.Saved saved =
        new Family.Saved(
            body.readVarLong(),
            in.set(body),
            in.set(body),
            body.readVarLong(),
            body.readVarLong(),
            (int) body.readSigned(),
            place(body, chunks));
    saved.place().chunk().usedBytes += saved.place().length();
    return new Family(saved);
  }

  private static Chunk.Place place(ByteReader body, List<Chunk> chunks) {
    int mention = body.readVarInt();
    if (mention == 0) {
      chunks.add(new Chunk(body.readLong()));
    }
    Chunk chunk = mention == 0 ? chunks.getLast() : chunks.get(mention - 1);
    int offset = body.readVarInt();
    int length = body.readVarInt();
    int checksum = body.readInt();
    int count = body.readLength();
    long[] names = count == 0 ? NO_NAMES : new long[count];
    for (int i = 0; i < count; i++) {
      names[i] = body.readLong();
    }
    return new Chunk.Place(chunk, offset, length, checksum, names);
  }

  /**
   * Brings another transactor's records into the heap. The emptiest chunks go first, since their
   * owner deletes those first.
   */
  private static void copy(Families families, Source source) throws IOException {
    Map<Chunk, List<Family>> byChunk = new LinkedHashMap<>();
    for (Family family : families.list()) {
      Chunk.Place place = family.savedAt();
      if (place != null) {
        byChunk.computeIfAbsent(place.chunk(), unused -> new ArrayList<>()).add(family);
      }
    }
    for (Chunk chunk : byChunk.keySet().stream().sorted(Save.EMPTIEST_FIRST).toList()) {
      chunk.contents = source.chunk(chunk.name(), chunk.bytes);
      byChunk.getOrDefault(chunk, List.of()).forEach(Family::read);
      chunk.contents = Contents.NONE;
    }
  }
}

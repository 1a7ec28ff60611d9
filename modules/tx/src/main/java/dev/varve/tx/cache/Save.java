package dev.varve.tx.cache;

import dev.varve.model.ByteWriter;
import dev.varve.model.Frame;
import dev.varve.runtime.Contents;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One writing of a {@link CurrentValueFile}. It must not be used unless transaction {@link #lastT}
 * commits. A present has one at a time.
 *
 * <p>A family that has not changed stays in its chunk. Those of a chunk that is over half empty are
 * written again, so that the chunks take about twice the room of the families at most. A family
 * that nobody has read is copied from chunk to chunk, so that a save does not make the heap grow.
 */
public final class Save {
  static final Comparator<Chunk> EMPTIEST_FIRST =
      Comparator.comparingDouble(chunk -> (chunk.usedBytes + 1.0) / (chunk.bytes + 1.0));

  private static final int BLOCK_BYTES = 128 << 10;
  private static final int CHUNK_BYTES = 32 << 20;

  /** Chunks that were written together empty together, and are then moved over several saves. */
  private static final long MOST_MOVED_BYTES = 256 << 20;

  /** A chunk that the index mentions. */
  private static final class Mention {
    final int place;
    int usedBytes;

    Mention(int place) {
      this.place = place;
    }
  }

  private final CurrentValueCache present;
  private final CurrentValueCache.Cut cut;
  private final RandomGenerator random;
  private final CurrentValueFile.Sink sink;
  private final Blocks.Writer index;
  private final ByteWriter records = new ByteWriter();
  private final Set<Chunk> staying;
  private final Map<Chunk, Mention> mentioned = new LinkedHashMap<>();
  private final List<Family> copied = new ArrayList<>();
  private Chunk filling;
  private long lastT;
  private long bytes;

  private Save(CurrentValueCache present, RandomGenerator random, CurrentValueFile.Sink sink)
      throws IOException {
    this.present = present;
    this.cut = present.cut();
    this.random = random;
    this.sink = sink;
    this.index = new Blocks.Writer(random.nextLong(), sink);
    this.staying = staying(cut.families().chunks, sink);
    this.filling = new Chunk(random.nextLong());
  }

  /** Writes a present that has followed at least one transaction since it last started empty. */
  public static Save write(
      CurrentValueCache present, UUID database, RandomGenerator random, CurrentValueFile.Sink sink)
      throws IOException {
    Save save = new Save(present, random, sink);
    save.writeHead(database);
    save.writeFamilies();
    save.writeEnd();
    return save;
  }

  /** Returns where the log has to be replayed from. */
  public long startT() {
    return cut.t();
  }

  public long lastT() {
    return lastT;
  }

  /** Returns how much it wrote. */
  public long bytes() {
    return bytes;
  }

  /**
   * Lets the next save build on this one, and returns the names of the chunks that are needed.
   *
   * @param published gives what this save wrote
   */
  public List<String> keep(CurrentValueFile.Source published) throws IOException {
    for (Family family : copied) {
      Chunk chunk = family.copiedTo();
      if (chunk != null && chunk.contents.equals(Contents.NONE)) {
        chunk.contents = published.chunk(chunk.name(), chunk.bytes);
      }
      family.useCopy();
    }
    mentioned.forEach((chunk, mention) -> chunk.usedBytes = mention.usedBytes);
    cut.families().chunks = new ArrayList<>(mentioned.keySet());
    return mentioned.keySet().stream().map(Chunk::name).toList();
  }

  private static Set<Chunk> staying(List<Chunk> chunks, CurrentValueFile.Sink sink) {
    Set<Chunk> staying = new HashSet<>();
    long movedBytes = 0;
    for (Chunk chunk : chunks.stream().sorted(EMPTIEST_FIRST).toList()) {
      movedBytes += chunk.usedBytes;
      if (sink.has(chunk.name())
          && (chunk.usedBytes >= chunk.bytes / 2 || movedBytes > MOST_MOVED_BYTES)) {
        staying.add(chunk);
      }
    }
    return staying;
  }

  private void writeHead(UUID database) throws IOException {
    index
        .body
        .writeByte(CurrentValueFile.HEAD)
        .writeVarLong(CurrentValueFile.VERSION)
        .writeString(database.toString())
        .writeVarLong(cut.t())
        .writeVarLong(cut.nextFamily());
    index.write(cut.wanted());
    index.flush();
  }

  private void writeFamilies() throws IOException {
    Family.Records appender = new Appender();
    index.body.writeByte(CurrentValueFile.FAMILIES);
    for (Family family : cut.families()) {
      Family.Saved saved = family.id < cut.nextFamily() ? family.save(staying, appender) : null;
      if (saved != null) {
        list(saved);
        if (family.copiedTo() != null) {
          copied.add(family);
        }
      }
      if (records.size() >= BLOCK_BYTES) {
        flushRecords();
      }
      if (index.body.size() >= BLOCK_BYTES) {
        index.flush();
        index.body.writeByte(CurrentValueFile.FAMILIES);
      }
    }
    flushRecords();
    index.flush();
  }

  private final class Appender implements Family.Records {
    @Override
    public Chunk.Place append(Family family) {
      int start = records.size();
      family.write(records);
      int length = records.size() - start;
      return new Chunk.Place(
          filling,
          filling.bytes + start,
          length,
          Chunk.checksumOf(records.buffer(), start, length),
          family.names(present::isUnique));
    }

    @Override
    public Chunk.@Nullable Place copy(Chunk.Place from) {
      int offset = filling.bytes + records.size();
      return from.copyTo(records)
          ? new Chunk.Place(filling, offset, from.length(), from.checksum(), from.names())
          : null;
    }
  }

  private void flushRecords() throws IOException {
    if (mentioned.containsKey(filling)) {
      sink.chunk(filling.name(), records);
    }
    filling.bytes += records.size();
    bytes += records.size();
    records.truncate(0);
    if (filling.bytes >= CHUNK_BYTES) {
      filling = new Chunk(random.nextLong());
    }
  }

  private void list(Family.Saved family) {
    ByteWriter out = index.body.writeVarLong(family.id());
    index.write(family.offered());
    index.write(family.kept());
    out.writeVarLong(family.knownT()).writeVarLong(family.usedT()).writeSigned(family.members());
    Chunk.Place place = family.place();
    Mention mention = mentioned.get(place.chunk());
    if (mention == null) {
      mention = new Mention(mentioned.size() + 1);
      mentioned.put(place.chunk(), mention);
      out.writeVarLong(0).writeLong(place.chunk().number);
    } else {
      out.writeVarLong(mention.place);
    }
    mention.usedBytes += place.length();
    out.writeVarLong(place.offset()).writeVarLong(place.length()).writeInt(place.checksum());
    out.writeVarLong(place.names().length);
    for (long name : place.names()) {
      out.writeLong(name);
    }
  }

  private void writeEnd() throws IOException {
    Frame last = present.lastFrame();
    if (last == null || present.startT() > cut.t()) {
      throw new IOException("it jumped to a newer root meanwhile");
    }
    lastT = last.t();
    index.body.writeByte(CurrentValueFile.END).writeVarLong(lastT).writeLong(last.instantMicros());
    mentioned.keySet().forEach(chunk -> index.body.writeVarLong(chunk.bytes));
    bytes += index.finish();
  }
}

package dev.varve.tx.present;

import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The families of a {@link Present} as bytes, from which a transactor warms up. It is only a cache:
 * a file that is damaged, of another release or of another history is refused, and nothing is lost.
 *
 * <p>The families go on changing while they are written. Each has every transaction up to the
 * file's start and says how many more it has, so the log from the start brings them all level.
 *
 * <pre>
 * file   = nonce:long block*
 * block  = length:int crc:int body        the CRC32C covers the nonce, the place and the body
 * body   = HEAD version database startT nextFamily set
 *        | FAMILIES family*
 *        | END lastT lastInstant          the newest transaction that any family may have
 * set    = 0 bytes | number               attributes, spelt out the first time
 * </pre>
 */
public final class PresentFile {
  /** Takes a file's bytes in order. */
  public interface Sink {
    void write(byte[] bytes) throws IOException;
  }

  /** Gives exactly the bytes that are asked for. */
  public interface Source {
    byte[] read(long position, int length) throws IOException;
  }

  /**
   * What a file covers. It must not be used unless transaction {@code lastT} commits.
   *
   * @param startT where the log has to be replayed from
   */
  public record Extent(long startT, long lastT, long bytes) {}

  private static final int VERSION = 1;
  private static final int HEAD = 0;
  private static final int FAMILIES = 1;
  private static final int END = 2;
  private static final int BLOCK_BYTES = 512 << 10;
  private static final int MOST_BLOCK_BYTES = 16 << 20;
  private static final int PREFIX_BYTES = 2 * Integer.BYTES;

  private PresentFile() {}

  /** Writes a present that has followed at least one transaction since it last started empty. */
  public static Extent write(Present present, UUID database, long nonce, Sink sink)
      throws IOException {
    Present.Cut cut = present.cut();
    Writer out = new Writer(nonce, sink);
    out.body
        .writeByte(HEAD)
        .writeVarLong(VERSION)
        .writeString(database.toString())
        .writeVarLong(cut.t())
        .writeVarLong(cut.nextFamily());
    out.write(cut.wanted());
    out.flush();
    out.body.writeByte(FAMILIES);
    for (Family family : cut.families()) {
      if (family.id < cut.nextFamily()) {
        family.write(out.body, out::write);
      }
      if (out.body.size() >= BLOCK_BYTES) {
        out.flush();
        out.body.writeByte(FAMILIES);
      }
    }
    out.flush();
    Frame last = present.lastFrame();
    if (last == null || last.t() < cut.t()) {
      throw new IOException("it jumped to a newer root meanwhile");
    }
    out.body.writeByte(END).writeVarLong(last.t()).writeLong(last.instantMicros());
    out.flush();
    sink.write(new byte[PREFIX_BYTES]);
    return new Extent(cut.t(), last.t(), out.position);
  }

  /** Reads a file for a present, or returns null if it starts before {@code oldestT}. */
  public static @Nullable Replay read(Present present, UUID database, long oldestT, Source source)
      throws IOException {
    Reader in = new Reader(source);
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
    ByteReader body = in.block();
    for (; body.readByte() == FAMILIES; body = in.block()) {
      ByteReader block = body;
      while (block.remaining() > 0) {
        Family family = Family.read(block, () -> in.set(block));
        families.put(family);
        families.used(family, family.usedT);
      }
    }
    return new Replay(
        new Present.Cut(families, startT, nextFamily, wanted), body.readVarLong(), body.readLong());
  }

  private static int checksum(long nonce, long position, byte[] body, int length) {
    CRC32C crc = new CRC32C();
    crc.update(new ByteWriter(16).writeLong(nonce).writeLong(position).toArray());
    crc.update(body, 0, length);
    return (int) crc.getValue();
  }

  private static final class Writer {
    final ByteWriter body = new ByteWriter(2 * BLOCK_BYTES);
    private final Map<BitSet, Integer> sets = new HashMap<>();
    private final long nonce;
    private final Sink sink;
    long position = Long.BYTES;

    Writer(long nonce, Sink sink) throws IOException {
      this.nonce = nonce;
      this.sink = sink;
      sink.write(new ByteWriter(Long.BYTES).writeLong(nonce).toArray());
    }

    void write(BitSet set) {
      Integer number = sets.putIfAbsent(set, sets.size() + 1);
      if (number == null) {
        body.writeVarLong(0).writeBytes(set.toByteArray());
      } else {
        body.writeVarLong(number);
      }
    }

    void flush() throws IOException {
      position += PREFIX_BYTES;
      sink.write(
          new ByteWriter(PREFIX_BYTES + body.size())
              .writeInt(body.size())
              .writeInt(checksum(nonce, position, body.buffer(), body.size()))
              .writeRaw(body.buffer(), 0, body.size())
              .toArray());
      position += body.size();
      body.truncate(0);
    }
  }

  /** Reads each body together with the length and checksum of the next. */
  private static final class Reader {
    private final List<BitSet> sets = new ArrayList<>();
    private final Source source;
    private final long nonce;
    private ByteReader prefix;
    private long position = Long.BYTES + PREFIX_BYTES;

    Reader(Source source) throws IOException {
      this.source = source;
      prefix = new ByteReader(source.read(0, (int) position));
      nonce = prefix.readLong();
    }

    ByteReader block() throws IOException {
      int length = prefix.readInt();
      int expected = prefix.readInt();
      if (length < 1 || length > MOST_BLOCK_BYTES) {
        throw VarveException.corrupt("a block claims " + length + " bytes");
      }
      byte[] bytes = source.read(position, length + PREFIX_BYTES);
      if (checksum(nonce, position, bytes, length) != expected) {
        throw VarveException.corrupt("the block at " + position + " fails its checksum");
      }
      position += bytes.length;
      prefix = new ByteReader(bytes, length, bytes.length);
      return new ByteReader(bytes, 0, length);
    }

    BitSet set(ByteReader in) {
      int number = in.readVarInt();
      if (number == 0) {
        sets.add(BitSet.valueOf(in.readBytes()));
        return sets.getLast();
      }
      return sets.get(number - 1);
    }
  }
}

package dev.varve.tx.cache;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * The framing of a {@link CurrentValueFile}'s index.
 *
 * <pre>
 * file   = nonce:long block*
 * block  = length:int crc:int body        the CRC32C covers the nonce, the place and the body
 * set    = 0 bytes | number               attributes, spelt out the first time
 * </pre>
 */
final class Blocks {
  private static final int MOST_BLOCK_BYTES = 16 << 20;
  private static final int PREFIX_BYTES = 2 * Integer.BYTES;

  private Blocks() {}

  private static int checksum(long nonce, long position, byte[] body, int length) {
    CRC32C crc = new CRC32C();
    crc.update(new ByteWriter(16).writeLong(nonce).writeLong(position).toArray());
    crc.update(body, 0, length);
    return (int) crc.getValue();
  }

  static final class Writer {
    final ByteWriter body = new ByteWriter();
    private final Map<BitSet, Integer> sets = new HashMap<>();
    private final long nonce;
    private final CurrentValueFile.Sink sink;
    private long position = Long.BYTES;

    Writer(long nonce, CurrentValueFile.Sink sink) throws IOException {
      this.nonce = nonce;
      this.sink = sink;
      sink.index(new ByteWriter(Long.BYTES).writeLong(nonce));
    }

    void write(BitSet set) {
      Integer number = sets.get(set);
      if (number == null) {
        sets.put(set, sets.size() + 1);
        body.writeVarLong(0).writeBytes(set.toByteArray());
      } else {
        body.writeVarLong(number);
      }
    }

    void flush() throws IOException {
      position += PREFIX_BYTES;
      sink.index(
          new ByteWriter(PREFIX_BYTES)
              .writeInt(body.size())
              .writeInt(checksum(nonce, position, body.buffer(), body.size())));
      sink.index(body);
      position += body.size();
      body.truncate(0);
    }

    /** Writes the last block, and returns the size of the file. */
    long finish() throws IOException {
      flush();
      sink.index(new ByteWriter(PREFIX_BYTES).writeLong(0));
      return position + PREFIX_BYTES;
    }
  }

  /** Reads each body together with the length and checksum of the next. */
  static final class Reader {
    private final List<BitSet> sets = new ArrayList<>();
    private final CurrentValueFile.Source source;
    private final long nonce;
    private ByteReader prefix;
    private long position = Long.BYTES + PREFIX_BYTES;

    Reader(CurrentValueFile.Source source) throws IOException {
      this.source = source;
      prefix = new ByteReader(source.index(0, (int) position));
      nonce = prefix.readLong();
    }

    ByteReader block() throws IOException {
      int length = prefix.readInt();
      int expected = prefix.readInt();
      if (length < 1 || length > MOST_BLOCK_BYTES) {
        throw VarveException.corrupt("a block claims " + length + " bytes");
      }
      byte[] bytes = source.index(position, length + PREFIX_BYTES);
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

package dev.varve.storage.segment;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * The format of one segment, on disk and on the wire alike.
 *
 * <pre>
 * file     = head block*
 * head     = magic:i32 version:u8 identity content:i32 length:i32 directory crc:i32
 * identity = database:uuid epoch:i64 number:i64 part:i32 shard:i64
 * block    = firstKey:bytes lastKey:bytes payload:bytes crc:i32
 * </pre>
 *
 * <p>Checksums are CRC32C. A block's also covers the identity and the block's number, so a sound
 * block in the wrong place fails it. A block repeats its keys so that a node can send a stretch of
 * the file as it lies, and the reader checks the very checksum that the writer made. {@code
 * content} sums up the blocks' checksums, to tell a repeated put from a reused name.
 */
public final class SegmentFile {
  private static final int MAGIC = 0x56534547; // VSEG
  private static final int VERSION = 1;
  private static final int IDENTITY_BYTES = 44;
  private static final int FORMAT_BYTES = 5;
  private static final int FIXED_BYTES = FORMAT_BYTES + IDENTITY_BYTES + 8;
  private static final int CRC_BYTES = 4;

  /** Reads exactly so many bytes of a file. */
  public interface Source<E extends Exception> {
    byte[] read(long position, int length) throws E;
  }

  /**
   * A checked head.
   *
   * @param bytes its size, which is where the blocks start
   */
  public record Head(int bytes, int content, BlockDirectory directory) {}

  private final SegmentId id;
  private final byte[] identity;

  public SegmentFile(UUID database, SegmentId id) {
    this.id = id;
    this.identity =
        ByteBuffer.allocate(IDENTITY_BYTES)
            .putLong(database.getMostSignificantBits())
            .putLong(database.getLeastSignificantBits())
            .putLong(id.job().epoch())
            .putLong(id.job().number())
            .putInt(id.part())
            .putLong(id.shard())
            .array();
  }

  /** Returns the whole file. The same blocks always give the same bytes. */
  public byte[] encode(List<Block> blocks) {
    Block.checkOrder(blocks);
    long estimate = 0;
    for (Block block : blocks) {
      estimate += 32L + block.firstKey().length + block.lastKey().length + block.payload().length;
    }
    if (estimate > SegmentProtocol.MAX_SEGMENT_BYTES) {
      throw new VarveException(ErrorCode.TOO_LARGE, id + " would take " + estimate + " bytes");
    }
    ByteWriter body = new ByteWriter((int) estimate);
    BlockDirectory.Builder directory = new BlockDirectory.Builder();
    int content = 0;
    for (Block block : blocks) {
      int start = body.size();
      body.writeBytes(block.firstKey()).writeBytes(block.lastKey()).writeBytes(block.payload());
      int crc = blockCrc(block.number(), body.buffer(), start, body.size());
      body.writeInt(crc);
      content = 31 * content + crc;
      directory.add(block.firstKey(), block.lastKey(), body.size() - start);
    }
    ByteWriter head = new ByteWriter().writeInt(MAGIC).writeByte(VERSION).writeRaw(identity);
    byte[] entries = directory.finish();
    head.writeInt(content).writeInt(entries.length).writeRaw(entries);
    head.writeInt(headCrc(head.buffer(), entries, entries.length));
    byte[] file = Arrays.copyOf(head.buffer(), head.size() + body.size());
    System.arraycopy(body.buffer(), 0, file, head.size(), body.size());
    return file;
  }

  /** Reads and checks the head of a file of the given size. */
  public <E extends Exception> Head readHead(Source<E> source, long fileBytes) throws E {
    if (fileBytes < FIXED_BYTES + CRC_BYTES) {
      throw damaged("it has only " + fileBytes + " bytes");
    }
    byte[] fixed = source.read(0, FIXED_BYTES);
    ByteReader in = new ByteReader(fixed);
    if (in.readInt() != MAGIC) {
      throw damaged("it does not start as a segment does");
    }
    int version = in.readByte();
    if (version != VERSION) {
      throw damaged("it has format " + version + ", and this release reads " + VERSION);
    }
    if (!Arrays.equals(in.readRaw(IDENTITY_BYTES), identity)) {
      throw damaged("it names another segment or database");
    }
    int content = in.readInt();
    int length = in.readInt();
    if (length < 0 || length > fileBytes - FIXED_BYTES - CRC_BYTES) {
      throw damaged("its directory runs past its end");
    }
    byte[] rest = source.read(FIXED_BYTES, length + CRC_BYTES);
    if (new ByteReader(rest, length, rest.length).readInt() != headCrc(fixed, rest, length)) {
      throw damaged("its directory fails its checksum");
    }
    return new Head(FIXED_BYTES + rest.length, content, new BlockDirectory(rest, length));
  }

  /** Returns the database that a segment's head names, and throws if that head is damaged. */
  public static <E extends Exception> UUID databaseOf(
      SegmentId id, Source<E> source, long fileBytes) throws E {
    ByteBuffer start =
        ByteBuffer.wrap(
            fileBytes < FIXED_BYTES ? new byte[FIXED_BYTES] : source.read(0, FIXED_BYTES));
    start.position(FORMAT_BYTES);
    UUID database = new UUID(start.getLong(), start.getLong());
    new SegmentFile(database, id).readHead(source, fileBytes);
    return database;
  }

  /** Checks every byte of a file, and its directory against its blocks. */
  public Head verify(byte[] file) {
    Head head =
        readHead(
            (at, length) -> Arrays.copyOfRange(file, (int) at, (int) at + length), file.length);
    BlockDirectory.Extent all = head.directory().select(new byte[0], null, 0, Integer.MAX_VALUE);
    if (all.bytes() != file.length - head.bytes()) {
      throw damaged("its size is not the one that its directory gives");
    }
    if (soundBytes(0, file, head.bytes()) != all.bytes()) {
      throw damaged("a block fails its checksum");
    }
    checkDirectory(head, file);
    return head;
  }

  /** A checksum does not stop a forger, whose directory could lead a search past a block. */
  private void checkDirectory(Head head, byte[] file) {
    BlockDirectory.Builder expected = new BlockDirectory.Builder();
    ByteReader in = new ByteReader(file, head.bytes(), file.length);
    for (byte[] previous = {}; in.remaining() > 0; ) {
      int start = in.position();
      byte[] firstKey = in.readBytes();
      byte[] lastKey = in.readBytes();
      in.skip(in.readVarInt() + CRC_BYTES);
      if (Arrays.compareUnsigned(previous, firstKey) > 0
          || Arrays.compareUnsigned(firstKey, lastKey) > 0) {
        throw damaged("its blocks are out of order");
      }
      expected.add(firstKey, lastKey, in.position() - start);
      previous = lastKey;
    }
    byte[] entries = expected.finish();
    if (!Arrays.equals(entries, 0, entries.length, file, FIXED_BYTES, head.bytes() - CRC_BYTES)) {
      throw damaged("its directory does not describe its blocks");
    }
  }

  /** Returns the size of the sound blocks that lie in a row from an offset on. */
  public int soundBytes(int firstNumber, byte[] bytes, int offset) {
    ByteReader in = new ByteReader(bytes, offset, bytes.length);
    int end = offset;
    try {
      for (int number = firstNumber; in.remaining() > 0; number++) {
        for (int field = 0; field < 3; field++) {
          in.skip(in.readVarInt());
        }
        checkBlock(number, in, end);
        end = in.position();
      }
      return end - offset;
    } catch (VarveException damage) {
      return end - offset;
    }
  }

  /** Parses and checks blocks that lie in a row. */
  public List<Block> decodeBlocks(int firstNumber, byte[] bytes) {
    List<Block> blocks = new ArrayList<>();
    ByteReader in = new ByteReader(bytes);
    for (int number = firstNumber; in.remaining() > 0; number++) {
      int start = in.position();
      blocks.add(new Block(number, in.readBytes(), in.readBytes(), in.readBytes()));
      checkBlock(number, in, start);
    }
    return blocks;
  }

  private void checkBlock(int number, ByteReader in, int start) {
    if (blockCrc(number, in.buffer(), start, in.position()) != in.readInt()) {
      throw damaged("block " + number + " fails its checksum");
    }
  }

  private int blockCrc(int number, byte[] bytes, int start, int end) {
    CRC32C crc = new CRC32C();
    crc.update(identity);
    for (int shift = 24; shift >= 0; shift -= 8) {
      crc.update(number >>> shift);
    }
    crc.update(bytes, start, end - start);
    return (int) crc.getValue();
  }

  private static int headCrc(byte[] fixed, byte[] directory, int length) {
    CRC32C crc = new CRC32C();
    crc.update(fixed, 0, FIXED_BYTES);
    crc.update(directory, 0, length);
    return (int) crc.getValue();
  }

  private VarveException damaged(String why) {
    return VarveException.corrupt(id + " is damaged: " + why);
  }
}

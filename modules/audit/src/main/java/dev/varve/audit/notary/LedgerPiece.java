package dev.varve.audit.notary;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import dev.varve.index.run.DatomDigest;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.codec.Codec;
import dev.varve.model.merkle.Frontier;
import dev.varve.runtime.Contents;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The part of a {@link Ledger} for some neighbouring transactions. Immutable.
 *
 * <pre>
 * file  = "VLDG" version:u8 length:i32 xxh3:i64 head block*
 * block = ((e - the e before, or 0):varint (t - the t before of that e, or the start):varint)*
 * </pre>
 *
 * <p>Entries are by entity and then by t, and all of one entity's are in one block.
 */
final class LedgerPiece {
  private static final int MAGIC = 0x564C4447;
  private static final int VERSION = 1;
  private static final int PREFIX_BYTES = 17;
  private static final int BLOCK_BYTES = 8 << 10;
  private static final Codec<Head> HEAD = Codec.of(Head.class);

  /** The log's tree at both ends, and for each block its first entity, its end and its hash. */
  private record Head(Frontier before, Frontier after, long[] firsts, long[] ends, long[] hashes) {}

  /** The entries of a piece that is still growing. For one thread. */
  static final class Draft {
    private final Frontier before;
    private final LongArrayList entities = new LongArrayList();
    private final LongArrayList ts = new LongArrayList();
    private Frontier after;
    private long logBytes;

    Draft(Frontier before) {
      this.before = before;
      this.after = before;
    }

    Frontier after() {
      return after;
    }

    int entries() {
      return entities.size();
    }

    long logBytes() {
      return logBytes;
    }

    /** A transaction's own entity goes without saying. */
    void add(Frame frame) {
      Frontier grown = after.plus(List.of(frame));
      long last = Ids.NONE;
      for (Frame.Cursor datom = frame.cursor(); datom.next(); last = datom.e()) {
        if (datom.e() != last && datom.e() != Ids.transaction(frame.t())) {
          entities.add(datom.e());
          ts.add(frame.t());
        }
      }
      after = grown;
      logBytes += frame.bytes().length;
    }

    /** As {@link LedgerPiece#find}. */
    void find(long[] wanted, LongConsumer each) {
      for (int i = 0; i < entities.size(); i++) {
        if (Arrays.binarySearch(wanted, entities.get(i)) >= 0) {
          each.accept(ts.get(i));
        }
      }
    }

    byte[] encode() {
      // The sort is stable, so each entity's transactions stay in order.
      int[] order =
          IndirectSort.mergesort(
              0, entities.size(), (x, y) -> Long.compare(entities.get(x), entities.get(y)));
      LongArrayList firsts = new LongArrayList();
      LongArrayList ends = new LongArrayList();
      LongArrayList hashes = new LongArrayList();
      ByteWriter blocks = new ByteWriter();
      for (int next = 0; next < order.length; ) {
        int start = blocks.size();
        firsts.add(entities.get(order[next]));
        for (long last = 0; next < order.length && blocks.size() - start < BLOCK_BYTES; ) {
          long e = entities.get(order[next]);
          for (long t = before.size(); next < order.length && entities.get(order[next]) == e; ) {
            long nextT = ts.get(order[next++]);
            blocks.writeVarLong(e - last).writeVarLong(nextT - t);
            last = e;
            t = nextT;
          }
        }
        ends.add(blocks.size());
        hashes.add(DatomDigest.hash(blocks.buffer(), start, blocks.size() - start));
      }
      byte[] head =
          HEAD.encode(new Head(before, after, firsts.toArray(), ends.toArray(), hashes.toArray()));
      return new ByteWriter()
          .writeInt(MAGIC)
          .writeByte(VERSION)
          .writeInt(head.length)
          .writeLong(DatomDigest.hash(head, 0, head.length))
          .writeRaw(head)
          .writeRaw(blocks.buffer(), 0, blocks.size())
          .toArray();
    }
  }

  private final Contents file;
  private final Head head;
  private final long blocksStart;

  /** Throws if the file is damaged, or of another format. */
  LedgerPiece(Contents file) throws IOException {
    ByteReader prefix = new ByteReader(file.read(0, PREFIX_BYTES));
    boolean known = prefix.readInt() == MAGIC && prefix.readByte() == VERSION;
    int length = prefix.readInt();
    if (!known || length < 0 || length > file.size()) {
      throw new IOException("it does not start as this release's do");
    }
    this.file = file;
    this.head = HEAD.decode(read(file, PREFIX_BYTES, length, prefix.readLong()));
    this.blocksStart = (long) PREFIX_BYTES + length;
  }

  Frontier before() {
    return head.before;
  }

  Frontier after() {
    return head.after;
  }

  /** Gives a transaction once for each of these entities that it changed. They must be sorted. */
  void find(long[] wanted, LongConsumer each) throws IOException {
    int done = -1;
    for (long e : wanted) {
      int place = Arrays.binarySearch(head.firsts, e);
      int block = place >= 0 ? place : -place - 2;
      if (block > done) {
        search(block, wanted, each);
        done = block;
      }
    }
  }

  private void search(int block, long[] wanted, LongConsumer each) throws IOException {
    long start = block == 0 ? 0 : head.ends[block - 1];
    int length = Math.toIntExact(head.ends[block] - start);
    ByteReader in = new ByteReader(read(file, blocksStart + start, length, head.hashes[block]));
    long t = head.before.size();
    for (long e = 0; in.remaining() > 0; ) {
      long step = in.readVarLong();
      e += step;
      t = (step == 0 ? t : head.before.size()) + in.readVarLong();
      if (Arrays.binarySearch(wanted, e) >= 0) {
        each.accept(t);
      }
    }
  }

  private static byte[] read(Contents file, long position, int length, long hash)
      throws IOException {
    byte[] bytes = file.read(position, length);
    if (DatomDigest.hash(bytes, 0, length) != hash) {
      throw new IOException("it is damaged after byte " + position);
    }
    return bytes;
  }
}

package dev.varve.index.run.write;

import dev.varve.index.run.RunConfig;
import dev.varve.index.run.format.BlockDecoder;
import dev.varve.index.run.format.BlockEncoder;
import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Layout;
import dev.varve.index.run.format.Order;
import dev.varve.model.Ids;
import java.util.function.Consumer;

/**
 * Cuts one section's rows into blocks. Each block is decoded again before it is stored, so that the
 * run's digest, bitmap, filters and statistics come from what a reader will see.
 */
public final class SectionWriter {
  /** What a row weighs besides its value, when blocks are filled. */
  private static final int ROW_BYTES = 4;

  /**
   * A read decodes whole blocks, so where it wants only a few rows they are this many times
   * smaller: for transactions, values and refs, and for families that are small in this run.
   */
  private static final int SMALL_BLOCK_DIVISOR = 4;

  /**
   * A list of first members asks the VAET of every run for them, and AEVT for the unique value of
   * each, so those blocks are smaller still.
   */
  private static final int LIST_BLOCK_DIVISOR = 16;

  /** Buffers that have grown to hold a block of this weight are not kept for the next. */
  static final int LARGE_BLOCK_BYTES = 256 << 10;

  private final Order order;
  private final Layout layout;
  private final int section;
  private final RunConfig config;
  private final BlockEncoder encoder;
  private final Consumer<DatomRows> witness;
  private final ExtentWriter extents;
  private DatomRows block = new DatomRows();
  private int weight;
  private long lastE = Ids.NONE;
  private boolean startsFamily;
  private long shard = RunConfig.ANYWHERE;

  public SectionWriter(
      Order order,
      int section,
      Layout layout,
      RunOutput output,
      BlockEncoder encoder,
      Consumer<DatomRows> witness) {
    this.order = order;
    this.layout = layout;
    this.section = section;
    this.config = output.config;
    this.encoder = encoder;
    this.witness = witness;
    this.extents = new ExtentWriter(output);
  }

  public void add(DatomRows rows, int i) {
    int last = block.size - 1;
    boolean repeats = last >= 0 && rows.sameBytes(i, block, last);
    long e = rows.e[i];
    boolean newFamily =
        order == Order.EAVT && lastE != Ids.NONE && Ids.family(e) != Ids.family(lastE);
    int limit =
        config.blockBytes()
            / switch (order) {
              case EAVT -> newFamily || Ids.isTransaction(e) ? SMALL_BLOCK_DIVISOR : 1;
              case AEVT ->
                  Ids.member(e) == 0 && !Ids.isTransaction(e) && layout.unique(rows.a[i])
                      ? LIST_BLOCK_DIVISOR
                      : 1;
              case AVET -> SMALL_BLOCK_DIVISOR;
              case VAET ->
                  Ids.member(lastE) == 0 && Ids.family(rows.body(i).readSigned()) != Ids.family(e)
                      ? LIST_BLOCK_DIVISOR
                      : SMALL_BLOCK_DIVISOR;
            };
    if (order == Order.EAVT) {
      enter(config.shard(e));
    }
    // A retraction stays with its assertion, where its value costs nothing.
    if (weight >= limit && !(repeats && block.added(last) && !rows.added(i))) {
      flush();
    }
    startsFamily = block.size == 0 ? newFamily : startsFamily;
    lastE = e;
    if (repeats && block.size > 0) {
      block.add(rows.e[i], rows.a[i], rows.time[i], block.start[last], block.length[last]);
      weight += ROW_BYTES;
    } else {
      block.add(rows, i);
      weight += ROW_BYTES + rows.length[i];
    }
  }

  private void enter(long nextShard) {
    if (nextShard != shard) {
      if (extents.endsAtShard()) {
        flush();
      }
      extents.enter(nextShard);
      shard = nextShard;
    }
  }

  public void finish() {
    flush();
    extents.finish();
  }

  private void flush() {
    if (block.size > 0) {
      boolean isLarge = weight >= LARGE_BLOCK_BYTES;
      byte[] payload = isLarge ? BlockEncoder.encodeLarge(block) : encoder.encode(block);
      byte[] first =
          Key.stored(section, startsFamily ? Key.beforeFamily(block.e[0]) : order.key(block, 0));
      byte[] last = Key.stored(section, order.key(block, block.size - 1));
      int rows = block.size;
      if (isLarge) {
        block = new DatomRows();
      } else {
        block.clear();
      }
      weight = 0;
      witness.accept(BlockDecoder.decode(payload));
      extents.add(first, last, payload, rows);
    }
  }
}

package dev.varve.query;

import dev.varve.model.Keyword;
import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.ByteWriter;
import dev.varve.model.codec.ValueCodec;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Tuples as bytes, which take about a tenth of the heap. Best read in order. For one thread. */
final class Packed extends AbstractList<@Nullable Object[]> {
  private static final int BLOCK_TUPLES = 128;

  /** A null in the bytes stands for the next of the others, which have no exact encoding. */
  private record Block(byte[] bytes, List<@Nullable Object> others) {}

  private final int width;
  private final List<@Nullable Block> blocks = new ArrayList<>();
  private int size;
  private long bytes;
  private List<@Nullable Object[]> open = List.of();
  private int openBlock = -1;

  /** Takes tuples until they run out, there are so many, or they fill so many bytes. */
  Packed(int width, Iterator<@Nullable Object[]> tuples, long maxTuples, long maxBytes) {
    this.width = width;
    ByteWriter out = new ByteWriter();
    List<@Nullable Object> others = new ArrayList<>();
    for (boolean more = tuples.hasNext(); more; ) {
      int start = out.size();
      for (Object value : tuples.next()) {
        boolean exact = isExact(value);
        ValueCodec.write(out, exact ? value : null);
        if (!exact) {
          others.add(value);
          bytes += Rows.bytes(value);
        }
      }
      size++;
      bytes += out.size() - start;
      more = size < maxTuples && bytes < maxBytes && tuples.hasNext();
      if (!more || size % BLOCK_TUPLES == 0) {
        blocks.add(new Block(out.toArray(), new ArrayList<>(others)));
        out.truncate(0);
        others.clear();
      }
    }
  }

  long bytes() {
    return bytes;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public @Nullable Object[] get(int index) {
    if (Objects.checkIndex(index, size) / BLOCK_TUPLES != openBlock) {
      openBlock = index / BLOCK_TUPLES;
      open = decode(Objects.requireNonNull(blocks.get(openBlock)));
    }
    return open.get(index % BLOCK_TUPLES);
  }

  /** As {@link #get}, for a reader that will never ask for an earlier tuple, whose bytes go. */
  @Nullable Object[] take(int index) {
    @Nullable Object[] tuple = get(index);
    blocks.set(openBlock, null);
    return tuple;
  }

  private List<@Nullable Object[]> decode(Block block) {
    List<@Nullable Object[]> tuples = new ArrayList<>(BLOCK_TUPLES);
    Iterator<@Nullable Object> others = block.others().iterator();
    for (ByteReader in = new ByteReader(block.bytes()); in.remaining() > 0; ) {
      @Nullable Object[] tuple = new Object[width];
      for (int i = 0; i < width; i++) {
        Object value = ValueCodec.readNullable(in);
        tuple[i] = value == null ? others.next() : value;
      }
      tuples.add(tuple);
    }
    return tuples;
  }

  /** A function can make half a surrogate pair, and an argument can be finer than a microsecond. */
  private static boolean isExact(@Nullable Object value) {
    return switch (value) {
      case Long _, Keyword _, UUID _, BigDecimal _, Boolean _, Double _ -> true;
      case String text -> text.chars().noneMatch(c -> Character.isSurrogate((char) c));
      case Instant instant ->
          instant.getNano() % 1000 == 0 && Math.abs(instant.getEpochSecond()) < 1L << 35;
      case null, default -> false;
    };
  }
}

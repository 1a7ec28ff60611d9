package dev.varve.index.run.format;

import dev.varve.index.run.Holding;
import dev.varve.index.run.Runs;
import dev.varve.model.ByteWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.storage.Block;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A value so common in a run that its {@link Holding} is stored, which spares readers a scan. If
 * many more held it in the run than at either end, the holdings of shorter eras are stored too.
 *
 * <pre>
 * holdings = (lastT:i64 asserted held released parts)*       (in Roaring's portable form)
 * </pre>
 *
 * <p>They are cut into pages, which share the section of the filters under the attribute 0. That
 * attribute does not exist.
 *
 * @param number tells the pages of a run's common values apart
 * @param eraBytes 0 if the run is one era
 */
public record CommonValue(int a, Object value, int number, int wholeBytes, int eraBytes) {
  private static final int PAGE_BYTES = 64 << 10;

  public static CommonValue write(
      int a, Object value, int number, List<Holding> eras, PageSink extents) {
    byte[] whole = encode(List.of(Holding.joined(eras)));
    byte[] byEra = eras.size() > 1 ? encode(eras) : new byte[0];
    CommonValue common = new CommonValue(a, value, number, whole.length, byEra.length);
    common.writePages(false, whole, extents);
    common.writePages(true, byEra, extents);
    extents.finish();
    return common;
  }

  /** Starts to fetch the holdings. The supplier blocks. */
  public Supplier<List<Holding>> read(PageSource run, boolean wantEras) {
    boolean byEra = wantEras && eraBytes > 0;
    Supplier<@Nullable Block> pages = run.pages(prefix(byEra));
    return () -> {
      ByteBuffer in = ByteBuffer.allocate(byEra ? eraBytes : wholeBytes);
      while (in.hasRemaining()) {
        Block page = pages.get();
        if (page != null && Key.compare(page.firstKey(), pageKey(byEra, 0)) < 0) {
          // A page's last key is the next one's first, so the one before these reaches them.
          continue;
        }
        if (page == null
            || !Arrays.equals(page.firstKey(), pageKey(byEra, in.position()))
            || page.payload().length != Math.min(PAGE_BYTES, in.remaining())) {
          throw VarveException.corrupt(run + " lacks a page of a common value of attribute " + a);
        }
        in.put(page.payload());
      }
      return decode(in.flip(), run);
    };
  }

  /** Returns the read of a value's whole history, in the order that has it. */
  public static Runs.Read history(int a, Object value, boolean ref) {
    Scan scan = ref ? Scan.refsTo((Long) value, a) : Scan.value(a, value);
    return new Runs.Read(scan, 0, Long.MAX_VALUE, false);
  }

  private static byte[] encode(List<Holding> holdings) {
    ByteWriter out = new ByteWriter();
    for (Holding holding : holdings) {
      out.writeLong(holding.lastT());
      for (RoaringBitmap bitmap : holding.bitmaps()) {
        bitmap.runOptimize();
        ByteBuffer bytes = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
        bitmap.serialize(bytes);
        out.writeRaw(bytes.array());
      }
    }
    return out.toArray();
  }

  private static List<Holding> decode(ByteBuffer in, PageSource run) {
    List<Holding> holdings = new ArrayList<>();
    try {
      for (long t = run.ref().afterT(); t < run.ref().lastT(); t = holdings.getLast().lastT()) {
        holdings.add(Holding.empty(t, in.getLong()));
        for (RoaringBitmap bitmap : holdings.getLast().bitmaps()) {
          bitmap.deserialize(in);
          in.position(in.position() + bitmap.serializedSizeInBytes());
        }
      }
    } catch (IOException | BufferUnderflowException e) {
      throw new VarveException(ErrorCode.CORRUPT, run + " has a malformed common value", e);
    }
    return holdings;
  }

  private void writePages(boolean byEra, byte[] bytes, PageSink extents) {
    for (int at = 0; at < bytes.length; at += PAGE_BYTES) {
      byte[] key = pageKey(byEra, at);
      extents.add(
          key, key, Arrays.copyOfRange(bytes, at, Math.min(bytes.length, at + PAGE_BYTES)), 0);
    }
  }

  private Key prefix(boolean byEra) {
    return new Key().number(0).number(number).number(byEra ? 1 : 0);
  }

  private byte[] pageKey(boolean byEra, int firstByte) {
    return Key.stored(Key.FILTERS, prefix(byEra).number(firstByte).start());
  }
}

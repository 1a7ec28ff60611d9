package dev.varve.relay.store;

import dev.varve.db.history.Attributes;
import dev.varve.db.history.History;
import dev.varve.db.history.Layer;
import dev.varve.db.history.PackedLayers;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A family's header, and its packed layers one after another.
 *
 * <p>A family is cut into layers by time, so that a reply can leave out those that a peer holds and
 * those after its read. The newest few are merged as they grow. A layer is <em>full</em>, and is
 * never rewritten, once it has 4 KiB and as much as all before it.
 */
public record FamilyRecord(FamilyHeader header, byte[] layers) {
  private static final int LEAST_FULL_BYTES = 4096;

  /** About what a datom takes in a layer, besides its value. */
  private static final int BYTES_PER_DATOM = 8;

  private static final int DATOMS_PER_SAMPLE = 11;

  /** Packs a family's whole history, which must not be empty. */
  public static FamilyRecord of(PackedDatoms datoms, Schema schema) {
    long family = Ids.family(datoms.e(0));
    int size = datoms.size();
    int bytes = datoms.valueBytes(0, size) + BYTES_PER_DATOM * size;
    long[] times = new long[Math.ceilDiv(size, DATOMS_PER_SAMPLE)];
    for (int i = 0; i < times.length; i++) {
      times[i] = datoms.stamp(i * DATOMS_PER_SAMPLE) >>> 1;
    }
    Arrays.sort(times);
    ByteWriter out = new ByteWriter(bytes + 64);
    List<FamilyHeader.Part> parts = new ArrayList<>();
    long afterT = -1;
    for (long done = 0; done < bytes; ) {
      done += fullBytes(done);
      long upToT = done < bytes ? times[(int) (done * times.length / bytes)] : Long.MAX_VALUE;
      Layer layer = upToT > afterT ? Layer.between(datoms, 0, size, afterT, upToT) : null;
      if (layer != null) {
        parts.add(pack(family, layer, out));
      }
      afterT = upToT;
    }
    FamilyHeader empty = FamilyHeader.empty(family);
    return new FamilyRecord(empty.with(parts, datoms, 0, size, schema), out.toArray());
  }

  /** Reads what {@link FamilyStore#write} wrote. */
  public static FamilyRecord read(ByteReader in) {
    FamilyHeader header = FamilyHeader.read(in);
    return new FamilyRecord(header, in.readRaw(header.bytes()));
  }

  /** Returns how many of a family's layers stay as they are when another is added. */
  static int keptBeside(FamilyHeader header, Layer later) {
    int kept = header.parts().size();
    for (long merged = later.heapBytes(); kept > 0; kept--) {
      int older = header.parts().get(kept - 1).unpackedBytes();
      // Compressing is much of a write's cost, so it is done again only for a layer that doubles.
      boolean absorbs =
          older < PackedLayers.LEAST_COMPRESSED_BYTES
              ? Layer.absorbs(merged, older)
              : older <= merged;
      if (!absorbs || older >= fullBytes(header.unpackedBytes(kept - 1))) {
        break;
      }
      merged += older;
    }
    return kept;
  }

  static FamilyHeader.Part pack(long family, Layer layer, ByteWriter out) {
    Attributes first = new Attributes(Long.MAX_VALUE);
    first.open(History.of(List.of(layer)), Ids.of(family, 0));
    long firstHas = 0;
    for (int a; (a = first.next()) != Attributes.END; ) {
      firstHas |= FamilyHeader.Part.bit(a);
    }
    int start = out.size();
    boolean isCompressed = PackedLayers.write(layer, out);
    int packed = out.size() - start;
    if (isCompressed && firstHas != 0) {
      layer.writeFirst(out);
    }
    return new FamilyHeader.Part(
        out.size() - start,
        packed,
        isCompressed ? packed : packed - layer.bodyBytes(),
        first.entityBytes(),
        firstHas,
        layer.heapBytes(),
        layer.firstT(),
        layer.lastT());
  }

  /** Adds later datoms, as a layer of their own. */
  FamilyRecord plus(History history, Schema schema) {
    if (history.datoms() == 0) {
      return this;
    }
    PackedDatoms later = PackedDatoms.of(history.changes(Scan.all(Index.EAVT), -1, Long.MAX_VALUE));
    ByteWriter out = new ByteWriter().writeRaw(layers);
    List<FamilyHeader.Part> parts = new ArrayList<>(header.parts());
    parts.add(pack(header.family(), Layer.of(later, 0, later.size()), out));
    return new FamilyRecord(header.with(parts, later, 0, later.size(), schema), out.toArray());
  }

  private static long fullBytes(long before) {
    return Math.max(LEAST_FULL_BYTES, before);
  }
}

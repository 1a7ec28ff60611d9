package dev.varve.cli.imports;

import dev.varve.db.history.Datoms;
import dev.varve.db.history.HeapSize;
import dev.varve.model.Attribute;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.ValueCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.h2.mvstore.DataUtils;
import org.h2.mvstore.MVMap;
import org.h2.mvstore.WriteBuffer;
import org.h2.mvstore.type.BasicDataType;
import org.h2.mvstore.type.LongDataType;
import org.jspecify.annotations.Nullable;

/** A set of datoms on disk, which can be read in the order of each index. */
final class SortedDatoms {
  /** The maps of datoms are sets, and this is every value. */
  private static final Long PRESENT = 0L;

  private final MVMap<Datom, Long> byEntity;
  private final MVMap<Datom, Long> byValue;

  /** The attributes that have datoms, and those of them that {@link #byValue} holds. */
  private final BitSet used = new BitSet();

  private final BitSet sorted = new BitSet();

  SortedDatoms(ScratchStore store, String name) {
    byEntity = store.map(name + "-aevt", new DatomType(Index.AEVT), LongDataType.INSTANCE);
    byValue = store.map(name + "-avet", new DatomType(Index.AVET), LongDataType.INSTANCE);
  }

  void add(Datom datom) {
    byEntity.put(datom, PRESENT);
    used.set(datom.a());
    if (sorted.get(datom.a())) {
      byValue.put(datom, PRESENT);
    }
  }

  void remove(Datom datom) {
    byEntity.remove(datom);
    if (sorted.get(datom.a())) {
      byValue.remove(datom);
    }
  }

  /** Returns the stretches that make up a scan, up to t. Each is in the scan's history order. */
  List<Iterator<Datom>> read(Scan scan, long afterT, long t, Schema schema) {
    List<Iterator<Datom>> parts = new ArrayList<>(2);
    for (int a : scan.a() == Scan.ANY ? used.stream().toArray() : new int[] {scan.a()}) {
      Attribute attribute = used.get(a) ? schema.attribute(a) : null;
      if (attribute != null && (scan.index() != Index.VAET || attribute.isRef())) {
        Iterator<Datom> all = isByValue(scan) ? ofValues(a, scan) : ofEntities(a, scan);
        parts.add(
            new Datoms.Source() {
              @Override
              public @Nullable Datom advance() {
                while (all.hasNext()) {
                  Datom datom = all.next();
                  if (datom.t() > afterT && datom.t() <= t && scan.contains(datom)) {
                    return datom;
                  }
                }
                return null;
              }
            });
      }
    }
    return parts;
  }

  private static boolean isByValue(Scan scan) {
    return scan.index() == Index.AVET || scan.index() == Index.VAET;
  }

  Iterator<Datom> ofEntities(int a, Scan scan) {
    return byEntity.cursor(bound(scan.firstE(), a, 0L), bound(scan.lastE() + 1, a, 0L), false);
  }

  /** An attribute is sorted by value only once somebody asks, since most never are. */
  private Iterator<Datom> ofValues(int a, Scan scan) {
    if (!sorted.get(a)) {
      ofEntities(a, Scan.attribute(a)).forEachRemaining(datom -> byValue.put(datom, PRESENT));
      sorted.set(a);
    }
    Scan.Bound from = scan.from();
    Scan.Bound to = scan.to();
    return byValue.cursor(
        from == null ? null : bound(0, a, from.value()),
        to == null ? null : bound(Ids.LIMIT, a, to.value()),
        false);
  }

  /** No datom has its t, so it comes before all of its entity's. */
  private static Datom bound(long e, int a, Object v) {
    return new Datom(e, a, v, -1, false);
  }

  private static final class DatomType extends BasicDataType<Datom> {
    private final Index order;

    DatomType(Index order) {
      this.order = order;
    }

    @Override
    public int compare(Datom one, Datom other) {
      return order.historyOrder().compare(one, other);
    }

    @Override
    public int getMemory(Datom datom) {
      return HeapSize.ofDatom(datom);
    }

    @Override
    public void write(WriteBuffer out, Datom datom) {
      ByteWriter bytes = new ByteWriter(48);
      bytes.writeVarLong(datom.e()).writeVarLong(datom.a()).writeVarLong(datom.t());
      ValueCodec.write(bytes.writeByte(datom.added() ? 1 : 0), datom.v());
      out.putVarInt(bytes.size()).put(bytes.buffer(), 0, bytes.size());
    }

    @Override
    public Datom read(ByteBuffer buffer) {
      byte[] bytes = new byte[DataUtils.readVarInt(buffer)];
      buffer.get(bytes);
      ByteReader in = new ByteReader(bytes);
      long e = in.readVarLong();
      int a = in.readVarInt();
      long t = in.readVarLong();
      boolean added = in.readByte() == 1;
      return new Datom(e, a, ValueCodec.read(in), t, added);
    }

    @Override
    public Datom[] createStorage(int size) {
      return new Datom[size];
    }
  }
}

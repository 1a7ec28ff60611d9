import dev.varve.api.*;
import dev.varve.db.*;
import dev.varve.db.history.*;
import dev.varve.model.*;
import dev.varve.peer.*;
import java.nio.file.Path;
import java.util.*;
import java.util.function.IntUnaryOperator;

/**
 * What each end does for a claim's history, if the relay sends rows and if it sends layers. Stamps are
 * the same in both, and left out. Takes the folder of a running cluster of bin/bench.
 */
class HistoryDesigns {
  static Schema schema;
  static long t;
  static List<Long> roots = new ArrayList<>();
  static List<byte[]> layers = new ArrayList<>(), rows = new ArrayList<>();

  public static void main(String[] arguments) {
    try (Connection connection = Varve.connect(Path.of(arguments[0]))) {
      Database value = connection.db();
      Snapshot db = (Snapshot) WholeDb.of((Peer) connection, Basis.NEWEST);
      schema = db.schema();
      t = db.t();
      List<?> open = new ArrayList<>((List<?>) value.query("[:find [?c ...] :where [?c :claim/status :status/open]]"));
      Collections.shuffle(open, new Random(1));
      for (Object e : open.subList(0, 3000)) {
        ByteWriter packed = new ByteWriter();
        db.historyOf((Long) e).layers().forEach(layer -> PackedLayers.write(layer, packed));
        if (packed.size() > 0) {
          roots.add((Long) e);
          layers.add(packed.toArray());
          rows.add(write(timeline(roots.size() - 1, Scan.ANY)).toArray());
        }
      }
    }
    System.out.printf("%d claims; bytes as rows %.0f, as layers %.0f%n", roots.size(), mean(rows), mean(layers));
    for (int turn = 0; turn < 8; turn++) {
      System.out.printf(
          "rows: relay %.1f, peer %.1f us; layers: relay %.1f, peer %.1f us%n",
          time(i -> write(timeline(i, Scan.ANY)).size()),
          time(i -> read(rows.get(i))),
          // It has to walk the layers for the transactions whose stamps it sends.
          time(i -> timeline(i, 0).size()),
          time(i -> build(timeline(i, Scan.ANY))));
    }
  }

  static Timeline timeline(int i, int a) {
    return Timeline.of(History.unpack(layers.get(i)), roots.get(i), a, 0, t, schema);
  }

  static ByteWriter write(Timeline all) {
    ByteWriter out = new ByteWriter(20 * all.size());
    long lastT = -1, lastE = 0;
    for (int i = 0; i < all.size(); i++) {
      out.writeVarLong(all.t(i) - lastT).writeSigned(all.e(i) - lastE).writeVarLong(2L * all.a(i) + (all.added(i) ? 1 : 0));
      all.writeValue(i, out);
      lastT = all.t(i);
      lastE = all.e(i);
    }
    return out;
  }

  static int read(byte[] bytes) {
    List<Change> changes = new ArrayList<>(bytes.length / 12);
    long rowT = -1, e = 0;
    for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
      rowT += in.readVarLong();
      e += in.readSigned();
      int head = in.readVarInt();
      changes.add(new Change(new Fact(e, schema.attributeOf(head >> 1).ident(), ValueCodec.read(in), rowT, (head & 1) != 0), null));
    }
    return changes.size();
  }

  static int build(Timeline all) {
    List<Change> changes = new ArrayList<>(all.size());
    ByteWriter value = new ByteWriter(1024);
    ByteReader in = new ByteReader(value.buffer());
    for (int i = 0; i < all.size(); i++) {
      value.truncate(0);
      all.writeValue(i, value);
      changes.add(new Change(new Fact(all.e(i), schema.attributeOf(all.a(i)).ident(), ValueCodec.read(in.moveTo(0)), all.t(i), all.added(i)), null));
    }
    return changes.size();
  }

  static double time(IntUnaryOperator work) {
    var threads = java.lang.management.ManagementFactory.getThreadMXBean();
    long startNs = threads.getCurrentThreadCpuTime(), sum = 0;
    for (int i = 0; i < roots.size(); i++) sum += work.applyAsInt(i);
    return sum < 0 ? 0 : (threads.getCurrentThreadCpuTime() - startNs) / 1e3 / roots.size();
  }

  static double mean(List<byte[]> all) {
    return all.stream().mapToInt(bytes -> bytes.length).average().orElseThrow();
  }
}

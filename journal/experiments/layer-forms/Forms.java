import com.github.luben.zstd.*;
import dev.varve.db.history.*;
import dev.varve.index.run.format.*;
import dev.varve.model.*;
import java.util.*;
import java.util.function.*;

public class Forms {
  static ZstdCompressCtx ctx(int level) { return new ZstdCompressCtx().setLevel(level).setMagicless(true).setContentSize(false); }
  static ZstdCompressCtx Z1 = ctx(1), Z3 = ctx(3), Z9 = ctx(12);
  static int z(ZstdCompressCtx c, byte[] b) { return b.length == 0 ? 0 : Math.min(b.length, c.compress(b).length); }
  static List<List<Datom>> claims() throws Exception {
    ByteReader in = new ByteReader(java.nio.file.Files.readAllBytes(java.nio.file.Path.of("claims.bin")));
    List<List<Datom>> all = new ArrayList<>();
    while (in.remaining() > 0) {
      long rank = in.readVarLong();
      List<Datom> c = new ArrayList<>();
      for (int n = in.readVarInt(); n > 0; n--) { long e = in.readVarLong(); int a = in.readVarInt(); long s = in.readVarLong(); c.add(new Datom(e, a, ValueCodec.read(in), s >> 1, (s & 1) == 1)); }
      all.add(c);
    }
    return all;
  }
  static Layer layer(List<Datom> d) { return Layer.of(PackedDatoms.byEntity(d), 0, d.size()); }
  static byte[] plain(List<Datom> d) { return History.of(List.of(layer(d))).pack(); }
  /** Cuts as a relay that followed every write would. */
  static List<List<Datom>> cut(List<Datom> c) {
    List<List<Datom>> parts = new ArrayList<>(); List<Integer> sizes = new ArrayList<>();
    for (int i = 0, j; i < c.size(); i = j) {
      for (j = i; j < c.size() && c.get(j).t() == c.get(i).t(); ) j++;
      List<Datom> top = new ArrayList<>(c.subList(i, j));
      long merged = layer(top).heapBytes();
      while (!parts.isEmpty()) {
        int older = sizes.getLast(); int before = sizes.stream().mapToInt(x -> x).sum() - older;
        if (!(older < Integer.getInteger("least", 2560) ? Layer.absorbs(merged, older) : older <= merged) || older >= Math.max(4096, before * Integer.getInteger("pc", 100) / 100)) break;
        merged += older; top.addAll(0, parts.removeLast()); sizes.removeLast();
      }
      parts.add(top); sizes.add(layer(top).heapBytes());
    }
    return parts;
  }
  static ByteWriter[] streams(List<Datom> d0, boolean delta) {
    List<Datom> d = new ArrayList<>(d0); d.sort(Index.EAVT.historyOrder());
    long[] ts = d.stream().mapToLong(Datom::t).distinct().sorted().toArray();
    ByteWriter shape = new ByteWriter(), num = new ByteWriter(), text = new ByteWriter();
    long p = 0; for (long t : ts) { num.writeVarLong(t - p); p = t; }
    long e = 0; int a = 0, idx = 0, eidx = 0; Object prev = null; Map<Integer, Long> last = new HashMap<>();
    for (int i = 0; i < d.size(); i++) {
      Datom x = d.get(i);
      int k = Arrays.binarySearch(ts, x.t());
      if (x.e() != e) { shape.writeByte(0).writeVarLong(x.e() - e).writeSigned(k - eidx); eidx = k; e = x.e(); a = 0; }
      if (x.a() != a) { int n = 1; while (i + n < d.size() && d.get(i + n).e() == e && d.get(i + n).a() == x.a()) n++;
        shape.writeVarLong((x.a() - a) * 2 + (n > 1 ? 1 : 0)); if (n > 1) shape.writeVarLong(n); a = x.a(); idx = eidx; prev = null; }
      boolean same = x.v().equals(prev);
      shape.writeSigned((k - idx) * 4L + (x.added() ? 0 : 1) + (same ? 2 : 0)); idx = k; prev = x.v();
      if (same) continue;
      ByteWriter w = new ByteWriter(); ValueCodec.write(w, x.v()); byte[] b = w.toArray();
      switch (b[0]) {
        case ValueCodec.LONG, ValueCodec.INSTANT -> { shape.writeByte(b[0]); long v = new ByteReader(b, 1, b.length).readSigned();
          int key = b[0] == ValueCodec.INSTANT ? -1 : a; 
          if (delta) { Long l = last.put(key, v); num.writeSigned(v - (l == null ? 0 : l)); } else num.writeSigned(v); }
        case ValueCodec.BIGDEC -> { shape.writeRaw(b, 0, 2); num.writeRaw(b, 2, b.length - 2); }
        case ValueCodec.UUID_TAG -> { shape.writeByte(b[0]); num.writeRaw(b, 1, 16); }
        case ValueCodec.STRING -> { if (b.length > 40) { shape.writeRaw(b, 0, 3); text.writeRaw(b, 3, b.length - 3); } else shape.writeRaw(b); }
        default -> shape.writeRaw(b);
      }
    }
    return new ByteWriter[] {shape, num, text};
  }
  static byte[] cat(ByteWriter... w) { ByteWriter o = new ByteWriter(); for (var x : w) o.writeRaw(x.toArray()); return o.toArray(); }
  static List<Datom> holding(List<Datom> c) {
    Map<List<Object>, Datom> m = new LinkedHashMap<>();
    for (Datom d : c) if (d.added()) m.put(List.of(d.e(), d.a(), d.v()), new Datom(d.e(), d.a(), d.v(), 1, true)); else m.remove(List.of(d.e(), d.a(), d.v()));
    return new ArrayList<>(m.values());
  }
  public static void main(String[] args) throws Exception {
    var claims = claims();
    var cuts = claims.stream().map(Forms::cut).toList();
    System.out.printf("%d claims, %.0f datoms, %.0f holding, %.1f txs, %.1f layers%n", claims.size(), claims.stream().mapToInt(List::size).average().orElse(0), claims.stream().mapToInt(c -> holding(c).size()).average().orElse(0), claims.stream().mapToLong(c -> c.stream().mapToLong(Datom::t).distinct().count()).average().orElse(0), cuts.stream().mapToInt(List::size).average().orElse(0));
    claims.get(3).stream().skip(40).limit(40).forEach(d -> { if (args.length > 0) System.out.println(d); });
    ZstdDictTrainer tr = new ZstdDictTrainer(30 << 20, 32 << 10);
    cuts.stream().limit(200).forEach(c -> c.forEach(l -> tr.addSample(plain(l))));
    ZstdCompressCtx ZD = ctx(3).loadDict(new ZstdDictCompress(tr.trainSamples(), 3));
    Map<String, ToIntFunction<List<Datom>>> forms = new LinkedHashMap<>();
    forms.put("plain", l -> plain(l).length);
    forms.put("today", l -> { ByteWriter o = new ByteWriter(); PackedLayers.write(layer(l), o); return o.size(); });
    forms.put(" first member", l -> History.of(List.of(layer(l))).bytesOf(Ids.of(Ids.family(l.get(0).e()), 0)));
    forms.put("all z1", l -> z(Z1, plain(l)));
    forms.put("all z12", l -> z(Z9, plain(l)));
    forms.put("all dict z3", l -> z(ZD, plain(l)));
    forms.put("streams raw", l -> cat(streams(l, true)).length);
    forms.put(" shape", l -> streams(l, true)[0].size());
    forms.put(" shape z1", l -> z(Z1, streams(l, true)[0].toArray()));
    forms.put(" shape z3", l -> z(Z3, streams(l, true)[0].toArray()));
    forms.put(" num", l -> streams(l, true)[1].size());
    forms.put(" num no delta", l -> streams(l, false)[1].size());
    forms.put(" num z1", l -> z(Z1, streams(l, true)[1].toArray()));
    forms.put(" text", l -> streams(l, true)[2].size());
    forms.put(" text z1", l -> z(Z1, streams(l, true)[2].toArray()));
    forms.put("streams one z1", l -> z(Z1, cat(streams(l, true))));
    forms.put("shape+text z1, num", l -> { var s = streams(l, true); return z(Z1, cat(s[0], s[2])) + s[1].size(); });
    forms.put("shape+num z1, text z1", l -> { var s = streams(l, true); return z(Z1, cat(s[0], s[1])) + z(Z1, s[2].toArray()); });
    forms.forEach((name, f) -> {
      double whole = 0, past = 0, one = 0, moment = 0;
      for (int i = 0; i < cuts.size(); i++) {
        long first = claims.get(i).getFirst().t(), last = claims.get(i).getLast().t() + 1;
        for (var l : cuts.get(i)) { int b = f.applyAsInt(l); whole += b; past += b * (double) (last - l.getFirst().t()) / (last - first); }
        one += f.applyAsInt(claims.get(i)); moment += f.applyAsInt(holding(claims.get(i)));
      }
      int n = cuts.size();
      System.out.printf("%-24s whole %6.0f past %6.0f | as one layer %6.0f | moment %6.0f%n", name, whole / n, past / n, one / n, moment / n);
    });
  }
}

import com.github.luben.zstd.*;
import dev.varve.db.history.*;
import dev.varve.model.*;
import java.util.*;
import java.util.function.*;
/** Sizes and times of zstd over variants of the layer's own bytes. */
public class Short {
  static byte[][] form(List<Datom> d0, boolean idx, boolean noRetract, boolean textApart, boolean pool) {
    List<Datom> d = new ArrayList<>(d0); d.sort(Index.EAVT.historyOrder());
    long[] ts = d.stream().mapToLong(Datom::t).distinct().sorted().toArray();
    ByteWriter head = new ByteWriter(), out = new ByteWriter(), text = new ByteWriter(), pooled = new ByteWriter(); Map<Object, Integer> ids = new HashMap<>();
    long p = 0; if (idx) for (long t : ts) { head.writeVarLong(t - p); p = t; }
    long e = 0; int es = 0;
    for (int i = 0, j; i < d.size(); i = j) {
      Datom x = d.get(i);
      if (x.e() != e) { head.writeVarLong(x.e() - e).writeVarLong(out.size() - es); es = out.size(); e = x.e(); }
      ByteWriter g = new ByteWriter(); int n = 0;
      for (j = i; j < d.size() && d.get(j).e() == e && d.get(j).a() == x.a(); j++) {
        Datom y = d.get(j);
        if (noRetract && j > i && !y.added()) continue;
        if (n > 0 && n % 8 == 0) { if (idx) g.writeInt(Arrays.binarySearch(ts, y.t()) << 16 | g.size()); else g.writeLong(y.t()).writeInt(g.size()); }
        n++;
        g.writeVarLong((idx ? Arrays.binarySearch(ts, y.t()) : y.t()) * 2 + (y.added() ? 1 : 0));
        if (textApart && y.v() instanceof String s && s.length() > 40) { g.writeByte(19); ValueCodec.write(text, s); }
        else if (pool && (y.v() instanceof Keyword || y.v() instanceof Long l && l > 1 << 20 && Ids.member(l) == 0)) { if (!ids.containsKey(y.v())) { ids.put(y.v(), ids.size()); ValueCodec.write(text, y.v()); } g.writeByte(128 + ids.get(y.v())); }
        else if (pool && y.v() instanceof Long l && Ids.family(l) == Ids.family(e)) g.writeByte(20).writeVarLong(Ids.member(l));
        else if (pool && y.v() instanceof java.time.Instant t) g.writeByte(21).writeSigned(t.getEpochSecond());
        else ValueCodec.write(g, y.v());
      }
      out.writeVarLong(x.a()).writeVarLong((g.size() + (n > 1 ? 2 : 0)) * 2 + (n > 1 ? 1 : 0)); if (n > 1) out.writeByte(n).writeByte(7);
      out.writeRaw(g.toArray());
    }
    return new byte[][] {Forms.cat(head, out), text.toArray()};
  }
  static long now() { return java.lang.management.ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(); }
  public static void main(String[] a) throws Exception {
    var claims = Forms.claims(); int n = claims.size();
    var layers = claims.stream().flatMap(c -> Forms.cut(c).stream()).toList();
    byte[] buf = new byte[1 << 20];
    var today = layers.stream().map(l -> { ByteWriter o = new ByteWriter(); PackedLayers.write(Forms.layer(l), o); return o.toArray(); }).toList();
    for (String v : "0000 1000 1100 1110 1101 1111".split(" ")) for (int mode = 0; mode < 3; mode++) {
      var raw = layers.stream().flatMap(l -> { byte[][] f = form(l, v.charAt(0) == '1', v.charAt(1) == '1', v.charAt(2) == '1', v.charAt(3) == '1'); if (v.charAt(2) == '1') return Arrays.stream(f); return java.util.stream.Stream.of(new ByteWriter().writeRaw(f[0]).writeRaw(f[1]).toArray()); }).toList();
      ZstdCompressCtx z = new ZstdCompressCtx().setLevel(mode == 0 ? 1 : 3); ZstdDecompressCtx u = new ZstdDecompressCtx();
      if (mode == 2) { ZstdDictTrainer tr = new ZstdDictTrainer(30 << 20, 16 << 10); raw.stream().limit(600).forEach(tr::addSample); byte[] dict = tr.trainSamples(); z.loadDict(new ZstdDictCompress(dict, 3)); u.loadDict(new ZstdDictDecompress(dict)); }
      long w = now(); var zs = raw.stream().filter(b -> b.length >= 700).map(z::compress).toList(); w = now() - w;
      long best = Long.MAX_VALUE, old = best;
      for (int r = 0; r < 5; r++) { long s = now(); for (byte[] b : zs) u.decompressByteArray(buf, 0, buf.length, b, 0, b.length); best = Math.min(best, now() - s); s = now(); today.forEach(History::unpack); old = Math.min(old, now() - s); }
      System.out.printf("%s %s raw %d packed %d, pack %.0f us, unpack %.1f (today %.1f)%n", v, List.of("z1", "z3", "dict").get(mode), raw.stream().mapToLong(b -> b.length).sum() / n, (zs.stream().mapToLong(b -> b.length).sum() + raw.stream().filter(b -> b.length < 700).mapToLong(b -> b.length).sum()) / n, w / 1e3 / n, best / 1e3 / n, old / 1e3 / n);
    }
  }
}

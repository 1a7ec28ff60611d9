import dev.varve.db.history.*; import dev.varve.model.*; import java.util.*;
public class Real {
  static long now() { return java.lang.management.ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(); }
  public static void main(String[] a) throws Exception {
    for (int most : new int[] {1 << 30, 400}) {
    var c = Forms.claims().stream().filter(x -> x.size() <= most).toList(); int n = c.size();
    var all = c.stream().flatMap(x -> Forms.cut(x).stream()).map(Forms::layer).toList();
    double w = 1e18, r = 1e18; long size = 0;
    for (int i = 0; i < 15; i++) {
      long s = now(); var ps = all.stream().map(l -> { ByteWriter o = new ByteWriter(); PackedLayers.write(l, o); return o.toArray(); }).toList();
      long m = now(); ps.forEach(History::unpack); r = Math.min(r, now() - m); w = Math.min(w, m - s); size = ps.stream().mapToLong(x -> x.length).sum();
    }
    System.out.printf("%d claims: %d bytes, pack %.1f, unpack %.1f;  ", n, size / n, w / n / 1e3, r / n / 1e3);
    }
    System.out.println();
  }
}

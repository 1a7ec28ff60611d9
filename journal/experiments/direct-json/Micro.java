package dev.varve.rivals;
import java.nio.file.*; import java.util.*; import java.io.*;
public class Micro {
  static Object sink;
  public static void main(String[] a) throws Exception {
    Workload w = new Workload(20000); w.grow(120000);
    String[] numbers = w.claims.stream().map(Workload.Claim::number).toArray(String[]::new);
    var c = dev.varve.peer.Varve.connect(Path.of(System.getProperty("dir"))); var mx = java.lang.management.ManagementFactory.getThreadMXBean();
    var rnd = new SplittableRandom(1); var out = new ByteArrayOutputStream(1<<20); var jack = new tools.jackson.databind.json.JsonMapper();
    for (String n : numbers) c.db().pull("[*]", List.of("claim/number", n));
    System.gc();
    Map<String,double[]> best = new LinkedHashMap<>();
    for (int round=0; round<9; round++) for (String size : List.of("small","large", "largeasof")) for (String mode : a) {
      int n = size.equals("small") ? 15000 : 2000; long t0 = mx.getCurrentThreadCpuTime(); long bytes=0; dev.varve.db.Pull.TOUCH=mode.endsWith("T"); dev.varve.server.Format.direct(mode.startsWith("direct"));
      for (int i=0;i<n;i++) { int k = size.equals("small") ? rnd.nextInt(20000) : w.popular(rnd); var ref = List.of("claim/number", numbers[k]);
        var db = size.equals("largeasof") ? c.db().asOf(rnd.nextInt(w.claims.get(k).history().getFirst().index(), 120000)+1) : c.db();
        out.reset();
        Object r = db.pull("[*]", ref); sink=r;
        if (!mode.startsWith("pull") && r!=null) { if (mode.equals("jackwrite")) jack.writeValue(out, r); else dev.varve.server.Format.JSON.write(r, out); bytes+=out.size();
          if (mode.equals("jackson")) sink = jack.readValue(out.toByteArray(), Map.class);
          if (mode.equals("fast")) sink = com.alibaba.fastjson2.JSON.parseObject(out.toByteArray()); } }
      double us=(mx.getCurrentThreadCpuTime()-t0)/1e3/n; double[] b=best.computeIfAbsent(size+" "+mode, _->new double[10]); b[round]=us; b[9]=bytes/n;
    }
    best.forEach((k,b)->{ double[] s=Arrays.copyOfRange(b,4,9); Arrays.sort(s); System.out.printf("%s %.1f [%.1f-%.1f] us %.0f B%n",k,s[2],s[0],s[4],b[9]);}); System.exit(0);
  }
}

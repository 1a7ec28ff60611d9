package dev.varve.sql.engine;
import java.nio.file.*; import java.util.*;
public class Cmp { public static void main(String[] a) throws Exception {
  Path dir = Files.createTempDirectory("db");
  try (var v = dev.varve.node.Embedded.open(dir); var pg = java.sql.DriverManager.getConnection(System.getProperty("postgres")); var st = pg.createStatement()) {
    Books.fill(v); var db = v.db(); LikePostgresTest.load(db, st); st.execute("set statement_timeout=500; set jit=off; analyze claim; analyze payment; analyze claim_payments");
    Map<String,Integer> n = new TreeMap<>(); boolean strict = a.length > 1;
    for (String q : Files.readAllLines(Path.of(a[0]))) { if (q.startsWith(" ")) continue;
      String p = LikePostgresTest.ofPostgres(st, q), m; if (p.equals("57014")) continue; long t0=System.nanoTime();
      try { m = LikePostgresTest.ofVarve(db, q); } catch (RuntimeException e) { Throwable c = e.getCause()==null?e:e.getCause(); m = "BUG " + c + Arrays.asList(c.getStackTrace()).subList(3,11); }
      if (System.nanoTime()-t0>30e9) System.out.println("SLOW "+q);
      String k = p.equals(m) ? (p.length()==5?"same error":"same") : m.startsWith("BUG") ? "BUG" : m.length()==5 ? (p.length()==5?"other error":"refused "+m) : p.length()==5 ? "accepted "+p : "WRONG";
      if (n.merge(k,1,Integer::sum) <= (strict?99:k.equals("WRONG")||k.equals("BUG")?8:1) && !k.startsWith("same")) { int i=0; while(i<Math.min(p.length(),m.length())&&p.charAt(i)==m.charAt(i))i++; i=Math.max(0,i-60);
        System.out.printf("%s: %s%n  pg %.200s%n  me %.700s%n", k, q, p.substring(i), k.equals("BUG")?m:m.substring(i,Math.min(m.length(),i+200))); } }
    System.out.println(n);
  } System.exit(0); } }

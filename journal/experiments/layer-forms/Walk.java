import dev.varve.db.*; import dev.varve.db.history.*; import dev.varve.model.*; import java.util.*;
import dev.varve.oracle.load.*; import dev.varve.runtime.*; import dev.varve.runtime.system.*; import dev.varve.tx.rules.*;
/** Times the unpacking of each sampled claim and a read of all its values, as a peer's pull makes them. */
public class Walk { public static void main(String[] x) throws Exception {
  StandardLoad load = StandardLoad.of(new Scale(77, 500_000, 5_000_000_000L / 22));
  Host host = new LocalNetwork().host("x", Role.PEER, new Address("x", 1), null);
  TieredDb db = TieredDb.empty(host, DbConfig.defaults());
  db.append(new TxRules().speculate(db.latest(), new TxRequest(load.past().transaction(1).data().stream().filter(d -> d instanceof Map).toList(), null, "u", null), "b", host.wallMicros(), false));
  Schema schema = db.schema(); var claims = Forms.claims();
  List<byte[]> packed = claims.stream().map(c -> { ByteWriter o = new ByteWriter(); Forms.cut(c).forEach(l -> PackedLayers.write(Forms.layer(l), o)); return o.toArray(); }).toList();
  long[][] members = claims.stream().map(c -> c.stream().mapToLong(Datom::e).distinct().sorted().toArray()).toArray(long[][]::new);
  var clock = java.lang.management.ManagementFactory.getThreadMXBean(); long[] times = new long[41]; long values = 0;
  for (int round = 0; round < times.length; round++) { long start = clock.getCurrentThreadCpuTime(); values = 0;
    for (int i = 0; i < members.length; i++) { History h = History.unpack(packed.get(i)); Attributes at = new Attributes(1L << 40);
      for (long e : members[i]) { at.open(h, e); for (int a; (a = at.next()) != Attributes.END; ) { Attribute one = schema.attribute(a); values += one.many() ? at.values(one, 0, 1 << 30).size() : at.value(one) == null ? 0 : 1; } } }
    times[round] = clock.getCurrentThreadCpuTime() - start; }
  Arrays.sort(times); System.out.printf("%d values, median %.1f us%n", values / members.length, times[20] / 1e3 / members.length); System.exit(0); } }

import dev.varve.db.*;
import dev.varve.model.*;
import dev.varve.oracle.*;
import dev.varve.oracle.load.*;
import dev.varve.runtime.*;
import dev.varve.runtime.system.*;
import dev.varve.tx.rules.*;
import java.io.*;
import java.util.*;

/** Writes the open claims that reads of the full store would draw, with its ids and times. */
public class Sample {
  public static void main(String[] args) throws Exception {
    StandardLoad load = StandardLoad.of(new Scale(77, 500_000, 5_000_000_000L / 22));
    Host host = new LocalNetwork().host("x", Role.PEER, new Address("x", 1), null);
    TieredDb db = TieredDb.empty(host, new DbConfig(1L << 30, 0, 1 << 18, 1 << 15, 1 << 17, 1 << 26));
    TxRules rules = new TxRules();
    java.util.function.Function<List<Object>, Frame> apply = data -> {
      Frame f = rules.speculate(db.latest(), new TxRequest(data, null, "u", null), "bench", host.wallMicros(), false);
      db.append(f);
      return f;
    };
    apply.apply(load.past().transaction(1).data().stream().filter(d -> d instanceof Map).toList());
    long ticks = load.scale().pastTicks();
    Dice dice = new Dice(5);
    Set<Object> people = new HashSet<>();
    ByteWriter out = new ByteWriter();
    List<Datom> schema = new ArrayList<>();
    for (int n = 0; n < 1500; n++) {
      Claim claim = load.readers().claim(dice, ticks - n * 5000L);
      if (!people.add(claim)) continue;
      int version = load.schedule().version(claim, ticks - n * 5000L);
      List<Datom> all = new ArrayList<>();
      for (int v = 1; v <= version; v++) {
        Tx tx = load.stories().transaction(new Write(claim, v));
        ensure(tx.data(), people, apply);
        long t = load.past().tOf(load.schedule().tickOf(new Write(claim, v)));
        for (Datom d : apply.apply(tx.data()).datoms()) {
          if (!Ids.isOrdinary(d.e())) continue;
          Object value = d.v();
          if (db.schema().attribute(d.a()).isRef() && Ids.isOrdinary((Long) value)) {
            long e = (Long) value;
            value = Ids.family(e) == Ids.family(d.e()) ? far(e) : Ids.of(1 + Ids.family(e) * 7919 % 2_000_000, 0);
          }
          all.add(new Datom(far(d.e()), d.a(), value, t, d.added()));
        }
      }
      out.writeVarLong(claim.rank()).writeVarLong(all.size());
      for (Datom d : all) ValueCodec.write(out.writeVarLong(d.e()).writeVarLong(d.a()).writeVarLong(d.t() * 2 + (d.added() ? 1 : 0)), d.v());
    }
    java.nio.file.Files.write(java.nio.file.Path.of("claims.bin"), out.toArray());
    System.exit(0);
  }

  static long far(long e) { return Ids.of(Ids.family(e) + 11_000_000, Ids.member(e)); }

  static void ensure(Object data, Set<Object> seen, java.util.function.Function<List<Object>, Frame> apply) {
    if (data instanceof Map<?, ?> map) map.values().forEach(v -> ensure(v, seen, apply));
    if (data instanceof List<?> list) {
      if (list.size() == 2 && ("party/key".equals(list.get(0)) || "adjuster/key".equals(list.get(0)))) {
        if (seen.add(list)) apply.apply(List.of(Map.of(list.get(0), list.get(1))));
      } else list.forEach(v -> ensure(v, seen, apply));
    }
  }
}

package dev.varve.transactor.pipeline;
import dev.varve.tx.protocol.EncodedRequest; import java.io.*; import java.util.*; import dev.varve.tx.*; import dev.varve.tx.rules.*; import dev.varve.tx.cache.*; import dev.varve.model.*; import dev.varve.db.*; import dev.varve.runtime.*; import dev.varve.runtime.system.*;
public class Micro { public static void main(String[] a) throws Exception {
  var cpu = (com.sun.management.ThreadMXBean) java.lang.management.ManagementFactory.getThreadMXBean();
  Host host = new SystemHost("m", null, java.time.InstantSource.system(), h -> (dev.varve.runtime.net.Transport) java.lang.reflect.Proxy.newProxyInstance(Micro.class.getClassLoader(), new Class<?>[] {dev.varve.runtime.net.Transport.class}, (o, m, x) -> null));
  TieredDb tiered = TieredDb.empty(host, DbConfig.defaults());
  CurrentValueCache live = new CurrentValueCache(tiered, tiered.runs(), 2L << 30, host);
  TxRules rules = new TxRules(live); RecentChanges recent = new RecentChanges(18); long[] rulesT = {0};
  Preparation p = new Preparation(host, live::latest, rules, new Prefetcher(host, live), () -> rulesT[0], recent);
  var in = new DataInputStream(new BufferedInputStream(new FileInputStream(a[0]), 1<<20));
  Author author = new Author("peer", true); Position at = Position.start(false); AppendBuffer buffer = new AppendBuffer(live);
  long[] ns = new long[4]; int n = 0, from = 500_000, end = Integer.parseInt(a[1]); long hash = 0;
  while (n < end) {
    List<Attempt> slice = new ArrayList<>();
    for (int i = 0; i < (n < 10 ? 1 : 30); i++) { String key = in.readUTF(); byte[] b = new byte[in.readInt()]; in.readFully(b); slice.add(new Attempt(new EncodedRequest(key, b), author, new Origin.Numbered(0))); }
    long m0 = cpu.getCurrentThreadAllocatedBytes(), t0 = cpu.getCurrentThreadCpuTime();
    var cold = p.draft(slice); if (!cold.isEmpty()) p.fetch(cold); p.rehearse(slice);
    long t1 = cpu.getCurrentThreadCpuTime(), m1 = cpu.getCurrentThreadAllocatedBytes();
    List<Frame> frames = new ArrayList<>();
    for (Attempt x : slice) { Stamp stamp = new Stamp(author, at, host.wallMicros()); Draft d = x.lastDraft();
      TxRules.Outcome o = d != null && d.stands(rulesT[0], recent) ? buffer.complete(d, stamp, recent) : rules.apply(buffer.latest(), rules.plan(buffer.latest(), x.request), stamp, recent);
      if (o.changedRules()) rulesT[0] = o.frame().t();
      buffer.add(o); at = new Position(o.frame().t(), o.frame().instantMicros(), false); frames.add(o.frame()); }
    long t2 = cpu.getCurrentThreadCpuTime(); buffer.flush(); long t3 = cpu.getCurrentThreadCpuTime();
    for (Frame f : frames) hash = hash * 31 + f.hashCode();
    n += slice.size(); if (n > from) { ns[0] += t1 - t0; ns[1] += t2 - t1; ns[2] += t3 - t2; ns[3] += m1 - m0; } }
  double k = 1e3 * (n - from);
  System.out.printf("draft %.2f take %.2f append %.2f us; %.1f KB; frames %x%n", ns[0] / k, ns[1] / k, ns[2] / k, ns[3] / k, hash); System.exit(0); } }

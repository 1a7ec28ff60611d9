import com.sun.management.ThreadMXBean;
import dev.varve.db.*;
import dev.varve.db.history.*;
import dev.varve.db.memory.ReadMemory;
import dev.varve.db.pull.*;
import dev.varve.db.rights.PolicyCache;
import dev.varve.model.*;
import dev.varve.model.text.Edn;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.*;
import dev.varve.runtime.*;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.tx.rules.TxRules;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.*;

/**
 * Times the pull of the standard load's claims, with every history in memory.
 *
 * <p>make DIR writes the data. turns DIR POLICY CLASSPATH... gives builds rounds in turn, in one
 * JVM. fresh DIR SECONDS makes 160 reads a second in this JVM, which has run no other code.
 */
public final class WalkCost implements Function<Boolean, double[]> {
  static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final StandardLoad LOAD = StandardLoad.of(new Scale(1, 4000, 3_000_000 / 22));
  static final int READS = 4000;
  static final long[] JUNK = new long[32 << 17];
  static volatile Object sink;

  final PullPattern pattern = PullPattern.parse(ClaimsSchema.WHOLE_CLAIM);
  final Host host = new LocalNetwork().host("peer", Role.PEER, new Address("peer", 1), null);
  final long[] entities = new long[READS];
  final long[] ts = new long[READS];
  final PolicyCache policies = new PolicyCache();
  int at0; Source source; ReadMemory memory;
  static final String MODE = System.getProperty("chill", "both");
  static void chill() {
    if (!MODE.equals("park")) for (int at = 0; at < JUNK.length; at += 8) JUNK[at]++;
    if (!MODE.equals("junk")) LockSupport.parkNanos(2_000_000);
  }
  Viewer viewer;
  Db db;

  public WalkCost(String dir, String group) throws IOException {
    ByteReader in = new ByteReader(Files.readAllBytes(Path.of(dir, "layers")));
    for (int i = 0; i < READS; i++) {
      entities[i] = in.readVarLong();
      ts[i] = in.readVarLong();
    }
    if (group.equals("layers")) {
      Schema schema = Schema.BUILT_IN.with(new Frame(in.readBytes()).datoms());
      Map<Key, History> held = new HashMap<>();
      while (in.remaining() > 0) held.put(Key.family(in.readVarLong()), History.unpack(in.readBytes()));
      memory = new ReadMemory(80 << 20, host);
      History[] all = new History[held.size() + 2];
      held.forEach((k, v) -> all[(int) k.id()] = v);
      source = new Source() { public History peek(long e) { return all[(int) Ids.family(e)]; } public void fetch(long[] e) { throw new Error(); } public Db db() { return db.asOf(1); } };
      db = new Held(held, schema, memory).value(LOAD.past().lastT(), schema, 1 << 20);
      return;
    }
    TieredDb tiered = TieredDb.empty(host, DbConfig.defaults().withCacheBytes(1L << 30));
    for (in = new ByteReader(Files.readAllBytes(Path.of(dir, "frames"))); in.remaining() > 0; ) {
      tiered.append(new Frame(in.readBytes()));
    }
    db = tiered.latest();
    viewer = group.equals("none") ? null : Viewer.of("ann", group);
    long hash = 0;
    for (int i = 0; i < READS; i++) hash = 31 * hash + Edn.print(read(i)).hashCode();
    System.out.println(group + ": the answers' hash is " + hash);
  }

  /** Each read takes its rights anew, as a request does. */
  Object read(int i) {
    if (source != null) return Pull.pull(source, db.schema(), ts[i], null, memory, pattern, entities[i]);
    Db then = db.asOf(ts[i]);
    return Pull.pull(viewer == null ? then : policies.rights(db, viewer).filter(then), pattern, entities[i]);
  }

  @Override
  public double[] apply(Boolean cold) {
    int reads = cold ? 20 : READS / 4; int from = cold ? (at0 += 20) : 0;
    long bytes = -THREADS.getCurrentThreadAllocatedBytes();
    long ns = cold ? 0 : -THREADS.getCurrentThreadCpuTime();
    for (int i = 0; i < reads; i++) {
      if (cold) chill();
      ns -= cold ? THREADS.getCurrentThreadCpuTime() : 0;
      sink = read((from + i) * 4 % READS);
      ns += cold ? THREADS.getCurrentThreadCpuTime() : 0;
    }
    ns += cold ? 0 : THREADS.getCurrentThreadCpuTime();
    return new double[] {ns / 1e3 / reads, (bytes + THREADS.getCurrentThreadAllocatedBytes()) / (double) reads};
  }

  public static void main(String[] args) throws Exception {
    switch (args[0]) {
      case "make" -> make(args[1]);
      case "fresh" -> new WalkCost(args[1], "layers").fresh(Integer.parseInt(args[2]));
      default -> turns(args[1], args[2].split(","), Arrays.copyOfRange(args, 3, args.length));
    }
    System.exit(0);
  }

  void fresh(int seconds) {
    var process = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    LockSupport.parkNanos(2_000_000_000L);
    long compiling = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
    long all = process.getProcessCpuTime(), start = System.nanoTime(), inCalls = 0, late = 0, bytes = 0;
    int reads = 160 * seconds;
    long gapNs = 6_250_000L / Integer.getInteger("haste", 1);
    for (int i = 0; i < reads; i++) {
      LockSupport.parkNanos(start + i * gapNs - System.nanoTime());
      long before = THREADS.getCurrentThreadAllocatedBytes(), ns = THREADS.getCurrentThreadCpuTime();
      sink = read(i % READS);
      ns = THREADS.getCurrentThreadCpuTime() - ns;
      inCalls += ns;
      late += i >= reads - 1600 ? ns : 0;
      bytes += i >= reads - 1600 ? THREADS.getCurrentThreadAllocatedBytes() - before : 0;
    }
    System.out.printf(
        "process %d ms, in calls %d ms, compiling %d ms; in the last 10 s, %.1f us and %d B a read%n",
        (process.getProcessCpuTime() - all) / 1_000_000, inCalls / 1_000_000,
        ManagementFactory.getCompilationMXBean().getTotalCompilationTime() - compiling, late / 1600e3, bytes / 1600);
  }

  @SuppressWarnings("unchecked")
  static void turns(String dir, String[] groups, String[] classPaths) throws Exception {
    List<Function<Boolean, double[]>> builds = new ArrayList<>();
    for (String group : groups) {
      for (String classPath : classPaths) {
        List<java.net.URL> urls = new ArrayList<>();
        for (String part : classPath.split(":")) urls.add(Path.of(part).toUri().toURL());
        ClassLoader loader = new java.net.URLClassLoader(urls.toArray(new java.net.URL[0]), ClassLoader.getPlatformClassLoader());
        Thread.currentThread().setContextClassLoader(loader);
        builds.add((Function<Boolean, double[]>) loader.loadClass("WalkCost").getConstructors()[0].newInstance(dir, group));
      }
    }
    for (boolean cold : new boolean[] {false, true}) {
      int rounds = cold ? Integer.getInteger("cold", 40) : Integer.getInteger("rounds", 60);
      double[][] micros = new double[builds.size()][rounds];
      double[] bytes = new double[builds.size()];
      for (int round = 0; round < rounds; round++) {
        for (int i = 0; i < builds.size(); i++) {
          double[] cost = builds.get(i).apply(cold);
          micros[i][round] = cost[0];
          bytes[i] = cost[1];
        }
      }
      System.out.print(cold ? "cold" : "hot ");
      for (int i = 0; i < builds.size(); i++) {
        Arrays.sort(micros[i]);
        System.out.printf(" | %.1f us, %.0f B", cold ? Arrays.stream(micros[i]).limit(rounds - 3).average().orElse(0) : micros[i][rounds / 4], bytes[i]);
      }
      System.out.println();
    }
  }

  /** Keeps each family in layers as a cache does that has followed it. */
  static void make(String dir) throws IOException {
    Host host = new LocalNetwork().host("peer", Role.PEER, new Address("peer", 1), null);
    TieredDb tiered = TieredDb.empty(host, DbConfig.defaults().withCacheBytes(1L << 30));
    TxRules rules = new TxRules();
    ByteWriter frames = new ByteWriter(1 << 26), layers = new ByteWriter(1 << 26);
    List<Frame> all = new ArrayList<>();
    Consumer<List<?>> write = data -> {
      all.add(rules.speculate(tiered.latest(), TxRequest.of(data), "a", 1_800_000_000_000_000L, tiered.latest().t() >= LOAD.past().lastT()));
      tiered.append(all.getLast());
      frames.writeBytes(all.getLast().bytes());
    };
    for (long t = 1; t <= LOAD.past().lastT(); t++) write.accept(LOAD.past().transaction(t).data());
    Snapshot db = (Snapshot) tiered.latest();
    long ticks = LOAD.past().ticksAt(db.t());
    for (int i = 0; i < READS; i++) {
      Dice dice = new Dice(7, i);
      Claim claim = LOAD.readers().claim(dice, ticks);
      layers.writeVarLong(db.resolve(claim.lookupRef()));
      layers.writeVarLong(dice.percent(44) ? LOAD.past().tOf(LOAD.readers().tickInLife(dice, claim, ticks)) : db.t());
    }
    layers.writeBytes(all.getFirst().bytes());
    for (long family = 1; family < db.nextFamily(); family++) {
      layers.writeVarLong(family).writeBytes(db.historyOf(Ids.of(family, 0)).pack());
    }
    // Every claim is in the north, so that all viewers get the same answers.
    write.accept((List<?>) Edn.parse("[{:db/ident :claim/region :db/valueType :string :db/cardinality :one}]"));
    List<Object> regions = new ArrayList<>();
    db.scan(Scan.attribute(db.attribute("claim/number").id())).forEachRemaining(fact -> regions.add(List.of("db/add", fact.e(), "claim/region", "north")));
    write.accept(regions);
    write.accept((List<?>) Edn.parse("[{:db/ident :claim/medical :db/valueType :ref :db/cardinality :many :db/isComponent true}]"));
    write.accept(List.of(List.of("db/enableRights")));
    write.accept((List<?>) Edn.parse("""
        [[:db/setPolicy [{:group "auditors" :read ["*"] :except ["claim/region"]}
          {:group "regional" :read ["*"] :except ["claim/medical"] :where ["claim/region" "north"]}
          {:group "regional" :read ["party/*" "adjuster/*"]}
          {:group "excepting" :read ["*"] :except ["claim/medical"]}]]]"""));
    Files.write(Path.of(dir, "frames"), frames.toArray());
    Files.write(Path.of(dir, "layers"), layers.toArray());
  }

  record Held(Map<Key, History> held, Schema schema, ReadMemory readMemory) implements Backend {
    public History peek(Key key, long t) { return held.get(key); }
    public boolean hasValueKeys(int a) { throw new UnsupportedOperationException(); }
    public java.util.concurrent.CompletableFuture<Unit> load(Collection<Key> keys, long t, BiPredicate<Key, History> taker) { throw new UnsupportedOperationException(); }
    public java.util.concurrent.CompletableFuture<Long> tAt(long micros, long t, Collection<Key> keys) { throw new UnsupportedOperationException(); }
    public boolean prefersWhole(long family) { throw new UnsupportedOperationException(); }
    public java.util.concurrent.CompletableFuture<Map<Field, List<Datom>>> values(List<Field> fields, long t) { throw new UnsupportedOperationException(); }
    public Sieve sieve(Key value, long t, int candidates) { throw new UnsupportedOperationException(); }
    public long estimate(Scan scan, Key key, long t) { throw new UnsupportedOperationException(); }
    public TieredDb tiered(long t) { throw new UnsupportedOperationException(); }
    public <T> T await(java.util.concurrent.CompletableFuture<T> future) { return future.join(); }
  }
}

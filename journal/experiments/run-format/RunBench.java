import module java.base;
import dev.varve.db.DbConfig;
import dev.varve.db.LiveDb;
import dev.varve.db.TieredDb;
import dev.varve.index.run.*;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.*;
import dev.varve.oracle.load.*;
import dev.varve.runtime.*;
import dev.varve.storage.*;
import dev.varve.tx.*;

/** Sizes and speeds of runs of the standard load, over storage in memory. See README.md. */
class RunBench {
  static final String[] SECTIONS = {
    "EAVT", "", "AEVT", "AEVT retired", "AVET", "AVET retired", "VAET", "VAET retired", "filters", "manifest"
  };
  final Host host = new LocalNetwork().host("bench", Role.INDEXER, new Address("bench", 1), null);
  final List<Frame> frames = new ArrayList<>();
  final List<Datom> claims = new ArrayList<>();
  final int[] familySizes = new int[1 << 24];
  Schema schema = Schema.BUILT_IN;
  long datoms;
  long jobs;

  void main(String[] args) throws IOException {
    Path file = Path.of(args[0]);
    if (!Files.exists(file)) {
      generate(file, Long.parseLong(args[1]));
    }
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      for (int length = in.readInt(); length > 0; length = in.readInt()) {
        frames.add(new Frame(in.readNBytes(length)));
        datoms += frames.getLast().datomCount();
      }
    }
    schema = schema.with(frames.getFirst().datoms());
    int number = schema.attribute(Keyword.of(ClaimsSchema.NUMBER)).id();
    for (Frame frame : frames) {
      for (Frame.Cursor at = frame.cursor(); at.next() && !Ids.isTransaction(at.e()); ) {
        familySizes[(int) Ids.family(at.e())]++;
        if (at.a() == number) {
          claims.add(at.datom());
        }
      }
    }
    IO.println(datoms + " datoms in " + frames.size() + " transactions");
    for (int i = 2; i < args.length; i++) {
      measure(RunConfig.defaults().withSizes(Integer.parseInt(args[i]), 4 << 20));
    }
    host.close();
  }

  /** Puts the load's past through the transaction rules. Keys are random, as a peer's are. */
  void generate(Path file, long facts) throws IOException {
    Past past = StandardLoad.of(Scale.ofFacts(7, facts)).past();
    LiveDb db = TieredDb.empty(host, DbConfig.defaults());
    TxRules rules = new TxRules();
    Random random = new Random(7);
    long settled = Position.NEVER;
    try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      for (long t = 1; t <= past.lastT(); t++) {
        Tx tx = past.transaction(t);
        String key = new UUID(random.nextLong(), random.nextLong()).toString();
        TxRequest request = TxRequest.of(tx.data()).withKey(key).withUser(tx.user());
        Stamp stamp = new Stamp("peer-" + random.nextInt(500), new Position(t - 1, settled, false), host.wallMicros());
        Frame frame = rules.apply(db.latest(), rules.plan(db.latest(), EncodedRequest.of(request)), stamp, new RecentValues(0)).frame();
        db.append(frame);
        settled = frame.instantMicros();
        out.writeInt(frame.bytes().length);
        out.write(frame.bytes());
      }
      out.writeInt(0);
    }
  }

  void measure(RunConfig config) {
    IO.println("blockBytes " + config.blockBytes());
    MemorySegments whole = new MemorySegments();
    RunRef run = timed("write", () -> new RunWriter(host, whole, config).write(job(), frames, schema));
    sizes(whole);
    reads(whole, List.of(run), config);
    if (Boolean.getBoolean("merge")) {
      MemorySegments store = new MemorySegments();
      RunWriter writer = new RunWriter(host, store, config);
      List<RunRef> flushed = timed("flush", () -> pieces(writer, (int) (datoms / 200_000)));
      IO.println("  " + flushed.size() + " flushes, " + store.segments().size() + " segments");
      sizes(store);
      List<RunRef> eight = pieces(writer, 8);
      reads(store, eight, config);
      timed("merge", () -> writer.merge(job(), eight, schema, RunWriter.Throttle.NONE));
    }
  }

  List<RunRef> pieces(RunWriter writer, int count) {
    return frames.stream().gather(Gatherers.windowFixed(frames.size() / count + 1))
        .map(piece -> writer.write(job(), piece, schema)).toList();
  }

  void sizes(MemorySegments store) {
    Map<String, long[]> sums = new TreeMap<>();
    long total = 0;
    for (List<Block> segment : store.segments().values()) {
      for (Block block : segment) {
        byte[] key = block.firstKey();
        String name = key[0] == 0 && key[1] == 7 ? "EAVT tx" : SECTIONS[key[0]];
        long bytes = block.payload().length + key.length + block.lastKey().length + 12;
        sums.computeIfAbsent(name, _ -> new long[2])[0] += bytes;
        sums.get(name)[1]++;
        total += bytes;
      }
    }
    StringBuilder line = new StringBuilder("  %.2f B/datom:".formatted(total / (double) datoms));
    sums.forEach((name, sum) -> line.append(" %s %.2f (%d)".formatted(name, sum[0] / (double) datoms, sum[0] / sum[1])));
    IO.println(line);
  }

  /**
   * Looks up claims by number and fetches their families, checking both. Blocks and bytes are
   * counted with no cache. Time is taken with the blocks cached, so it is that of decoding them.
   */
  void reads(MemorySegments store, List<RunRef> refs, RunConfig config) {
    Runs cold = host.await(new RunOpener(host, store, config.withCaches(0, 40 << 20)).open(refs));
    Runs warm = host.await(new RunOpener(host, store, config.withCaches(1 << 30, 40 << 20)).open(refs));
    List<Datom> sample = new Random(1).ints(3000, 0, claims.size()).mapToObj(claims::get).toList();
    StringBuilder line = new StringBuilder("  " + refs.size() + " runs:");
    for (boolean family : new boolean[] {false, true}) {
      sample.stream().limit(200).forEach(claim -> read(cold, claim, family));
      long blocks = store.blocksRead();
      long bytes = store.bytesRead();
      sample.forEach(claim -> read(cold, claim, family));
      blocks = store.blocksRead() - blocks;
      bytes = store.bytesRead() - bytes;
      long bestNs = Long.MAX_VALUE;
      for (int pass = 0; pass < 6; pass++) {
        long startNs = System.nanoTime();
        sample.forEach(claim -> read(warm, claim, family));
        bestNs = Math.min(bestNs, System.nanoTime() - startNs);
      }
      line.append(" %s %.2f blocks, %d B, %d us;".formatted(family ? "family" : "number",
          blocks / (double) sample.size(), bytes / sample.size(), bestNs / sample.size() / 1000));
    }
    IO.println(line);
  }

  void read(Runs runs, Datom claim, boolean family) {
    Scan scan = family
        ? Scan.all(Index.EAVT).entities(claim.e(), claim.e() + Ids.MEMBERS_PER_FAMILY - 1)
        : Scan.value(claim.a(), claim.v());
    Runs.Read read = new Runs.Read(scan, 0, runs.indexedT(), false);
    List<Datom> found = host.await(runs.fetch(List.of(read), 1_000_000)).getFirst().datoms();
    if (found.size() != (family ? familySizes[(int) Ids.family(claim.e())] : 1) || !found.contains(claim)) {
      throw new IllegalStateException("wrong answer for " + claim);
    }
  }

  <T> T timed(String name, Supplier<T> work) {
    System.gc();
    long cpuNs = cpuNs();
    long startNs = System.nanoTime();
    T result = work.get();
    System.out.printf("  %s: %.2f M datoms/s, %.2f us of CPU a datom%n",
        name, datoms * 1e3 / (System.nanoTime() - startNs), (cpuNs() - cpuNs) / 1e3 / datoms);
    return result;
  }

  static long cpuNs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  SegmentId.Job job() {
    return new SegmentId.Job(1, jobs++);
  }
}

import dev.varve.api.*;
import dev.varve.model.*;
import dev.varve.peer.PeerConfig;
import dev.varve.peer.Varve;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * Many threads read the same few claims at all moments, while others write them. Each write gives a
 * claim or a party its next version, which decides all its facts, so checking costs little. Its
 * arguments are those of {@link RandomReads}.
 */
public final class RacingReads {
  private static final int CLAIMS = 24;
  private static final int WRITERS = 4;
  private static final int READERS = 12;
  private static final int KEPT_NOTES = 12;
  private static final String PATTERN = "[* {:claim/party [:party/name]}]";
  private static final String NOTES =
      "[:find [?b ...] :in $ ?n :where [?c :claim/number ?n] [?c :claim/notes ?x] [?x :note/body ?b]]";

  /**
   * The versions of one entity: when each was saved, and the first and last t at which it was read.
   */
  private static final class Versions {
    final Map<Long, TxResult> saved = new ConcurrentHashMap<>();
    final Map<Long, Long> firstRead = new ConcurrentHashMap<>();
    final Map<Long, Long> lastRead = new ConcurrentHashMap<>();
    volatile long sent;

    void read(long version, long t) {
      firstRead.merge(version, t, Math::min);
      lastRead.merge(version, t, Math::max);
    }
  }

  private final List<Connection> peers = new ArrayList<>();
  private final List<Versions> claims =
      LongStream.range(0, CLAIMS).mapToObj(_ -> new Versions()).toList();
  private final Versions party = new Versions();
  private final AtomicLong reads = new AtomicLong();
  private final AtomicLong failed = new AtomicLong();
  private final AtomicLong wrong = new AtomicLong();
  private long firstT;
  private volatile boolean isOver;

  public static void main(String[] args) throws Exception {
    new RacingReads().run(Path.of(args[0]), Long.parseLong(args[1]), Long.parseLong(args[2]));
  }

  private void run(Path folder, long seconds, long seed) throws Exception {
    for (long cache : List.of(96L << 20, 1L << 20)) {
      Path credentials = folder.resolve("credentials/app-" + (peers.size() + 1) + ".pem");
      peers.add(
          Varve.connect(
              folder.resolve("cluster.json"),
              credentials,
              PeerConfig.defaults().withCacheBytes(cache)));
    }
    Connection first = peers.getFirst();
    first.transact(ReadWrites.schema());
    new ProcessBuilder("bin/varve", "rights", "enable", "--dir", folder.toString())
        .inheritIO()
        .start()
        .waitFor();
    Map<String, Object> rule =
        Map.of(
            "group",
            "adjusters",
            "read",
            List.of("claim/*", "note/*"),
            "whereGroup",
            List.of("claim/region"));
    String token = Files.readString(folder.resolve("token")).strip();
    first
        .transactAsAdmin(
            TxRequest.of(List.of(List.of("db/setPolicy", List.of(rule)))),
            null,
            token,
            Duration.ofSeconds(30))
        .join();
    party.saved.put(0L, first.transact(List.of(Map.of("party/code", "P", "party/name", "0"))));
    for (int claim = 0; claim < CLAIMS; claim++) {
      TxResult made =
          first.transact(
              List.of(
                  Map.of(
                      "claim/number",
                      "C-" + claim,
                      "claim/party",
                      List.of("party/code", "P"),
                      "claim/amount",
                      0L,
                      "claim/region",
                      region(0))));
      claims.get(claim).saved.put(0L, made);
      firstT = made.t();
    }
    peers.getLast().db(Basis.NEWEST.atLeast(firstT));
    ExecutorService threads = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    List<Future<?>> work = new ArrayList<>();
    for (int i = 0; i < WRITERS + READERS; i++) {
      int own = i;
      Random random = new Random(100 * seed + i);
      work.add(
          threads.submit(
              own < WRITERS
                  ? () -> keepWriting(own, random)
                  : (Runnable) () -> keepReading(random)));
    }
    Thread.sleep(1000 * seconds);
    isOver = true;
    for (Future<?> one : work) {
      one.get();
    }
    claims.forEach(this::checkMoments);
    checkMoments(party);
    System.out.printf(
        "%d transactions, %d reads, %d failed, %d wrong%n",
        first.db().t(), reads.get(), failed.get(), wrong.get());
    System.exit(wrong.get() > 0 ? 1 : reads.get() > 0 ? 0 : 2);
  }

  private static String region(long version) {
    return version / 7 % 2 == 0 ? "north" : "south";
  }

  private static String body(int claim, long version) {
    return claim
        + "/"
        + version
        + "/"
        + Long.toHexString(new SplittableRandom(version).nextLong()).repeat(claim);
  }

  private static Set<String> bodies(int claim, long version) {
    return Set.copyOf(
        LongStream.rangeClosed(Math.max(1, version - KEPT_NOTES + 1), version)
            .mapToObj(one -> body(claim, one))
            .toList());
  }

  private static int skewed(int count, Random random) {
    return (int) (count * Math.pow(random.nextDouble(), 3));
  }

  private void keepWriting(int own, Random random) {
    while (!isOver) {
      int claim = own + WRITERS * skewed(CLAIMS / WRITERS, random);
      Versions versions = own == 0 && random.nextInt(4) == 0 ? party : claims.get(claim);
      long version = ++versions.sent;
      List<Object> data = new ArrayList<>();
      if (versions == party) {
        data.add(List.of("db/add", List.of("party/code", "P"), "party/name", "" + version));
      } else {
        data.add(
            Map.of(
                "db/id",
                List.of("claim/number", "C-" + claim),
                "claim/amount",
                version,
                "claim/region",
                region(version),
                "claim/notes",
                Map.of("db/id", "n", "note/body", body(claim, version))));
        if (version > KEPT_NOTES) {
          data.add(
              List.of(
                  "db/retractEntity", versions.saved.get(version - KEPT_NOTES).tempids().get("n")));
        }
      }
      TxRequest request = TxRequest.of(data).withKey(UUID.randomUUID().toString());
      while (!versions.saved.containsKey(version)) {
        attempt(() -> versions.saved.put(version, peers.get(own % 2).transact(request)));
      }
    }
  }

  private void attempt(Runnable call) {
    try {
      call.run();
    } catch (VarveException e) {
      failed.incrementAndGet();
      expect(RandomReads.PASSING.contains(e.code()), e);
    }
  }

  private void keepReading(Random random) {
    while (!isOver) {
      attempt(() -> read(skewed(CLAIMS, random), random));
    }
  }

  private void read(int claim, Random random) {
    Versions versions = claims.get(claim);
    Connection peer = peers.get(random.nextInt(2));
    List<String> ref = List.of("claim/number", "C-" + claim);
    long acknowledged = Math.max(0, versions.sent - 1);
    TxResult known = versions.saved.get(acknowledged);
    int way = random.nextInt(5);
    Database newest = way == 0 ? peer.db(Basis.NEWEST.atLeast(known.t())) : peer.db();
    long t = way < 2 ? newest.t() : newest.t() - skewed((int) (newest.t() - firstT), random);
    Database db = newest.asOf(t);
    TxResult dated = versions.saved.get(random.nextLong(acknowledged + 1));
    if (way == 4) {
      t = Math.max(firstT, dated.t());
      Instant date = t == firstT ? claims.getLast().saved.get(0L).instant() : dated.instant();
      db = peer.db(Basis.NEWEST.asOf(date));
    }
    long version;
    switch (random.nextInt(12)) {
      case 0 -> {
        List<Change> rows =
            db.history(HistoryRequest.of(ref).only("claim/amount").from(Math.max(1, t - 50)))
                .changes();
        if (rows.isEmpty()) {
          return;
        }
        List<Long> added =
            rows.stream()
                .filter(row -> row.fact().added())
                .map(row -> (Long) row.fact().v())
                .toList();
        version = added.getLast();
        expect(
            added.equals(LongStream.rangeClosed(added.getFirst(), version).boxed().toList()),
            added);
      }
      case 1 -> {
        Set<?> found = Set.copyOf((Collection<?>) db.query(NOTES, ref.getLast()));
        version =
            found.stream()
                .mapToLong(body -> Long.parseLong(((String) body).split("/")[1]))
                .max()
                .orElse(0);
        expect(found.equals(bodies(claim, version)), found);
      }
      case 2, 3, 4 -> {
        if (way == 4) {
          return;
        }
        Map<Keyword, Object> seen =
            db.as(Viewer.of("ann", "adjusters", "north")).pull(PATTERN, ref);
        long last = versions.sent;
        long then = (Long) newest.pull("[:claim/amount]", ref).get("claim/amount");
        String needed = seen == null ? "south" : "north";
        expect(
            LongStream.rangeClosed(then, last).anyMatch(one -> region(one).equals(needed)),
            ref
                + " as of "
                + t
                + " of "
                + newest.t()
                + " was never in the "
                + needed
                + " from version "
                + then
                + " to "
                + last);
        if (seen == null) {
          return;
        }
        expect(seen.get("claim/party") == null, "the party shows");
        version = whole(claim, seen);
      }
      default -> {
        Map<Keyword, Object> seen = db.pull(PATTERN, ref);
        version = whole(claim, seen);
        party.read(
            Long.parseLong((String) ((Map<?, ?>) seen.get("claim/party")).get("party/name")), t);
      }
    }
    expect(way != 0 || version >= acknowledged, ref + " lacks an acknowledged write");
    versions.read(version, t);
    reads.incrementAndGet();
  }

  private long whole(int claim, Map<Keyword, Object> seen) {
    long version = (Long) seen.get("claim/amount");
    List<?> notes = Objects.requireNonNullElse((List<?>) seen.get("claim/notes"), List.of());
    List<Object> found =
        notes.stream().<Object>map(note -> ((Map<?, ?>) note).get("note/body")).toList();
    expect(
        region(version).equals(seen.get("claim/region"))
            && found.size() == Math.min(version, KEPT_NOTES)
            && new HashSet<>(found).equals(bodies(claim, version)),
        seen);
    return version;
  }

  private void checkMoments(Versions versions) {
    versions.firstRead.forEach((version, first) -> {
      TxResult next = versions.saved.get(version + 1);
      long last = versions.lastRead.get(version);
      long t = versions.saved.get(version).t();
      expect(
          t <= first && (next == null || last < next.t()),
          "a version from %d until %s was read from %d to %d"
              .formatted(t, next == null ? "now" : next.t(), first, last));
    });
  }

  private void expect(boolean holds, Object what) {
    if (!holds && wrong.incrementAndGet() <= 12) {
      System.out.printf("WRONG: %.400s%n", what);
    }
  }
}

import dev.varve.api.*;
import dev.varve.model.*;
import dev.varve.peer.PeerConfig;
import dev.varve.peer.Varve;
import dev.varve.server.format.Format;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import java.time.Duration;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.*;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads at random through two peers of its own and one over HTTP, while it writes, and holds each
 * answer against a model. Arguments: the cluster's folder, seconds, seed, a peer's URL.
 */
public final class RandomReads {
  static final Set<ErrorCode> PASSING =
      EnumSet.of(
          ErrorCode.TIMEOUT,
          ErrorCode.UNAVAILABLE,
          ErrorCode.NOT_READY,
          ErrorCode.OVERLOADED,
          ErrorCode.UNKNOWN_OUTCOME);

  /** Each has a token of this name. */
  private static final Map<String, List<String>> CALLERS =
      Map.of(
          "ann", List.of("adjusters", "north"),
          "bo", List.of("adjusters", "south", "west"),
          "nia", List.of("nurses"),
          "max", List.of("nurses", "adjusters", "north"),
          "bea", List.of("brokers"),
          "pia", List.of("privacy"));

  private static final List<String> QUERIES =
      List.of(
          "[:find ?n ?v :in $ ?s :where [?c :claim/status ?s] [?c :claim/number ?n] [?c :claim/amount ?v]]",
          "[:find ?x ?v :in $ ?n :where [?c :claim/number ?n] [?c :claim/notes ?x] [?x :note/body ?v]]",
          "[:find ?n ?v :in $ ?k :where [?p :party/code ?k] [?c :claim/party ?p] [?c :claim/number ?n] [?p :party/name ?v]]");

  public record Note(long id, Optional<String> body) {}

  public record Party(long id, Optional<String> name) {}

  public record Claim(long id, Optional<String> number, List<Note> notes, Optional<Party> party) {}

  /** A value, with the t that was the newest when it was taken. */
  private record Taken(Database db, String caller, long t, long newestT, String how) {}

  /** A read's answer, what the model gives for it, and the newest t that its peer must have had. */
  private record Read(
      String what, Object got, Function<ReadAnswers, Object> model, long t, long newestT) {}

  private final ReadFacts facts = new ReadFacts();
  private final ReadWriteLock lock = new ReentrantReadWriteLock(true);
  private final Lock writing = new ReentrantLock(true);
  private final Map<String, Integer> counts = new ConcurrentSkipListMap<>();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<Connection> peers = new ArrayList<>();
  private final Path folder;
  private final String url;
  private final ReadWrites writes;
  private final long endNs;
  private boolean hasRights;

  private RandomReads(Path folder, long seconds, long seed, String url) throws Exception {
    this.folder = folder;
    this.url = url;
    for (long cache : List.of(96L << 20, 1L << 20)) {
      peers.add(
          Varve.connect(
              folder.resolve("cluster.json"),
              folder.resolve("credentials/app-" + (peers.size() + 1) + ".pem"),
              PeerConfig.defaults().withCacheBytes(cache)));
    }
    writes = new ReadWrites(facts, seed, Files.readString(folder.resolve("token")).strip());
    write(peers.getFirst(), ReadWrites.schema());
    while (facts.t() < 150) {
      write(peers.getFirst(), writes.next(false));
    }
    // With an odd seed, rights hold from the first read. Otherwise they come to warm caches.
    hasRights = seed % 2 == 1 && enableRights(peers.getFirst());
    while (facts.t() < 250) {
      write(peers.getFirst(), writes.next(hasRights));
    }
    endNs = System.nanoTime() + seconds * 1_000_000_000;
  }

  public static void main(String[] args) throws Exception {
    long seconds = Long.parseLong(args[1]);
    long seed = Long.parseLong(args[2]);
    RandomReads run = new RandomReads(Path.of(args[0]), seconds, seed, args[3]);
    System.out.println("started");
    ExecutorService threads = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    List<Future<?>> work =
        new ArrayList<>(List.of(threads.submit(() -> run.keepWriting(seconds, new Random(seed)))));
    for (int i = 1; i <= 3; i++) {
      Random random = new Random(31 * seed + i);
      work.add(threads.submit(() -> run.keepReading(random)));
    }
    try {
      for (Future<?> one : work) {
        one.get();
      }
    } catch (ExecutionException e) {
      e.printStackTrace();
      System.exit(2);
    }
    for (Connection peer : run.peers) {
      run.counts.merge(
          "calls to relays",
          peer.metrics().getOrDefault("varve_peer_relay_calls_total", 0.0).intValue(),
          Integer::sum);
    }
    System.out.println(run.facts.t() + " transactions; " + run.counts);
    System.exit(run.counts.containsKey("WRONG") ? 1 : 0);
  }

  private long leftS() {
    return Math.floorDiv(endNs - System.nanoTime(), 1_000_000_000);
  }

  private Void keepWriting(long seconds, Random random) throws Exception {
    while (leftS() >= 0) {
      Connection peer = peers.get(random.nextInt(2));
      if (!hasRights && leftS() < seconds * 3 / 4) {
        hasRights = enableRights(peer);
      } else {
        write(peer, writes.next(hasRights));
      }
      Thread.sleep(random.nextInt(50) == 0 ? 400 : 5);
    }
    return null;
  }

  private void write(Connection peer, List<?> data) {
    writing.lock();
    try {
      long t = writes.send(peer, data);
      if (t == 0) {
        count("refused writes");
        return;
      }
      if (patiently(peer::db).t() < t) {
        wrong("db() lacks its own write " + t);
      }
      learn(peer, t);
    } finally {
      writing.unlock();
    }
  }

  private boolean enableRights(Connection peer) throws Exception {
    writing.lock();
    try {
      int status =
          new ProcessBuilder("bin/varve", "rights", "enable", "--dir", folder.toString())
              .inheritIO()
              .start()
              .waitFor();
      learn(peer, patiently(() -> peer.db(Basis.NEWEST.synced())).t());
      return status == 0;
    } finally {
      writing.unlock();
    }
  }

  private void learn(Connection peer, long t) {
    while (facts.t() < t) {
      Transaction saved = patiently(() -> peer.log(facts.t() + 1, t).iterator().next());
      lock.writeLock().lock();
      facts.add(saved);
      writes.saved();
      lock.writeLock().unlock();
    }
  }

  private <T> T patiently(Supplier<T> call) {
    while (true) {
      try {
        return call.get();
      } catch (VarveException e) {
        if (!PASSING.contains(e.code())) {
          throw e;
        }
      }
    }
  }

  private <T> T locked(Supplier<T> call) {
    lock.readLock().lock();
    try {
      return call.get();
    } finally {
      lock.readLock().unlock();
    }
  }

  private void count(String what) {
    counts.merge(what, 1, Integer::sum);
  }

  private void wrong(String what) {
    if (counts.merge("WRONG", 1, Integer::sum) <= 12) {
      System.out.println("WRONG, " + leftS() + " s before the end: " + what);
    }
  }

  private void keepReading(Random random) {
    List<Taken> kept = new ArrayList<>();
    while (leftS() >= 0) {
      Object entity = locked(() -> entity(random));
      for (int again = random.nextInt(5); again >= 0; again--) {
        String caller =
            random.nextInt(4) == 0
                ? null
                : any(CALLERS.keySet().stream().sorted().toList(), random);
        String asked = entity + " for " + caller;
        try {
          if (random.nextInt(5) == 0) {
            judge(
                overHttp(caller, entity, random),
                caller == null ? List.of("admin") : CALLERS.get(caller),
                asked);
            continue;
          }
          Taken taken =
              kept.isEmpty() || random.nextInt(6) > 0 ? take(caller, random) : any(kept, random);
          if (random.nextInt(10) == 0) {
            kept.addFirst(taken);
            kept.subList(Math.min(kept.size(), 8), kept.size()).clear();
            continue; // So that its first read comes after later writes.
          }
          asked = entity + " for " + taken.caller() + " on " + taken.how();
          judge(
              read(taken, entity, random),
              taken.caller() == null ? null : CALLERS.get(taken.caller()),
              asked);
        } catch (VarveException e) {
          // Rights that have shifted end a cursor or a result.
          boolean isShift =
              e.code() == ErrorCode.INVALID && e.getMessage().matches("(?s).*(rights|policy).*");
          if (PASSING.contains(e.code()) || isShift) {
            count("failed: " + e.code().label());
          } else {
            wrong(asked + ": " + e);
          }
        }
      }
    }
  }

  private static <T> T any(List<T> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }

  private Object entity(Random random) {
    return switch (random.nextInt(8)) {
      case 0 -> ReadWrites.skewed(writes.notes, random);
      case 1 -> List.of("party/code", "P-" + random.nextInt(ReadWrites.PARTIES));
      case 2, 3, 4 -> ReadWrites.skewed(writes.claims, random);
      default -> List.of("claim/number", "C-" + random.nextInt(ReadWrites.NUMBERS));
    };
  }

  private long past(long newest, Random random) {
    return Math.max(1, newest - (long) (newest * Math.pow(random.nextDouble(), 2)));
  }

  /**
   * Returns the first or the last instant that stands for a transaction, if one has followed it.
   */
  private Instant dateOf(long t, Random random) {
    return locked(() ->
        random.nextBoolean()
            ? facts.log.get((int) t - 1).provenance().instant()
            : facts.log.get((int) t).provenance().instant().minusNanos(1000));
  }

  private Taken take(String caller, Random random) {
    int index = random.nextInt(2);
    Connection plain = peers.get(index);
    Connection peer =
        caller == null ? plain : plain.as(new Viewer(caller, CALLERS.get(caller), false));
    long known = locked(facts::t);
    int kind = random.nextInt(9);
    Database db =
        switch (kind) {
          case 0 -> peer.db(Basis.NEWEST.atLeast(known));
          case 1 -> peer.db(Basis.NEWEST.synced());
          default -> peer.db();
        };
    long newest = db.t();
    long t = kind < 5 ? newest : past(Math.min(known, newest) - 1, random);
    db =
        switch (kind) {
          case 5 -> db.asOf(t);
          case 6 -> db.asOf(dateOf(t, random));
          case 7 -> peer.db(Basis.NEWEST.asOf(t));
          case 8 -> peer.db(Basis.NEWEST.asOf(dateOf(t, random)));
          default -> db;
        };
    String how = "peer %d, way %d, as of %d of %d".formatted(index, kind, t, newest);
    // Asking a date's value for its t would settle it before the read does.
    if ((kind < 2 && newest < known) || (random.nextInt(4) == 0 && db.t() != t)) {
      wrong(how + " has t = " + db.t() + ", after " + known + " was saved");
    }
    return new Taken(db, caller, t, newest, how);
  }

  private List<ReadAnswers.Entry> pattern(Random random, String space, int depth) {
    List<ReadAnswers.Entry> pattern = new ArrayList<>();
    if (random.nextInt(3) == 0 && !space.equals("owner")) {
      pattern.add(ReadAnswers.Entry.of("*"));
    }
    String names =
        switch (space) {
          case "claim" ->
              "db/id claim/number claim/status claim/tags claim/notes claim/medical claim/lead claim/extras claim/party";
          case "owner" -> "db/id claim/number claim/status claim/party";
          case "note" ->
              "db/id note/body note/body note/parts note/author claim/_notes claim/_extras";
          default -> "db/id party/name party/region party/parent claim/_party note/_author";
        };
    for (String name :
        random
            .ints(random.nextInt(5) + (pattern.isEmpty() ? 1 : 0))
            .mapToObj(_ -> any(List.of(names.split(" ")), random))
            .distinct()
            .toList()) {
      boolean isRef = ReadFacts.isRef(name.replace("/_", "/"));
      boolean isPaged =
          (ReadFacts.MANY.contains(name) && random.nextInt(3) == 0)
              || name.matches(".*/_(party|author)");
      String target =
          name.matches(".*/_(notes|extras)")
              ? "owner"
              : name.contains("/_")
                  ? name.replaceAll("/.*", "")
                  : name.matches(".*/(party|author|parent)") ? "party" : "note";
      pattern.add(
          new ReadAnswers.Entry(
              name,
              isRef && depth < 2 && random.nextInt(4) > 0
                  ? pattern(random, target, depth + 1)
                  : null,
              isPaged ? random.nextInt(3) : 0,
              isPaged ? 1 + random.nextInt(4) : 0,
              !pattern.isEmpty() && pattern.getFirst().name().equals("*") || random.nextInt(8) > 0
                  ? null
                  : "as/n" + pattern.size(),
              name.matches(".*/(body|name|status)") && random.nextInt(4) == 0 ? "none" : null));
    }
    return pattern;
  }

  private List<ReadAnswers.Entry> patternFor(Object entity, Random random) {
    String space =
        entity instanceof List<?> ref
            ? ((String) ref.getFirst()).replaceAll("/.*", "")
            : locked(() -> writes.claims.contains(entity)) ? "claim" : "note";
    return space.equals("claim") && random.nextBoolean()
        ? List.of(
            ReadAnswers.Entry.of("*"),
            ReadAnswers.Entry.of("claim/party", ReadAnswers.Entry.of("party/name")))
        : pattern(random, space, 0);
  }

  private Read read(Taken taken, Object entity, Random random) {
    Database db = taken.db();
    long t = taken.t();
    int kind = random.nextInt(20);
    if (kind > 15) {
      return ofParts(taken, random);
    }
    if (kind == 12 && entity instanceof Long e) {
      long since = random.nextBoolean() ? 0 : past(t, random);
      List<String> rows = new ArrayList<>();
      (since == 0 ? db : db.since(since))
          .datoms(Index.EAVT, e)
          .forEach(fact -> rows.add(fact.t() + " " + row(fact)));
      return new Read(
          "datoms since " + since,
          sorted(rows.stream()),
          model -> model.datoms(e, since),
          t,
          taken.newestT());
    }
    if (kind == 13) {
      List<ReadAnswers.Entry> pattern = pattern(random, "claim", 0);
      String status = "s" + random.nextInt(6);
      String query =
          "[:find ?c (pull ?c %s) :in $ ?s :where [?c :claim/status ?s]]"
              .formatted(ReadAnswers.Entry.text(pattern));
      return new Read(
          "list " + query + status,
          sorted(((Collection<?>) db.query(query, status)).stream()),
          model ->
              sorted(
                  model.holders("claim/status", status).stream()
                      .map(e -> Arrays.asList(e, model.pull(pattern, e)))),
          t,
          taken.newestT());
    }
    if (kind == 14) {
      List<String> party = List.of("party/code", "P-" + random.nextInt(ReadWrites.PARTIES));
      int depth = 1 + random.nextInt(5);
      List<Object> names = new ArrayList<>();
      for (Map<?, ?> one =
              db.pull(
                  "[[:party/name :default \"none\"] {:party/parent %d}]".formatted(depth), party);
          one != null;
          one = (Map<?, ?>) one.get("party/parent")) {
        names.add(one.get("party/name"));
      }
      return new Read(
          "recursion " + depth + party,
          names,
          model ->
              model.resolve(party) == null ? List.of() : model.lineage(model.resolve(party), depth),
          t,
          taken.newestT());
    }
    if (kind < 5) {
      List<ReadAnswers.Entry> pattern = patternFor(entity, random);
      String text = ReadAnswers.Entry.text(pattern);
      return new Read(
          "pull " + text,
          plain(db.pull(text, entity)),
          model -> model.pull(pattern, entity),
          t,
          taken.newestT());
    }
    if (kind == 5) {
      List<ReadAnswers.Entry> pattern = patternFor(entity, random);
      List<Object> several = locked(() -> List.of(entity, entity(random), entity(random)));
      String text = ReadAnswers.Entry.text(pattern);
      return new Read(
          "pullMany " + text + several,
          plain(db.pullMany(text, several)),
          model -> several.stream().map(one -> model.pull(pattern, one)).toList(),
          t,
          taken.newestT());
    }
    if (kind == 6) {
      return new Read(
          "record",
          db.pull(Claim.class, entity),
          model -> claim(model, entity),
          t,
          taken.newestT());
    }
    if (kind < 9) {
      int which = random.nextInt(3);
      String argument =
          List.of(
                  "s" + random.nextInt(6),
                  "C-" + random.nextInt(ReadWrites.NUMBERS),
                  "P-" + random.nextInt(ReadWrites.PARTIES))
              .get(which);
      return new Read(
          "query " + which + " " + argument,
          sorted(((Collection<?>) db.query(QUERIES.get(which), argument)).stream()),
          model -> query(model, which, argument),
          t,
          taken.newestT());
    }
    if (kind == 9 && entity instanceof Long e) {
      long from = past(t, random);
      return new Read(
          "diff from " + from,
          sorted(db.diff(e, db.asOf(from)).stream().map(change -> row(change.fact()))),
          model -> model.diff(e, from),
          t,
          taken.newestT());
    }
    return history(db, entity, random, t, taken.newestT());
  }

  /** Asks of parts without coming through their claims. A query that is data runs in the peer. */
  private Read ofParts(Taken taken, Random random) {
    List<Long> notes =
        locked(() ->
            random
                .ints(8)
                .mapToObj(_ -> ReadWrites.skewed(writes.notes, random))
                .distinct()
                .toList());
    String text = "[:find ?x ?v :in $ [?x ...] :where [?x :note/body ?v]]";
    Object query =
        random.nextBoolean()
            ? text
            : Format.EDN.read(text.getBytes(StandardCharsets.UTF_8)).getFirst();
    return new Read(
        "parts " + notes,
        sorted(((Collection<?>) taken.db().query(Query.of(query, notes)).value()).stream()),
        model ->
            sorted(
                notes.stream()
                    .flatMap(e -> model.values(e, "note/body").stream().map(v -> List.of(e, v)))),
        taken.t(),
        taken.newestT());
  }

  private Read history(Database db, Object entity, Random random, long t, long newestT) {
    boolean components = random.nextInt(4) > 0;
    String only =
        random.nextInt(5) > 0
            ? null
            : any(List.of("note/body", "claim/amount", "claim/notes"), random);
    long from = random.nextBoolean() ? 0 : past(t, random);
    int limit = any(List.of(7, 40, Integer.MAX_VALUE), random);
    List<String> rows = new ArrayList<>();
    HistoryRequest.Page page = null;
    int pages = 0;
    do {
      page =
          db.history(
              new HistoryRequest(
                  entity,
                  only,
                  components,
                  from,
                  ++pages > 4 ? Integer.MAX_VALUE : limit,
                  page == null ? null : page.next()));
      page.changes()
          .forEach(change ->
              rows.add(
                  "%06d %s %s"
                      .formatted(
                          change.fact().t(), change.provenance().instant(), row(change.fact()))));
    } while (page.next() != null);
    List<String> steps = rows.stream().map(row -> row.substring(0, 6)).toList();
    if (!steps.equals(sorted(steps.stream()))) {
      wrong("a history of " + entity + " is not oldest first");
    }
    return new Read(
        "history of %s from %d, components %s, in %d pages"
            .formatted(only, from, components, pages),
        List.of(page.otherHolders(), sorted(rows.stream())),
        model -> {
          Long e = model.subject(entity);
          return List.of(
              model.otherHolders(entity),
              e == null ? List.of() : model.history(e, components, only, from));
        },
        t,
        newestT);
  }

  private Read overHttp(String caller, Object entity, Random random) {
    List<ReadAnswers.Entry> pattern = patternFor(entity, random);
    long known = locked(facts::t);
    long past = past(known - 1, random);
    int kind = random.nextInt(4);
    Map<String, Object> body =
        new HashMap<>(
            Map.of("entity", entity, "pattern", ReadAnswers.Entry.text(pattern), "minT", known));
    if (kind > 1) {
      body.put("asOf", kind == 2 ? past : dateOf(past, random).toString());
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Format.JSON.write(body, bytes);
    HttpResponse<byte[]> reply;
    try {
      String token =
          Files.readString(folder.resolve(caller == null ? "token" : caller + ".token")).strip();
      reply =
          http.send(
              HttpRequest.newBuilder(URI.create(url + "/v1/pull"))
                  .header("Authorization", "Bearer " + token)
                  .timeout(Duration.ofSeconds(20))
                  .POST(HttpRequest.BodyPublishers.ofByteArray(bytes.toByteArray()))
                  .build(),
              HttpResponse.BodyHandlers.ofByteArray());
    } catch (IOException | InterruptedException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, e.toString());
    }
    Map<?, ?> fields = (Map<?, ?>) Format.JSON.read(reply.body()).getFirst();
    if (reply.statusCode() != 200) {
      throw new VarveException(
          reply.statusCode() > 502 ? ErrorCode.UNAVAILABLE : ErrorCode.INTERNAL,
          body + " gave " + fields);
    }
    long t = (Long) fields.get("t");
    if (kind > 1 ? t != past : t < known) {
      wrong(body + " was answered as of " + t);
    }
    return new Read(
        "http " + body,
        plain(fields.get("result")),
        model -> model.pull(pattern, entity),
        t,
        Math.max(t, known));
  }

  private static Claim claim(ReadAnswers model, Object entity) {
    if (model.pull(List.of(ReadAnswers.Entry.of("db/id")), entity) == null) {
      return null;
    }
    long e = model.resolve(entity);
    return new Claim(
        e,
        text(model, e, "claim/number"),
        model.values(e, "claim/notes").stream()
            .map(note -> new Note((Long) note, text(model, note, "note/body")))
            .toList(),
        model.values(e, "claim/party").stream()
            .map(party -> new Party((Long) party, text(model, party, "party/name")))
            .findAny());
  }

  private static Optional<String> text(ReadAnswers model, Object e, String a) {
    return model.values((Long) e, a).stream().map(String.class::cast).findAny();
  }

  private static List<String> query(ReadAnswers model, int which, String argument) {
    List<Object> rows = new ArrayList<>();
    for (long found :
        model.holders(List.of("claim/status", "claim/number", "party/code").get(which), argument)) {
      if (which == 1) {
        model
            .values(found, "claim/notes")
            .forEach(note ->
                model.values((Long) note, "note/body").forEach(v -> rows.add(List.of(note, v))));
        continue;
      }
      for (long claim : which == 0 ? List.of(found) : model.holders("claim/party", found)) {
        for (Object number : model.values(claim, "claim/number")) {
          model
              .values(found, which == 0 ? "claim/amount" : "party/name")
              .forEach(v -> rows.add(List.of(number, v)));
        }
      }
    }
    return sorted(rows.stream());
  }

  private static List<String> sorted(Stream<?> rows) {
    return rows.map(row -> plain(row).toString()).sorted().toList();
  }

  private static String row(Fact fact) {
    return fact.e()
        + " "
        + ReadFacts.canonical(fact.a().text())
        + " "
        + fact.v()
        + " "
        + fact.added();
  }

  private static Object plain(Object value) {
    if (value instanceof Map<?, ?> map) {
      Map<String, Object> sorted = new TreeMap<>();
      map.forEach((key, one) ->
          sorted.put(key instanceof Keyword word ? word.text() : (String) key, plain(one)));
      return sorted;
    }
    return value instanceof List<?> list ? list.stream().map(RandomReads::plain).toList() : value;
  }

  /** The newest facts decide rights, so the answer must fit those of some moment of the read. */
  private void judge(Read read, List<String> groups, String asked) {
    count(read.what().split(" ")[0]);
    long r = read.newestT();
    Object first = null;
    for (int round = 0; round < 2; round++) {
      if (round == 1 || locked(facts::t) < r) {
        writing.lock(); // The write that was under way is in the model once this is had.
        writing.unlock();
      }
      for (long last = groups == null ? read.newestT() : locked(facts::t); r <= last; r++) {
        ReadAnswers model = model(groups, r, read.t());
        Object expected = locked(() -> read.model().apply(model));
        if (Objects.equals(expected, read.got())) {
          if (groups != null && expected != null && model.sight().restricts()) {
            count("under a policy");
          }
          if (model.sight().metWithheld) {
            count("with a withheld fact");
          }
          return;
        }
        first = r == read.newestT() ? expected : first;
      }
    }
    String got = String.valueOf(read.got()).replaceAll("(x[a-z]{6})[a-z]+", "$1");
    String wanted = String.valueOf(first).replaceAll("(x[a-z]{6})[a-z]+", "$1");
    int start = Math.max(0, Arrays.mismatch(got.toCharArray(), wanted.toCharArray()) - 100);
    wrong(
        "%s: %s, with rights up to %d%n    got    %.350s%n    wanted %.350s"
            .formatted(asked, read.what(), r - 1, got.substring(start), wanted.substring(start)));
  }

  private ReadAnswers model(List<String> groups, long r, long t) {
    return locked(() -> new ReadAnswers(facts, facts.new Sight(groups, r), t));
  }
}

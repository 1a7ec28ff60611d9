import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.model.TxRequest;
import dev.varve.node.Embedded;
import dev.varve.peer.Varve;
import dev.varve.runtime.*;
import dev.varve.server.Server;
import dev.varve.server.auth.*;
import dev.varve.server.http.ServerConfig;
import dev.varve.server.readlog.*;
import dev.varve.storage.access.AccessList;
import java.io.*;
import java.net.Socket;
import java.nio.file.*;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.*;

/**
 * Times a whole claim, as of a past transaction, in a call and over HTTP, and then a write. It
 * compiles against builds with and without rights.
 *
 * <p>java -cp modules/cli/target/varve.jar ClaimCost.java EMPTY_FOLDER none|policy [alone]
 *
 * <p>Given the folder of a new cluster with rights enabled, it times reads through a relay instead.
 */
public class ClaimCost {
  static final int CLAIMS = 4000;
  static final String PATTERN = "[* {:claim/party [:party/name]}]";
  static final Random RANDOM = new Random(1);
  static final int[] NOTES = new int[CLAIMS];

  public static void main(String[] args) throws Exception {
    boolean policy = args[1].equals("policy");
    boolean isCluster = Files.exists(Path.of(args[0], "cluster.json"));
    Connection varve = isCluster ? Varve.connect(Path.of(args[0])) : Embedded.open(Path.of(args[0], "db"));
    long past = load(varve);
    Connection view = varve;
    if (isCluster) {
      firstReads(Path.of(args[0]), past);
    }
    if (policy) {
      varve.transact("[[:db/enableRights]]");
      varve.transact(
          """
          [[:db/setPolicy [{:group "*" :write ["claim/*" "note/*"] :except [:claim/medical] :whereGroup [:claim/region]}
                           {:group "*" :read [:party/name]}]]
           [:db/withhold [:party/name "p0"] :party/bank 2]]""");
      view = forAnn(varve);
    }
    Connection reader = view;
    if (args.length > 2) {
      System.out.printf("%s: call %.2f us%n", args[1], micros(List.of(() -> pull(reader, past)))[0]);
      System.exit(0);
    }
    double[] calls = micros(List.of(() -> pull(varve, past), () -> pull(reader, past)));
    System.out.printf("%s: call %.2f us, against %.2f us unfiltered%n", args[1], calls[1], calls[0]);
    double http = overHttp(varve, Path.of(args[0], "reads"), past);
    write(reader);
    double before = busyNs(varve);
    long start = System.nanoTime();
    write(reader);
    System.out.printf("  http %.1f us, write %.1f us of wall, %.1f us of processor%n",
        http, (System.nanoTime() - start) / 4e7, (busyNs(varve) - before) / 4e7);
    System.exit(0);
  }

  static Connection forAnn(Connection varve) throws Exception {
    Class<?> type = Class.forName("dev.varve.model.Viewer");
    Object ann = type.getConstructors()[0].newInstance("ann", List.of("north"), false);
    return (Connection) Connection.class.getMethod("as", type).invoke(varve, ann);
  }

  /** Reads each claim once on each of many new peers, so that it comes from a relay. */
  static void firstReads(Path dir, long past) throws Exception {
    List<?> rules = List.of(
        Map.of("group", "*", "read", List.of("claim/*", "note/*"), "whereGroup", List.of("claim/region")),
        Map.of("group", "*", "read", List.of("party/name")));
    try (Connection varve = Varve.connect(dir)) {
      varve.transactAsAdmin(TxRequest.of(List.of(List.of("db/setPolicy", rules))), null,
          Files.readString(dir.resolve("token")).strip(), Basis.DEFAULT_TIMEOUT).join();
    }
    for (int round = 0; round < 24; round++) {
      try (Connection varve = Varve.connect(dir)) {
        varve.db(Basis.NEWEST.synced());
        Connection[] readers = {varve, forAnn(varve)};
        long[][] ns = new long[2][CLAIMS / 2];
        for (int n = 0; n < CLAIMS; n++) {
          int who = (n + round) % 2;
          long start = System.nanoTime();
          Objects.requireNonNull(readers[who].db(Basis.NEWEST.asOf(past)).pull(PATTERN, List.of("claim/number", "C-" + n)));
          ns[who][n / 2] = System.nanoTime() - start;
        }
        Arrays.stream(ns).forEach(Arrays::sort);
        System.out.printf("median first read %.1f us, against %.1f us unfiltered%n", ns[1][CLAIMS / 4] / 1e3, ns[0][CLAIMS / 4] / 1e3);
      }
    }
    System.exit(0);
  }

  static double busyNs(Connection varve) {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  static void write(Connection varve) {
    for (int batch = 0; batch < 200; batch++) {
      List<CompletableFuture<?>> writes = new ArrayList<>();
      for (int i = 0; i < 200; i++) {
        writes.add(varve.transactAsync(TxRequest.of(List.of(
            Map.of("claim/number", "C-" + busyClaim(), "claim/reserve", i, "claim/notes", List.of(note(i)))))));
      }
      writes.forEach(CompletableFuture::join);
    }
  }

  static int busyClaim() {
    return (int) (CLAIMS * Math.pow(RANDOM.nextDouble(), 2));
  }

  static boolean pull(Connection varve, long past) {
    int n = busyClaim();
    Map<?, ?> claim = varve.db(Basis.NEWEST.asOf(past)).pull(PATTERN, List.of("claim/number", "C-" + n));
    return ((List<?>) claim.get("claim/notes")).size() == NOTES[n];
  }

  /** Lets some reads take turns, and returns each one's median turn once they are warm. */
  static double[] micros(List<Callable<Boolean>> reads) throws Exception {
    double[][] turns = new double[reads.size()][150];
    for (int turn = 0; turn < 150; turn++) {
      for (int i = 0; i < reads.size(); i++) {
        long start = System.nanoTime();
        int count = 0;
        for (; System.nanoTime() - start < 100_000_000 / reads.size(); count++) {
          if (!reads.get(i).call()) {
            throw new AssertionError("wrong answer");
          }
        }
        turns[i][turn] = (System.nanoTime() - start) / 1e3 / count;
      }
    }
    return Arrays.stream(turns).mapToDouble(all -> Arrays.stream(all, 100, 150).sorted().toArray()[25]).toArray();
  }

  static double overHttp(Connection varve, Path reads, long past) throws Exception {
    String secret = Token.newSecret();
    String line = Token.of("ann", Access.READ, secret, null, List.of("north")).line();
    TokenSource tokens = TokenSource.of(new AccessList(List.of(line), List.of(), List.of()));
    Server server =
        Server.start(
            new Server.Node("peer", Role.PEER, UUID.randomUUID(), new Metrics(), List::of, () -> new byte[0]),
            new Address("127.0.0.1", 0),
            () -> null,
            new Authenticator(tokens, Instant::now),
            new ReadsCall(new ReadLog(reads, "peer", 1 << 26, new Metrics()), (_, _, _) -> Map.of()),
            ServerConfig.defaults());
    server.serve(varve);
    Socket socket = new Socket("127.0.0.1", server.port());
    socket.setTcpNoDelay(true);
    BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream()));
    return micros(List.of(() -> {
      int n = busyClaim();
      String body = "{\"entity\":[\"claim/number\",\"C-" + n + "\"],\"pattern\":\"" + PATTERN + "\",\"asOf\":" + past + "}";
      socket.getOutputStream().write(("POST /v1/pull HTTP/1.1\r\nAuthorization: Bearer " + secret
          + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body).getBytes());
      while (!in.readLine().isEmpty()) {}
      return in.readLine().contains("visit " + (NOTES[n] - 1) + "\"");
    }))[0];
  }

  static Map<String, Object> note(int i) {
    return Map.of("note/body", "Spoke to the insured about the roof, on visit " + i, "note/kind", "call",
        "note/minutes", i, "note/at", Instant.ofEpochSecond(1_700_000_000L + i));
  }

  /** Returns a transaction after which every claim has changed. */
  static long load(Connection varve) {
    StringBuilder schema = new StringBuilder();
    String parts = ":db/cardinality :db.cardinality/many :db/isComponent true";
    String unique = ":db/unique :db.unique/identity";
    for (String each : List.of("claim/number string " + unique, "claim/region string ", "claim/reserve long ",
        "claim/party ref ", "claim/notes ref " + parts, "claim/medical ref " + parts, "note/body string ",
        "note/kind string ", "note/minutes long ", "note/at instant ", "party/name string " + unique, "party/bank string ")) {
      String[] words = each.split(" ", 3);
      schema.append("{:db/ident :%s :db/valueType :db.type/%s %s %s}".formatted(
          words[0], words[1], words[2], each.contains("many") ? "" : ":db/cardinality :db.cardinality/one"));
    }
    varve.transact("[" + schema + "]");
    List<Object> parties = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      parties.add(Map.of("party/name", "p" + i, "party/bank", "b" + i));
    }
    varve.transact(parties);
    long past = 0;
    for (int round = 0; round < 2; round++) {
      past = varve.db().t();
      for (int first = 0; first < CLAIMS; first += 20) {
        List<Object> claims = new ArrayList<>();
        for (int n = first; n < first + 20; n++) {
          NOTES[n] = n % 10 == 7 ? 60 : 3 + n % 9;
          List<Object> notes = new ArrayList<>();
          while (round == 0 && notes.size() < NOTES[n]) {
            notes.add(note(notes.size()));
          }
          claims.add(Map.of("claim/number", "C-" + n, "claim/region", "north", "claim/reserve", round,
              "claim/party", List.of("party/name", "p" + n % 500), "claim/notes", notes));
        }
        varve.transact(claims);
      }
    }
    return past;
  }
}

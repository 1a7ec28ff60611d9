package dev.varve.rivals;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alibaba.fastjson2.JSON;
import com.alibaba.fastjson2.JSONObject;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.peer.Varve;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * A cluster as {@code varve up} starts it, with default settings: every commit is synced on two of
 * three storage nodes. It is read by a peer in this process, and over HTTP from one in its own.
 */
final class VarveStore implements Store {
  private static final String COMMAND = Objects.requireNonNull(System.getProperty("varve.command"));

  private final FactModel<Keyword> model = new FactModel<>(Keyword::new);
  private final long[] ts = new long[MAX_TXS];

  /** The last transaction submitted for each claim, until it is saved. */
  private final Map<Integer, CompletableFuture<?>> inFlight = new ConcurrentHashMap<>();

  private final Path directory;
  private final Connection connection;
  private final ProcessHandle peer;
  private final ProcessHandle relay;
  private final URI peerUrl;
  private final String token;

  VarveStore(Path directory) throws IOException {
    this.directory = directory;
    varve("up", "--port", "0", "--peers", "1");
    JSONObject node = node("peer");
    peer = ProcessHandle.of(node.getLongValue("pid")).orElseThrow();
    relay = ProcessHandle.of(node("relay").getLongValue("pid")).orElseThrow();
    peerUrl = URI.create(node.getString("url"));
    token = Files.readString(directory.resolve("token")).strip();
    connection = Varve.connect(directory);
    connection.transact(model.schema());
    if (Boolean.getBoolean("writing")) {
      keepWriting(Duration.ofMillis(5));
    }
  }

  /** Transactions in flight commit in any order, so each waits for the one before on its claim. */
  @Override
  public CompletableFuture<?> submit(Workload.Tx tx) {
    CompletableFuture<?> earlier = inFlight.get(tx.claim());
    CompletableFuture<?> saved = earlier == null ? send(tx) : earlier.thenCompose(_ -> send(tx));
    inFlight.put(tx.claim(), saved);
    return saved.thenRun(() -> inFlight.remove(tx.claim(), saved));
  }

  private CompletableFuture<Void> send(Workload.Tx tx) {
    TxRequest request = TxRequest.of(model.operations(tx)).withKey("tx-" + tx.index());
    return connection
        .transactAsync(request, null, Duration.ofMinutes(1))
        .thenAccept(saved -> ts[tx.index()] = saved.t());
  }

  @Override
  public long position(int tx) {
    return ts[tx];
  }

  /**
   * Waits for indexing, and counts the runs and the sealed log, without those that were replaced.
   */
  @Override
  public long tidy() throws IOException, InterruptedException {
    long t = connection.db().t();
    while (connection.status().indexedT() < t && t > 1) {
      Thread.sleep(100);
    }
    return StoredBytes.of(directory);
  }

  /** Commits a small transaction through another peer every so often, until the process ends. */
  private void keepWriting(Duration pause) {
    Connection other = Varve.connect(directory);
    Executors.newSingleThreadScheduledExecutor()
        .scheduleAtFixedRate(
            () -> other.transact("[{:db/doc \"beside\"}]"), 0, pause.toMillis(), MILLISECONDS);
  }

  @Override
  public List<String> ways() {
    return List.of(System.getProperty("ways", "java,http").split(",", -1));
  }

  @Override
  public Reader reader(String way) throws IOException {
    if (way.equals("http")) {
      return new HttpReader(peerUrl, token, this);
    }
    return new Reader() {
      @Override
      public Object claim(String number, int basis) {
        return Objects.requireNonNull(
            db(basis).pull("[*]", List.of(model.attributes.getFirst().getFirst(), number)));
      }

      @Override
      public List<List<?>> entities(Object claim) {
        return FactModel.entities(claim);
      }

      @Override
      @SuppressWarnings("unchecked")
      public List<List<?>> worklist(long adjuster, int basis) {
        return (List<List<?>>)
            Objects.requireNonNull(db(basis).query(FactModel.WORKLIST, adjuster));
      }
    };
  }

  /** The relay runs short queries for either peer. */
  @Override
  public List<ProcessHandle> servers(String way) {
    return way.equals("http") ? List.of(peer, relay) : List.of(relay);
  }

  @Override
  public List<ProcessHandle> followers() {
    return List.of(peer);
  }

  @Override
  public void close() throws IOException {
    connection.close();
    varve("down");
  }

  private Database db(int basis) {
    return basis == NOW ? connection.db() : connection.db().asOf(ts[basis]);
  }

  private JSONObject node(String role) throws IOException {
    return JSON.parseObject(varve("status", "--json")).getList("nodes", JSONObject.class).stream()
        .filter(one -> one.getString("role").equals(role))
        .findFirst()
        .orElseThrow();
  }

  private String varve(String verb, String... flags) throws IOException {
    return Commands.run(
        Stream.concat(Stream.of(COMMAND, verb, "--dir", directory.toString()), Stream.of(flags))
            .toList());
  }
}

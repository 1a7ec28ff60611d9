package dev.varve.transactor;

import dev.varve.api.Sender;
import dev.varve.index.root.Catalog;
import dev.varve.index.root.StoredReader;
import dev.varve.index.run.RunConfig;
import dev.varve.indexer.Indexer;
import dev.varve.indexer.IndexerConfig;
import dev.varve.memstore.MemoryLog;
import dev.varve.memstore.MemoryRefs;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.ConflictException;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Datom;
import dev.varve.model.Position;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.peer.write.WriterClient;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.simhost.Parts;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.RevokedTokens;
import dev.varve.transactor.pipeline.TransactorConfig;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Two transactors, a and b, over storage in memory. It starts with a writing and a schema at t = 1.
 */
public final class Rig {
  static final String SCHEMA =
      """
      {:db/ident :claim/number :db/valueType :string :db/cardinality :one :db/unique :identity}
      {:db/ident :claim/count :db/valueType :long :db/cardinality :one}
      {:db/ident :claim/text :db/valueType :string :db/cardinality :one}
      {:db/ident :claim/notes :db/valueType :ref :db/cardinality :many :db/isComponent true}
      """;

  /** The hash of the token that forwarded requests come with. */
  static final String TOKEN = "0a";

  /** The secret of the only admin's token. */
  static final String ADMIN = "admin";

  /** What one transactor knows of those tokens. */
  static final class Tokens implements RevokedTokens {
    boolean revoked;
    boolean recent = true;
    Duration expiredFor = Duration.ZERO;
    CompletableFuture<Unit> refreshed = new CompletableFuture<>();
    Supplier<CompletableFuture<?>> settled = Unit::done;

    @Override
    public boolean isRevoked(String hash) {
      return revoked && hash.equals(TOKEN);
    }

    @Override
    public boolean isAdmin(AccessList list, String secret, Duration age) {
      return secret.equals(ADMIN) && age.compareTo(expiredFor) >= 0;
    }

    @Override
    public boolean isRecent() {
      return recent;
    }

    @Override
    public CompletableFuture<Unit> refresh() {
      return refreshed;
    }

    @Override
    public void confirmAfter(Supplier<CompletableFuture<?>> hasSettled) {
      settled = hasSettled;
    }
  }

  /** One life of one transactor. */
  public final class Node {
    public final SimHost host;
    public final DistantLog link;
    final Transactor transactor;
    final Tokens tokens = new Tokens();
    final Address address;

    Node(String name) {
      this(name, segments, RunConfig.defaults());
    }

    public Node(String name, SegmentReader reader, RunConfig runs) {
      address = cluster.node(name).address();
      host = world.host(cluster.node(name));
      link = new DistantLog(host, peer, log);
      StoredReader stored = new StoredReader(host, log, refs, reader, runs);
      transactor = Transactor.start(host, cluster, link, refs, segments, stored, tokens, config);
    }

    public CompletableFuture<TxResult> send(String key, String operations) {
      return send(peer, key, operations, null);
    }

    CompletableFuture<TxResult> send(Host from, String key, String operations, String onBehalfOf) {
      TxRequest request = TxRequest.of(Edn.parseAll(operations)).withKey(key);
      TxProtocol.Submit submit = new TxProtocol.Submit(request, onBehalfOf);
      return send(from, submit, new TxProtocol.Ticket(link.epoch, 0), attempts++);
    }

    CompletableFuture<TxResult> send(
        Host from, TxProtocol.Submit submit, TxProtocol.Ticket ticket, long attempt) {
      var call = sent(new TxProtocol.Offer(submit, ticket, 0), attempt, null);
      return from.network()
          .call(address, TxProtocol.SEND, call, Duration.ofSeconds(20))
          .thenCompose(answer -> resultOf(answer, next -> send(from, submit, next, attempt)));
    }

    private static CompletableFuture<TxResult> resultOf(
        TxProtocol.Answer answer, Function<TxProtocol.Ticket, CompletableFuture<TxResult>> again) {
      if (answer.refusal() != null) {
        throw answer.refusal().toException("");
      }
      return answer.result() == null
          ? again.apply(answer.ticket())
          : CompletableFuture.completedFuture(answer.result());
    }

    /** Makes a call that began so long ago, and sends it again while it is handed back. */
    CompletableFuture<TxResult> offer(String key, String operations, Duration age) {
      return offer(peer, key, operations, age);
    }

    CompletableFuture<TxResult> offer(Host sender, String key, String operations, Duration age) {
      TxRequest request = TxRequest.of(Edn.parseAll(operations)).withKey(key);
      return offer(
          sender,
          new TxProtocol.Submit(request, null),
          TxProtocol.Ticket.NONE,
          peer.nowNs() - age.toNanos());
    }

    private CompletableFuture<TxResult> offer(
        Host sender, TxProtocol.Submit submit, TxProtocol.Ticket ticket, long startNs) {
      TxProtocol.Offer offer = new TxProtocol.Offer(submit, ticket, peer.nowNs() - startNs);
      return sender
          .network()
          .call(address, TxProtocol.SEND, sent(offer, null, null), Duration.ofSeconds(20))
          .thenCompose(answer -> resultOf(answer, next -> offer(sender, submit, next, startNs)));
    }

    /** Passes on a request that has just come over HTTP, and returns its outcome. */
    public String relay(String key, String operations, long attempt) {
      return outcome(forward(key, operations, attempt));
    }

    CompletableFuture<TxResult> forward(String key, String operations, long attempt) {
      return forward(peer, key, operations, attempt);
    }

    CompletableFuture<TxResult> forward(Host from, String key, String operations, long attempt) {
      TxProtocol.Submit submit =
          new TxProtocol.Submit(TxRequest.of(Edn.parseAll(operations)).withKey(key), null);
      Duration limit = Duration.ofSeconds(20);
      return peer.network()
          .call(address, TxProtocol.TICKET, Unit.UNIT, limit)
          .thenCompose(ticket -> {
            var call = sent(new TxProtocol.Offer(submit, ticket, 0), attempt, TOKEN);
            return from.network().call(address, TxProtocol.SEND, call, limit);
          })
          .thenApply(answer -> {
            if (answer.refusal() != null) {
              throw answer.refusal().toException("");
            }
            return answer.result();
          });
    }

    public TxResult commit(String key, String operations) {
      return world.await(send(key, operations));
    }

    public void commitAsAdmin(String key, String operations) {
      world.await(send(admin, key, operations, null));
    }

    public <R> CompletableFuture<R> ask(Rpc<Unit, R> rpc) {
      return admin.network().call(address, rpc, Unit.UNIT, Duration.ofSeconds(20));
    }

    public long figure(String name) {
      return host.metrics().values().get(name).longValue();
    }

    public void awaitWriting() {
      world.runUntil(transactor::active, Duration.ofSeconds(10));
    }
  }

  public final SimWorld world;
  public final MemoryLog log = new MemoryLog();
  public final SimHost peer;
  public final Node a;
  public final Node b;
  public final MemoryRefs refs = new MemoryRefs();
  public final MemorySegments segments = new MemorySegments();
  private long attempts;
  final Cluster cluster = new Cluster(new UUID(0, 1), List.of(node("a"), node("b")));
  private final TransactorConfig config;
  final SimHost admin;

  public Rig() {
    this(1, false, TransactorConfig.defaults());
  }

  public Rig(long seed, boolean importing, TransactorConfig config) {
    this.config = config;
    world = new SimWorld(seed);
    peer = world.host("peer-1", Role.PEER);
    admin = world.host("admin", Role.ADMIN);
    a = new Node("a");
    run(150);
    world.await(Catalog.create(refs, new DatabaseInfo(cluster.database()), importing));
    a.awaitWriting();
    b = new Node("b");
    a.commit("schema", SCHEMA);
  }

  static TransactorConfig withMemory(long queuedBytes, long noveltyBytes) {
    TransactorConfig config = Parts.with(TransactorConfig.defaults(), "queuedBytes", queuedBytes);
    config = Parts.with(config, "noveltyBytes", noveltyBytes);
    return Parts.with(config, "importNoveltyBytes", noveltyBytes);
  }

  /** One peer's way to the writer. */
  final class Client {
    private final WriterClient writer;

    Client(Host host) {
      writer = new WriterClient(host, cluster);
    }

    CompletableFuture<TxResult> send(String key, String operations) {
      return send(Sender.SELF, key, operations, Duration.ofMinutes(2));
    }

    CompletableFuture<TxResult> send(Sender sender, String key, String operations, Duration limit) {
      return writer.transactFor(sender, TxRequest.of(Edn.parseAll(operations)).withKey(key), limit);
    }
  }

  /** Returns a sender as the HTTP server makes it if it has an attempt, and otherwise Java's. */
  static Sender sender(String adminToken, Long attempt) {
    return new Sender(
        "client", adminToken, null, Duration.ZERO, attempt, attempt == null ? null : TOKEN);
  }

  static TxProtocol.Sent sent(TxProtocol.Offer offer, Long attempt, String tokenHash) {
    return new TxProtocol.Sent(offer, null, attempt, null, tokenHash, TxProtocol.Call.UNKNOWN);
  }

  public Node restart(String name) {
    return new Node(name);
  }

  /** It caches no blocks, so the reader sees every fetch. */
  public Node restart(String name, SegmentReader reader) {
    return new Node(name, reader, RunConfig.defaults().withCaches(0, 0));
  }

  public SimHost startIndexer() {
    SimHost host = world.host("indexer", Role.INDEXER);
    Indexer.start(host, log, refs, segments, IndexerConfig.defaults().withFlushAfterFacts(50));
    return host;
  }

  public void run(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }

  /** Lets b in, as storage does when a has been silent. */
  public void failOver() {
    log.expireLease();
    b.awaitWriting();
  }

  /** Waits, and returns "t=" and the number, a conflict's reason or an error's code. */
  public String outcome(CompletableFuture<?> call) {
    try {
      Object reply = world.await(call);
      return "t=" + (reply instanceof Position position ? position.t() : ((TxResult) reply).t());
    } catch (ConflictException e) {
      return e.detail().reason().label();
    } catch (VarveException e) {
      return e.code().label();
    }
  }

  /** Returns the values that the log asserts of a built-in attribute. */
  List<Object> logged(int a) {
    return log.frames().stream()
        .flatMap(frame -> frame.datoms().stream())
        .filter(datom -> datom.a() == a && datom.added())
        .map(Datom::v)
        .toList();
  }

  public static Cluster.Node node(String name) {
    return new Cluster.Node(
        name, Role.TRANSACTOR, new Address(name, 1), new Address(name, 2), false, false);
  }
}

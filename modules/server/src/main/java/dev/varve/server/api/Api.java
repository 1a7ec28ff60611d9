package dev.varve.server.api;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Diff;
import dev.varve.api.ExportRequest;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Sender;
import dev.varve.api.Transaction;
import dev.varve.db.memory.Allowance;
import dev.varve.db.memory.Hold;
import dev.varve.model.Attribute;
import dev.varve.model.Bytes;
import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.peer.FilteredConnection;
import dev.varve.peer.LoggedFacts;
import dev.varve.peer.Peer;
import dev.varve.peer.Seeking;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.server.auth.Caller;
import dev.varve.server.auth.Person;
import dev.varve.server.format.Longs;
import dev.varve.server.format.Reply;
import dev.varve.server.reply.Lines;
import dev.varve.server.reply.LongReply;
import dev.varve.server.route.Request;
import dev.varve.tx.protocol.TxProtocol;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Spliterators;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Answers one call. It holds only its caller's view of the peer, so it can show nothing else. */
final class Api {
  private static final int LOG_PAGE_TRANSACTIONS = 1000;
  private static final long LOG_PAGE_BYTES = 4 << 20;
  private static final long LOG_PAGE_HEAP_BYTES = 24 << 20;
  private static final long FACT_BYTES = 80;
  private static final long TOKEN_PACE_MS = 100;

  private final FilteredConnection peer;
  private final boolean mayHurry;
  private final ExportReplies exports;

  Api(Connection connection, Caller caller, ExportReplies exports) {
    this.peer = new FilteredConnection(connection, caller.viewer());
    this.mayHurry = connection instanceof Peer;
    this.exports = exports;
  }

  Object transact(Request request) {
    if (Person.isNamed(request.client().name()) && request.text("user") != null) {
      throw VarveException.invalid(
          "leave out user: whoever signs in through a provider writes only as themselves");
    }

    TxRequest transaction =
        TxRequest.of(request.list("data"))
            .withKey(request.text("key"))
            .withUser(request.text("user"))
            .withReason(request.text("reason"));
    // Asked first, since nothing may fail once the transaction is saved.
    boolean hasPolicy = peer.hasPolicy();
    long attempt =
        request.number("attempt", TxProtocol.Relayed.INQUIRY, TxProtocol.Relayed.HIGHEST, 0);
    TxResult saved;
    try {
      saved = commit(peer, transaction, attempt, request);
    } catch (CompletionException e) {
      if (!(VarveException.from(e) instanceof ConflictException conflict)) {
        throw e;
      }
      String key = transaction.key();
      ConflictException told =
          attempt == TxProtocol.Relayed.INQUIRY && key != null
              ? peer.dated(conflict, key, request.elapsedMicros())
              : conflict;
      throw request.flag("longsAsStrings") ? Longs.inConflict(told) : told;
    }
    try {
      return reply(request, saved.t())
          .withOptional("policy", hasPolicy ? true : null)
          .with("instant", saved.instant())
          .with("tempids", saved.tempids())
          .build();
    } catch (VarveException e) {
      throw new VarveException(
          ErrorCode.UNKNOWN_OUTCOME,
          "no reply could be made, so send the transaction again with its key: " + e.getMessage(),
          e);
    }
  }

  private static TxResult commit(
      Connection connection, TxRequest transaction, long attempt, Request request) {
    Caller client = request.client();
    UUID database = request.database();
    // However slowly its body came, the call began before its token expired.
    Instant now = Instant.now();
    Instant expires = client.expires();
    Duration age =
        expires == null || now.isBefore(expires)
            ? Duration.ZERO
            : Duration.between(expires, now).plusSeconds(1);
    Sender sender =
        new Sender(client.name(), client.adminSecret(), database, age, attempt, client.tokenHash());
    return await(connection.transactFor(sender, transaction, request.timeout()), request);
  }

  /** A write that has failed is sent no more, so one whose token is revoked is made to fail. */
  private static TxResult await(CompletableFuture<TxResult> write, Request request) {
    while (!write.isDone()) {
      try {
        return write.get(TOKEN_PACE_MS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException | InterruptedException | ExecutionException _) {
        try {
          request.client().standing().run();
        } catch (VarveException e) {
          write.completeExceptionally(
              new VarveException(
                  ErrorCode.UNKNOWN_OUTCOME,
                  "the transaction is sent no more, and may have been saved: " + e.getMessage()));
        }
      }
    }
    return write.join();
  }

  Object pull(Request request) {
    Object entity = request.required("entity");
    Object pattern = request.required("pattern");
    leaveIfSlow(request);
    Database saved = db(request, request.moment("asOf"));
    Database db = request.speculate(saved);
    Object result = db.pull(pattern, entity);
    request.found().add(result);
    return reply(request, saved.t())
        .with("result", request.flag("longsAsStrings") ? Longs.inTree(db.schema(), result) : result)
        .build();
  }

  Object query(Request request) {
    leaveIfSlow(request);
    return new QueryCall(peer, request).answer(t -> reply(request, t));
  }

  Object datoms(Request request) {
    Database db = new QueryCall(peer, request).view();
    Iterator<Fact> facts = scan(db, request).iterator();
    long limit = request.number("limit", 1, Long.MAX_VALUE, Long.MAX_VALUE);
    Lines lines =
        new Lines(
            reply(request, db.t()),
            StreamSupport.stream(Spliterators.spliteratorUnknownSize(facts, 0), false)
                .limit(limit)
                .map(fact -> row(request, db, fact).build())
                .iterator());
    if (request.takesPulse && limit == Long.MAX_VALUE && facts instanceof Seeking scan) {
      lines.pulse(request.timeout().dividedBy(4), scan::seek);
    }
    return lines;
  }

  private static Iterable<Fact> scan(Database db, Request request) {
    String name = Request.name(request.required("index"));
    Index index =
        Stream.of(Index.values())
            .filter(one -> one.name().equalsIgnoreCase(name))
            .findFirst()
            .orElseThrow(() ->
                VarveException.invalid(
                    "index must be eavt, aevt, avet or vaet, not " + Coercion.describe(name)));
    List<?> components =
        request.optional("components") == null ? List.of() : request.list("components");
    if (components.stream().anyMatch(Objects::isNull)) {
      throw VarveException.invalid("components cannot hold null: end the list earlier");
    }
    Object start = request.optional("start");
    Object end = request.optional("end");
    if (start == null && end == null) {
      return db.datoms(index, components.toArray());
    }
    if (index != Index.AVET || components.size() != 1) {
      throw VarveException.invalid(
          "start and end need the index avet, with an attribute as the only component");
    }
    return db.indexRange(Objects.requireNonNull(components.getFirst()), start, end);
  }

  /** Only a peer is known to wait through its host, and a function in "with" may do anything. */
  private void leaveIfSlow(Request request) {
    if (!mayHurry
        || request.flag("sync")
        || request.flag("stream")
        || request.optional("with") != null) {
      NonBlockingAttempt.beforeSlowWork();
    }
  }

  Object history(Request request) {
    Object entity = request.required("entity");
    Object from = request.start("from");
    boolean components = request.flag("components");
    int limit = (int) request.number("limit", 1, Integer.MAX_VALUE, Integer.MAX_VALUE);
    String cursor = request.text("cursor");
    Moments moments = new Moments(peer, request);
    Database db = moments.at(request.moment("asOf"));
    if (from instanceof Instant) {
      db = db.since(moments.firstT(from) - 1);
    }
    HistoryRequest.Page page =
        db.history(
            new HistoryRequest(
                entity,
                request.optional("attribute"),
                components,
                from instanceof Long t ? t : 0,
                limit,
                cursor));
    return reply(request, page.t())
        .withOptional("otherHolders", otherHolders(request, page.otherHolders()))
        .with("result", changes(request, db, page.changes()))
        .withOptional("next", page.next())
        .build();
  }

  Object diff(Request request) {
    Object entity = request.required("entity");
    request.required("from");
    Object to = request.moment("to");
    Moments moments = new Moments(peer, request);
    Database earlier = moments.at(request.moment("from"));
    // Without an end, the start must have been reached before the newest basis is taken.
    long fromT = earlier.t();
    Database later = moments.at(to);
    if (fromT > later.t()) {
      throw VarveException.invalid(
          "from (t = " + fromT + ") is later than to (t = " + later.t() + ")");
    }
    Diff changes = later.diff(entity, earlier);
    return reply(request, later.t())
        .with("from", fromT)
        .withOptional("otherHolders", otherHolders(request, changes.otherHolders()))
        .with("result", changes(request, later, changes))
        .build();
  }

  private static @Nullable List<Long> otherHolders(Request request, List<Long> ids) {
    request.found().add(ids);
    return ids.isEmpty() ? null : ids;
  }

  Object schema(Request request) {
    Database db = db(request, request.moment("asOf"));
    return reply(request, db.t())
        .with("result", lazily(db.schema().attributes(), Api::describe))
        .build();
  }

  private static Object describe(Attribute attribute) {
    return new Reply()
        .with("id", (long) attribute.id())
        .with("ident", attribute.ident())
        .with("type", attribute.type().label())
        .with("many", attribute.many())
        .with("unique", attribute.isUnique())
        .with("component", attribute.component())
        .withOptional(
            "slots",
            attribute.type() == ValueType.TUPLE
                ? attribute.tupleTypes().stream().map(ValueType::label).toList()
                : null)
        .build();
  }

  Object log(Request request) {
    try (Allowance memory = peer.allowance()) {
      return logPage(request, memory);
    }
  }

  private Object logPage(Request request, Allowance memory) {
    Object from = request.start("from");
    long limit = request.number("limit", 1, Long.MAX_VALUE, LOG_PAGE_TRANSACTIONS);
    Moments moments = new Moments(peer, request);
    Database db = moments.at(request.moment("to"));
    long next = Math.max(1, moments.firstT(from));
    // The caller's numbers were checked as the value was taken, and its t is this database's own.
    Iterator<Transaction> log = peer.log(peer.info().id(), next, db.t()).iterator();
    List<Transaction> page = new ArrayList<>();
    Hold kept = memory.hold();
    long heapBytes = 0;
    long bytes = 0;
    while (next <= db.t()
        && page.size() < limit
        && bytes < LOG_PAGE_BYTES
        && heapBytes < LOG_PAGE_HEAP_BYTES) {
      Transaction transaction = next(log, request);
      transaction.facts().forEach(fact -> request.found().add(fact));
      request.found().add(transaction.provenance());
      heapBytes += LoggedFacts.heapBytes(transaction.facts());
      kept.growTo(heapBytes);
      page.add(transaction);
      bytes += transaction.facts().stream().mapToLong(Api::roughBytes).sum();
      next = transaction.t() + 1;
    }
    Iterable<Object> result =
        lazily(
            page,
            transaction ->
                new Reply()
                    .with("t", transaction.t())
                    .with(transaction.provenance())
                    .with(
                        "facts",
                        lazily(transaction.facts(), fact -> row(request, db, fact).build()))
                    .build());
    Object reply =
        reply(request, db.t())
            .with("result", result)
            .withOptional("next", next <= db.t() ? next : null)
            .build();
    // A page ends with a whole transaction, which may have a million facts.
    return bytes > 2 * LOG_PAGE_BYTES
        ? new LongReply(reply, memory.keepUntilSent(heapBytes))
        : reply;
  }

  /** A step of the log has the usual limit, and the request may have more. */
  private static Transaction next(Iterator<Transaction> log, Request request) {
    while (true) {
      try {
        return log.next();
      } catch (VarveException e) {
        if (e.code() != ErrorCode.TIMEOUT
            || request.timeLeft().isZero()
            || Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
    }
  }

  Object checkpoint(Request request) {
    Checkpoint signed = peer.checkpoint(toSign(request));
    return reply(request, signed.size()).with("checkpoint", signed.toString()).build();
  }

  Object export(Request request) {
    List<Long> transactions = new ArrayList<>();
    if (request.optional("transactions") != null) {
      for (Object t : request.list("transactions")) {
        if (!(Request.whole(t) instanceof Long number)) {
          throw VarveException.invalid("transactions must be numbers, not " + Coercion.describe(t));
        }
        transactions.add(number);
      }
    }
    Object entity = request.optional("entity");
    long since = request.number("since", 0, Long.MAX_VALUE, -1);
    if (entity == null && transactions.isEmpty() && since < 0) {
      throw VarveException.invalid("an export needs an entity, transactions or since");
    }
    if (entity != null || !transactions.isEmpty()) {
      request.found().addMore();
    }
    ExportRequest wanted =
        new ExportRequest(
            entity, transactions, since < 0 ? null : since, request.hash("sinceRoot"));
    return exports.reply(() -> peer.export(toSign(request), wanted));
  }

  /** The request's limit is for the wait for its basis. Signing has a second more, as reads do. */
  private Basis toSign(Request request) {
    Basis basis = request.basis(request.moment("asOf"));
    peer.db(basis);
    return basis.within(request.timeLeftWith(Duration.ofSeconds(1)));
  }

  private Database db(Request request, @Nullable Object moment) {
    return new Moments(peer, request).at(moment);
  }

  private Reply reply(Request request, long t) {
    boolean meansOrigin = !peer.info().forks().isEmpty() && request.database() == null;
    return new Reply()
        .with("t", t)
        .with("db", peer.info().id())
        .withOptional("origin", meansOrigin ? peer.info().forks().getFirst().parent() : null)
        .withOptional("policy", peer.hasFiltered() ? true : null);
  }

  private static Iterable<Object> changes(Request request, Database db, List<Change> changes) {
    return lazily(
        changes,
        change -> {
          request.found().add(change.provenance());
          return row(request, db, change.fact()).with(change.provenance()).build();
        });
  }

  private static Reply row(Request request, Database db, Fact fact) {
    request.found().add(fact);
    return Reply.of(
        fact, request.flag("longsAsStrings") ? Longs.inFact(db.schema(), fact) : fact.v());
  }

  /** Builds each row only as it is written out. */
  private static <T> Iterable<Object> lazily(List<T> items, Function<T, Object> row) {
    return () -> items.stream().map(row).iterator();
  }

  private static long roughBytes(Fact fact) {
    return FACT_BYTES + fact.a().text().length() + roughValueBytes(fact.v());
  }

  private static long roughValueBytes(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length();
      case Bytes bytes -> bytes.length();
      case Keyword _, Symbol _, URI _, BigInteger _ -> String.valueOf(value).length();
      case BigDecimal number -> number.precision() + Math.abs((long) number.scale());
      case List<?> tuple -> tuple.stream().mapToLong(Api::roughValueBytes).sum();
      case null, default -> 0;
    };
  }
}

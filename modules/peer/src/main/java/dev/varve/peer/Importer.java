package dev.varve.peer;

import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.tx.SavedKeys;
import dev.varve.tx.TxProtocol;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link Import}: many transactions to a call and several calls in flight, which the
 * transactor applies in order. After any trouble it starts a new session from the first transaction
 * that is not acknowledged, and keys keep those that were in doubt from being saved twice.
 *
 * <p>A session's first call is empty, and nothing more is sent until it is answered. Only a first
 * call starts a session, so no late call of an abandoned one can save what a later one refused.
 *
 * <p>A call is answered only as a whole, and its transactions may be costly. So after one has
 * failed, calls are small and go one at a time. They grow, as does the window, while answers are
 * prompt.
 */
public final class Importer {
  /** Starts the message of the error for a mark that the database does not bear out. */
  public static final String LOST_MARK = "the import's mark stands for";

  private static final int CALL_BYTES = 256 << 10;
  private static final int CALL_TRANSACTIONS = 4096;
  private static final int SMALL_CALL_TRANSACTIONS = 16;
  private static final long WINDOW_BYTES = 8 << 20;
  private static final Duration CALL_LIMIT = Duration.ofSeconds(20);
  private static final Duration PROMPT = CALL_LIMIT.dividedBy(5);
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private record Sent(
      List<ImportEncoder.Entry> entries,
      long bytes,
      long atNs,
      CompletableFuture<TxProtocol.Loaded> reply) {}

  /** Is shown the transactions that have no keys of their own, and may throw. */
  public interface KeylessCheck {
    void check(ImportItem item, long number, long requestDigest);
  }

  private final Host host;
  private final List<Address> transactors;
  private final Import job;
  private final ImportEncoder encoder;
  private final Deque<ImportEncoder.Entry> toResend = new ArrayDeque<>();
  private final Deque<Sent> inFlight = new ArrayDeque<>();
  private Import.Progress progress = new Import.Progress(Import.Mark.START, 0, 0, 0);
  private long progressNs;
  private int writer;
  private long session;
  private long calls;
  private long bytesInFlight;
  private int callTransactions = CALL_TRANSACTIONS;

  /** Starts at one call, so that little is sent to a standby or to a transactor that is full. */
  private long windowBytes;

  private Importer(Host host, Cluster cluster, Import job, Consumer<ImportEncoder.Entry> watcher) {
    this.host = host;
    this.transactors = cluster.nodes(Role.TRANSACTOR).stream().map(Cluster.Node::address).toList();
    this.job = job;
    this.encoder = new ImportEncoder(host, job.name(), job.items(), watcher);
  }

  /** Does what {@link dev.varve.api.Connection#importAll} says, with no need of a peer. */
  public static Import.Progress run(Host host, Cluster cluster, Import job) {
    Importer importer = new Importer(host, cluster, job, _ -> {});
    importer.sendAll(importer.rest());
    return importer.progress;
  }

  /** Runs a job whose mark and order a {@link #rehearse rehearsal} has just checked. */
  public static Import.Progress runRehearsed(Host host, Cluster cluster, Import job) {
    Importer importer = new Importer(host, cluster, job, _ -> {});
    importer.passMarked(_ -> {});
    importer.sendAll(importer.encoder::next);
    return importer.progress;
  }

  /**
   * Goes through the items and saves nothing. It throws what a run would for their order or their
   * mark, and ends quietly at one that cannot be made, since a run saves those before it.
   */
  public static void rehearse(Host host, Cluster cluster, Import job, KeylessCheck keyless) {
    Consumer<ImportEncoder.Entry> watcher =
        entry -> {
          if (entry.keyless()) {
            keyless.check(entry.item(), entry.number(), entry.request().digest());
          }
        };
    Supplier<ImportEncoder.@Nullable Entry> rest = new Importer(host, cluster, job, watcher).rest();
    while (rest.get() != null) {
      // Handing one out is what checks it.
    }
  }

  /** Returns the source of the transactions after the mark, if the database bears that out. */
  private Supplier<ImportEncoder.@Nullable Entry> rest() {
    PassedKeys passed = new PassedKeys(keys -> ask(SavedKeys.DIGESTS, keys));
    passMarked(passed::add);
    long lastSavedT = passed.requireSaved();
    progress = new Import.Progress(progress.saved(), progress.repeated(), 0, lastSavedT);
    return job.ordered()
        ? new ImportOrder(encoder, lastSavedT, this::savedAt)::next
        : encoder::next;
  }

  private void passMarked(Consumer<ImportEncoder.Entry> passed) {
    Import.Mark mark = Import.Mark.START;
    while (mark.transactions() < job.from().transactions()) {
      ImportEncoder.Entry entry = encoder.next();
      if (entry != null) {
        mark = entry.after(mark);
        passed.accept(entry);
      } else if (!encoder.awaitMore()) {
        throwAnyFailure();
        break;
      }
    }
    if (!mark.equals(job.from())) {
      throw new ConflictException(
          "%s has changed: it no longer starts with the %s transactions that were imported from it"
              .formatted(job.name(), job.from().transactions()),
          new ConflictException.Detail(ConflictException.Reason.KEY_REUSED, List.of(), null, null));
    }
    progress = new Import.Progress(mark, mark.transactions(), 0, 0);
  }

  private long[] savedAt(List<String> keys) {
    return keys.isEmpty() ? new long[0] : ask(SavedKeys.FIND, new SavedKeys(keys));
  }

  private <R> R ask(Rpc<SavedKeys, R> question, SavedKeys keys) {
    for (long startNs = host.nowNs(); ; host.await(host.delay(PAUSE))) {
      try {
        return host.await(host.network().call(transactors.get(writer), question, keys, CALL_LIMIT));
      } catch (VarveException e) {
        turnFrom(e);
        checkPatience(startNs, e);
      }
    }
  }

  private void sendAll(Supplier<ImportEncoder.@Nullable Entry> source) {
    try {
      exchangeAll(source);
    } catch (VarveException e) {
      // An interrupt or a closed host can end any wait, while calls are in flight.
      throw isPassing(e) && e.code() != ErrorCode.UNKNOWN_OUTCOME
          ? new VarveException(
              ErrorCode.UNKNOWN_OUTCOME,
              "the import was cut short, and more may be saved than it has reported. Run it again to go on: "
                  + e.getMessage(),
              e)
          : e;
    }
    throwAnyFailure();
  }

  private void exchangeAll(Supplier<ImportEncoder.@Nullable Entry> source) {
    newSession();
    progressNs = host.nowNs();
    while (true) {
      boolean mayAdd =
          inFlight.isEmpty()
              || (bytesInFlight < windowBytes && !inFlight.element().reply().isDone());
      if (mayAdd && send(source)) {
        continue;
      }
      if (!inFlight.isEmpty()) {
        receive();
      } else if (encoder.awaitMore()) {
        progressNs = host.nowNs();
      } else {
        return;
      }
    }
  }

  private void throwAnyFailure() {
    RuntimeException failure = encoder.failure();
    if (failure != null) {
      throw failure;
    }
  }

  /** Returns false if there is nothing to send. */
  private boolean send(Supplier<ImportEncoder.@Nullable Entry> source) {
    List<ImportEncoder.Entry> entries = new ArrayList<>();
    long bytes = 0;
    long startNs = host.nowNs();
    while (bytes < CALL_BYTES && entries.size() < callTransactions) {
      ImportEncoder.Entry entry = toResend.isEmpty() ? source.get() : toResend.remove();
      if (entry == null) {
        break;
      }
      entries.add(entry);
      bytes += entry.request().body().length + entry.item().bytes() / 4;
    }
    // The input may be quiet for hours, which is no fault of the writer's.
    progressNs += host.nowNs() - startNs;
    if (entries.isEmpty()) {
      return false;
    }
    if (calls == 0) {
      entries.reversed().forEach(toResend::addFirst);
      entries.clear();
      bytes = 0;
    }
    TxProtocol.Load load =
        new TxProtocol.Load(
            job.name(),
            session,
            calls++,
            entries.stream().map(ImportEncoder.Entry::request).toList());
    bytesInFlight += bytes;
    inFlight.add(
        new Sent(
            entries,
            bytes,
            host.nowNs(),
            host.network().call(transactors.get(writer), TxProtocol.LOAD, load, CALL_LIMIT)));
    return true;
  }

  private void receive() {
    Sent oldest = inFlight.element();
    TxProtocol.Loaded loaded;
    try {
      loaded = host.await(oldest.reply());
    } catch (VarveException e) {
      turnFrom(e);
      startAgain(0, e);
      return;
    }
    advance(oldest.entries().subList(0, loaded.saved()), loaded);
    if (loaded.refusal() == null) {
      inFlight.remove();
      bytesInFlight -= oldest.bytes();
      grow(oldest);
      return;
    }
    VarveException refusal = loaded.refusal().toException("");
    if (!isPassing(refusal)) {
      String place = oldest.entries().get(loaded.saved()).place() + ": ";
      boolean changed =
          refusal instanceof ConflictException conflict
              && conflict.detail().reason() == ConflictException.Reason.KEY_REUSED;
      throw loaded
          .refusal()
          .toException(
              changed
                  ? place + "this has changed since it was imported, or repeats a key: "
                  : place);
    }
    startAgain(loaded.saved(), refusal);
  }

  private void grow(Sent answered) {
    if (answered.entries().isEmpty() || host.nowNs() - answered.atNs() > PROMPT.toNanos()) {
      return;
    }
    if (callTransactions < CALL_TRANSACTIONS) {
      callTransactions = Math.min(CALL_TRANSACTIONS, 2 * callTransactions);
    } else {
      windowBytes = Math.min(WINDOW_BYTES, windowBytes + 2 * answered.bytes());
    }
  }

  private void advance(List<ImportEncoder.Entry> saved, TxProtocol.Loaded loaded) {
    if (saved.isEmpty()) {
      return;
    }
    Import.Mark mark = progress.saved();
    for (ImportEncoder.Entry entry : saved) {
      mark = entry.after(mark);
    }
    progress =
        new Import.Progress(
            mark,
            progress.repeated() + loaded.repeated(),
            progress.facts() + loaded.facts(),
            Math.max(progress.t(), loaded.t()));
    progressNs = host.nowNs();
    job.listener().accept(progress);
  }

  /** Chooses whom to ask after a call has failed, or throws if nobody would do better. */
  private void turnFrom(VarveException e) {
    if (Thread.currentThread().isInterrupted()) {
      throw new VarveException(
          ErrorCode.UNKNOWN_OUTCOME, "the import was interrupted. Run it again to go on", e);
    }
    if (!isPassing(e)) {
      throw e;
    }
    writer = (writer + (e.code() == ErrorCode.OVERLOADED ? 0 : 1)) % transactors.size();
  }

  private void checkPatience(long sinceNs, VarveException cause) {
    if (host.nowNs() - sinceNs > PATIENCE.toNanos()) {
      throw new VarveException(
          ErrorCode.UNKNOWN_OUTCOME,
          "nothing was acknowledged for %s s. Run the import again to go on. Last heard: %s"
              .formatted(PATIENCE.toSeconds(), cause.getMessage()),
          cause);
    }
  }

  /** Takes how many transactions of the oldest call are saved. */
  private void startAgain(int saved, VarveException cause) {
    checkPatience(progressNs, cause);
    LoggerFactory.getLogger(Importer.class).debug("Starting again: {}", cause.getMessage());
    int failed = inFlight.element().entries().size();
    if (failed > 0) {
      callTransactions = Math.clamp(failed / 4, 1, SMALL_CALL_TRANSACTIONS);
    }
    while (!inFlight.isEmpty()) {
      List<ImportEncoder.Entry> entries = inFlight.removeLast().entries();
      entries
          .subList(inFlight.isEmpty() ? saved : 0, entries.size())
          .reversed()
          .forEach(toResend::addFirst);
    }
    newSession();
    if (saved == 0) {
      host.await(host.delay(PAUSE));
    }
  }

  private void newSession() {
    session = host.random().nextLong();
    calls = 0;
    bytesInFlight = 0;
    windowBytes = 0;
  }

  private static boolean isPassing(VarveException e) {
    return switch (e.code()) {
      case UNAVAILABLE, OVERLOADED, UNKNOWN_OUTCOME, TIMEOUT, FENCED -> true;
      default -> false;
    };
  }
}

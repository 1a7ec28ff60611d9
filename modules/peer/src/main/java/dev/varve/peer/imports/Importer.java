package dev.varve.peer.imports;

import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Dispatcher;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.tx.Verdicts;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.protocol.SavedKeys;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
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
 * <p>A call is answered only as a whole, and its transactions may be costly. So it waits for as
 * long as the writer says that it is working on one. After one has failed, calls are small and go
 * one at a time. They grow, as does the window, while answers are prompt.
 */
public final class Importer {
  /** Where the items of an ordered import come from, which decides how they are checked. */
  public enum Input {
    /** They are always read twice: to check them, and to save them. */
    STORED,
    /** The same, but they are read once if nothing is saved that they could come before. */
    GENERATED,
    /** As {@link #GENERATED}, but a temporary file stands in for the second reading. */
    PIPED
  }

  public static final Import.Progress NOTHING = new Import.Progress(Import.Mark.START, 0, 0, 0);

  private static final SavedKeys.Recent NONE_KNOWN = new SavedKeys.Recent(new long[0], 0);
  private static final int CALL_BYTES = 256 << 10;
  private static final int CALL_TRANSACTIONS = 4096;
  private static final int SMALL_CALL_TRANSACTIONS = 16;
  private static final long WINDOW_BYTES = 8 << 20;
  private static final int WINDOW_CALLS = 128;
  private static final Duration CALL_LIMIT = Duration.ofSeconds(20);
  private static final Duration PROMPT = CALL_LIMIT.dividedBy(5);
  private static final Duration SUSPICION = Duration.ofSeconds(1);
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private record Sent(
      long call,
      List<ImportEncoder.Entry> entries,
      long bytes,
      long atNs,
      CompletableFuture<TxProtocol.Loaded> reply) {}

  private final Host host;
  private final List<Address> transactors;
  private final String name;
  private final Consumer<Import.Progress> listener;
  private final Deque<ImportEncoder.Entry> toResend = new ArrayDeque<>();
  private final Deque<Sent> inFlight = new ArrayDeque<>();
  private final EarlierRefusals refusals;
  private Import.Progress progress = NOTHING;
  private @Nullable RuntimeException sourceFailure;
  private boolean onlyChecks;
  private long progressNs;
  private volatile int writer;
  private long session;
  private long calls;
  private long bytesInFlight;
  private int callTransactions = CALL_TRANSACTIONS;

  /** How many of the next transactions were sent in a session that was given up. */
  private long inDoubt;

  /** Starts at one call, so that little is sent to a standby or to a transactor that is full. */
  private long windowBytes;

  /** Takes what tells, by its number, when the import was given a transaction. */
  Importer(
      Host host,
      Cluster cluster,
      String name,
      Consumer<Import.Progress> listener,
      LongUnaryOperator givenNs) {
    this.host = host;
    this.transactors = cluster.nodes(Role.TRANSACTOR).stream().map(Cluster.Node::address).toList();
    this.listener = listener;
    this.refusals = new EarlierRefusals(host, givenNs);
    newSession();
    // A new session ends the last one of its name, and other runs may have this import's.
    this.name = name + "#" + session;
  }

  /** Does what {@link dev.varve.api.Connection#importAll} says, with no need of a peer. */
  public static Import.Progress run(Host host, Cluster cluster, Import job) {
    return run(host, cluster, job, Input.GENERATED, host.nowNs());
  }

  /** Takes when its caller began, since it saves no key that has been refused after that. */
  public static Import.Progress run(
      Host host, Cluster cluster, Import job, Input input, long beganNs) {
    Importer importer = new Importer(host, cluster, job.name(), job.listener(), number -> beganNs);
    ImportCheck check = new ImportCheck(host, job, importer);
    Import.Progress passed = check.passSaved();
    if (!job.ordered() || (input != Input.STORED && !check.isMoreSaved())) {
      return importer.goOn(passed, check.uncheckedRest());
    }
    try (ImportReplay replay =
        input == Input.PIPED
            ? new ImportReplay.Spool(host)
            : new ImportReplay.Reread(host, job, passed.saved().transactions())) {
      check.checkRest(replay::keep);
      return importer.goOn(passed, replay::next);
    }
  }

  /**
   * Compares an ordered import with the database as {@link #run} does, in one pass that writes
   * nothing. It hands on what that would send, and returns how many are saved before those.
   */
  public static long check(
      Host host, Cluster cluster, Import job, BiConsumer<ImportItem, EncodedRequest> unsaved) {
    Importer importer = new Importer(host, cluster, job.name(), job.listener(), number -> 0);
    importer.onlyChecks = true;
    ImportCheck check = new ImportCheck(host, job, importer);
    long saved = check.passSaved().repeated();
    check.checkRest(batch -> batch.forEach(entry -> unsaved.accept(entry.item(), entry.request())));
    return saved;
  }

  /** Asks the writer for {@link TxProtocol#MOST_UNINDEXED}, with an import's patience. */
  public static long mostUnindexed(Host host, Cluster cluster) {
    Importer importer = new Importer(host, cluster, "", unused -> {}, number -> 0);
    return importer.patiently(
        asked -> importer.callNew(asked, TxProtocol.MOST_UNINDEXED, Unit.UNIT, Long.MAX_VALUE));
  }

  private Import.Progress goOn(
      Import.Progress passed, Supplier<ImportEncoder.@Nullable Entry> rest) {
    progress = passed;
    if (passed.repeated() > 0) {
      listener.accept(passed);
    }
    sendAll(rest);
    return progress;
  }

  /** Returns what is saved under each key. Blocks, and any thread may call it. */
  List<SavedKeys.Saved> saved(List<String> keys) {
    List<SavedKeys.Saved> saved = new ArrayList<>();
    while (saved.size() < keys.size()) {
      saved.addAll(
          ask(SavedKeys.DIGESTS, new SavedKeys(keys.subList(saved.size(), keys.size()))).saved());
    }
    return saved;
  }

  /** Blocks. */
  SavedKeys.Labels labels(long t) {
    return ask(SavedKeys.LABELS, t);
  }

  /** Has a key {@link PlaceKeys#isShutOut shut out}, unless it is saved. Blocks. */
  void shutOut(String key) {
    if (onlyChecks) {
      return;
    }
    TxProtocol.Submit invalid =
        new TxProtocol.Submit(TxRequest.of(PlaceKeys.NO_OPERATION).withKey(key), null);
    ConflictException.Detail known = refuse(invalid, TxProtocol.Relayed.INQUIRY).conflict();
    if (known != null
        && known.reason() == ConflictException.Reason.REFUSED_BEFORE
        && known.actual() instanceof Long refused
        && !PlaceKeys.isShutOut(refused)) {
      refuse(invalid, PlaceKeys.shuttingAttempt(refused));
    }
    refusals.hasShutOut(key);
  }

  /** Offers an invalid request until it has its verdict. */
  private TxProtocol.Refusal refuse(TxProtocol.Submit invalid, long attempt) {
    return patiently(asked -> {
      TxProtocol.Offer offer =
          new TxProtocol.Offer(invalid, call(asked, TxProtocol.TICKET, Unit.UNIT), 0);
      TxProtocol.Sent sent =
          new TxProtocol.Sent(offer, null, attempt, null, null, TxProtocol.Call.UNKNOWN);
      TxProtocol.Refusal refusal = call(asked, TxProtocol.SEND, sent).refusal();
      if (refusal == null) {
        throw new VarveException(ErrorCode.UNAVAILABLE, "the writer has changed");
      }
      if (!Verdicts.isVerdict(refusal.toException(""))) {
        throw refusal.toException("");
      }
      return refusal;
    });
  }

  long newestT() {
    return ask(TxProtocol.SYNC, Unit.UNIT).t();
  }

  private <Q, R> R ask(Rpc<Q, R> rpc, Q question) {
    return patiently(asked -> call(asked, rpc, question));
  }

  private <Q, R> R call(int asked, Rpc<Q, R> rpc, Q question) {
    return awaitUnlessReplaced(
        asked, host.network().call(transactors.get(asked), rpc, question, CALL_LIMIT));
  }

  /** Tries the transactors in turn, by their numbers. */
  private <R> R patiently(IntFunction<R> exchange) {
    for (long startNs = host.nowNs(); ; host.await(host.delay(PAUSE))) {
      int asked = writer;
      try {
        return exchange.apply(asked);
      } catch (VarveException e) {
        turnFrom(asked, e);
        checkPatience(startNs, e);
      }
    }
  }

  /** Returns once the source has no more and all is saved. If it throws, so is all that it gave. */
  void sendAll(Supplier<ImportEncoder.@Nullable Entry> source) {
    progressNs = host.nowNs();
    try {
      while (true) {
        if (hasRoom() && send(source)) {
          continue;
        }
        if (inFlight.isEmpty()) {
          break;
        }
        receive();
      }
      if (sourceFailure != null) {
        throw sourceFailure;
      }
    } catch (VarveException e) {
      throw cutShort(e);
    }
  }

  /** An interrupt or a closed host can end any wait, while calls are in flight. */
  static VarveException cutShort(VarveException e) {
    return isPassing(e) && e.code() != ErrorCode.UNKNOWN_OUTCOME
        ? new VarveException(
            ErrorCode.UNKNOWN_OUTCOME,
            "the import was cut short, and more may be saved than it has reported. Run it again to go on: "
                + e.getMessage(),
            e)
        : e;
  }

  private boolean hasRoom() {
    return inFlight.isEmpty()
        || (bytesInFlight < windowBytes
            && inFlight.size() < WINDOW_CALLS
            && !inFlight.element().reply().isDone());
  }

  private ImportEncoder.@Nullable Entry next(Supplier<ImportEncoder.@Nullable Entry> source) {
    try {
      return toResend.isEmpty() && sourceFailure == null ? source.get() : toResend.poll();
    } catch (RuntimeException e) {
      sourceFailure = e;
      return null;
    }
  }

  /** Returns false if there is nothing to send. */
  private boolean send(Supplier<ImportEncoder.@Nullable Entry> source) {
    List<ImportEncoder.Entry> entries = new ArrayList<>();
    long bytes = 0;
    long startNs = host.nowNs();
    while (bytes < CALL_BYTES && entries.size() < callTransactions) {
      ImportEncoder.Entry entry = next(source);
      if (entry == null) {
        break;
      }
      entries.add(entry);
      bytes += entry.request().body().length + entry.item().bytes() / 4;
    }
    // The input may be quiet for hours, which is no fault of the writer's.
    progressNs += host.nowNs() - startNs;
    if (calls > 0) {
      refusals
          .firstOvertaken(entries, this::refusalAges, this::saved)
          .ifPresent(entry -> stopAt(entry, entries));
    }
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
            name, session, calls++, entries.stream().map(ImportEncoder.Entry::request).toList());
    bytesInFlight += bytes;
    inFlight.add(
        new Sent(
            load.call(),
            entries,
            bytes,
            host.nowNs(),
            host.network().callApart(transactors.get(writer), TxProtocol.LOAD, load, CALL_LIMIT)));
    return true;
  }

  /** Ends the import once all before a transaction are saved. */
  private void stopAt(ImportEncoder.Entry overtaken, List<ImportEncoder.Entry> due) {
    due.removeIf(entry -> entry.number() >= overtaken.number());
    toResend.clear();
    VarveException why =
        new VarveException(
            ErrorCode.UNAVAILABLE,
            "its key may have been refused since the import was given it, so it is not saved");
    sourceFailure =
        new VarveException(
            why.code(), overtaken.item().place(overtaken.number(), why) + ": " + why.getMessage());
  }

  private void receive() {
    Sent oldest = inFlight.element();
    TxProtocol.Loaded loaded;
    try {
      loaded = awaitReply(oldest);
      if (oldest.call() == 0) {
        refusals.learn(callNew(writer, SavedKeys.RECENT_REFUSALS, Unit.UNIT, NONE_KNOWN));
      }
    } catch (VarveException e) {
      turnFrom(writer, e);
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
      ImportEncoder.Entry refused = oldest.entries().get(loaded.saved());
      String place = refused.item().place(refused.number(), refusal) + ": ";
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

  private long[] refusalAges(List<String> keys) {
    return patiently(
        asked -> callNew(asked, SavedKeys.REFUSAL_AGES, new SavedKeys(keys), new long[0]));
  }

  /** Makes a call that a writer of 0.7.0 does not serve, so that an import outlasts an upgrade. */
  private <Q, R> R callNew(int asked, Rpc<Q, R> rpc, Q question, R unserved) {
    try {
      return call(asked, rpc, question);
    } catch (VarveException e) {
      if (Dispatcher.isNotServed(e, rpc)) {
        return unserved;
      }
      throw e;
    }
  }

  /** Starting again would throw away the work that the writer has done on a slow call. */
  private TxProtocol.Loaded awaitReply(Sent sent) {
    try {
      return awaitUnlessReplaced(writer, sent.reply());
    } catch (VarveException e) {
      if (e.code() != ErrorCode.UNKNOWN_OUTCOME) {
        throw e;
      }
    }
    TxProtocol.LoadName call = new TxProtocol.LoadName(name, session, sent.call());
    TxProtocol.Loaded loaded = null;
    while (loaded == null) {
      loaded =
          awaitUnlessReplaced(
                  writer,
                  host.network()
                      .callApart(transactors.get(writer), TxProtocol.AWAIT_LOAD, call, CALL_LIMIT))
              .loaded();
    }
    return loaded;
  }

  /** A writer that is paused or cut off would keep a call for all of its long limit. */
  private <R> R awaitUnlessReplaced(int asked, CompletableFuture<R> reply) {
    while (!reply.isDone()) {
      host.awaitAtMost(SUSPICION, reply);
      for (int other = 0; other < transactors.size() && !reply.isDone(); other++) {
        if (other != asked) {
          host.network()
              .call(transactors.get(other), TxProtocol.SYNC, Unit.UNIT, SUSPICION)
              .thenRun(() ->
                  reply.completeExceptionally(
                      new VarveException(ErrorCode.FENCED, "another transactor has taken over")));
        }
      }
    }
    return host.await(reply);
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
            Math.max(progress.t(), loaded.t()),
            progress.resent() + Math.min(loaded.repeated(), inDoubt));
    inDoubt = Math.max(0, inDoubt - saved.size());
    progressNs = host.nowNs();
    listener.accept(progress);
  }

  /** Chooses whom to ask after a call has failed, or throws if nobody would do better. */
  private void turnFrom(int asked, VarveException e) {
    if (Thread.currentThread().isInterrupted()) {
      throw new VarveException(
          ErrorCode.UNKNOWN_OUTCOME, "the import was interrupted. Run it again to go on", e);
    }
    if (!isPassing(e)) {
      throw e;
    }
    writer = (asked + (e.code() == ErrorCode.OVERLOADED ? 0 : 1)) % transactors.size();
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
    long unanswered = inFlight.stream().mapToLong(sent -> sent.entries().size()).sum() - saved;
    inDoubt = Math.max(inDoubt, unanswered);
    while (!inFlight.isEmpty()) {
      Sent sent = inFlight.removeLast();
      List<ImportEncoder.Entry> entries =
          sent.entries().subList(inFlight.isEmpty() ? saved : 0, sent.entries().size());
      entries.reversed().forEach(toResend::addFirst);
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

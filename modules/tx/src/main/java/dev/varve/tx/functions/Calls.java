package dev.varve.tx.functions;

import dev.varve.db.Db;
import dev.varve.db.rights.HiddenFact;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.runtime.ThreadScoped;
import dev.varve.runtime.Unit;
import dev.varve.tx.Limits;
import dev.varve.tx.Place;
import dev.varve.tx.Verdicts;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Iterator;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's calls of functions or predicates, which one thread makes and another may stop.
 * Their code sees the database only through {@link #watched}.
 */
public final class Calls {
  /** The function or predicate that was called last. */
  record Current(String name, Place place) {}

  private static final ThreadScoped<Unit> GUESSING = new ThreadScoped<>();

  /** The reads whose answers change with transactions that touch none of the facts read. */
  private static final Set<String> OF_THE_MOMENT = Set.of("with", "nextFamily", "estimate");

  private final Extensions extensions;
  private final FunctionRunner minder;
  private volatile @Nullable Current current;
  private volatile boolean stopped;
  private volatile boolean isRepeatable = true;
  private volatile boolean foundNothing;
  private volatile boolean coercedNothing;
  private long returnedBytes;

  // Guarded by this.
  private long spentNs;
  private OptionalLong calledNs = OptionalLong.empty();

  /** What went wrong beneath a read, which says nothing of the transaction. */
  private volatile @Nullable Throwable trouble;

  /** The failure of a read that may have met a hidden fact, which decides even if it is caught. */
  private volatile @Nullable Throwable hidden;

  Calls(Extensions extensions, FunctionRunner minder) {
    this.extensions = extensions;
    this.minder = minder;
  }

  public Extensions extensions() {
    return extensions;
  }

  /**
   * Tells whether the calls would do the same on any later database with the schema and the facts
   * that they read. They are pure, so they would unless a read failed or told them where in time
   * they stood.
   */
  public boolean isRepeatable() {
    return isRepeatable;
  }

  /** Tells whether a read gave the last call {@link Ids#NONE}, which is also a tempid. */
  public boolean foundNothing() {
    return foundNothing;
  }

  /** Tells whether {@link Db#coerce} gave the last call null, which also means "no value". */
  public boolean coercedNothing() {
    return coercedNothing;
  }

  /**
   * Makes reads that the call may never ask for. One that fails or finds nothing leaves no mark, so
   * the call must not be given that outcome.
   */
  public static <T> T guessing(Supplier<T> reads) {
    return GUESSING.call(Unit.UNIT, reads::get);
  }

  @Nullable Current current() {
    return current;
  }

  /** Returns the time that the calls themselves have taken so far. */
  public synchronized long spentNs() {
    return spentNs + (calledNs.isPresent() ? minder.nowNs() - calledNs.getAsLong() : 0);
  }

  private synchronized void setCalling(boolean isCalling) {
    spentNs = spentNs();
    calledNs = isCalling ? OptionalLong.of(minder.nowNs()) : OptionalLong.empty();
  }

  /** Bounds what a plan holds, which is long before the size of its frame is known. */
  void returned(int bytes) {
    returnedBytes += bytes;
    Limits.check(
        "the size in bytes of what functions have returned", returnedBytes, Limits.RETURNED_BYTES);
  }

  /** Makes the next read or call throw. */
  void stop() {
    stopped = true;
  }

  /**
   * Runs an extension's code, so that whatever it throws refuses only this transaction. If a read
   * failed, that is the outcome, whatever the code made of it.
   */
  public <T> T guarded(String name, Place place, Supplier<T> code) {
    // In this order, whoever stops a call either sees it or keeps it from beginning.
    current = new Current(name, place);
    requireRunning();
    minder.admit(name);
    foundNothing = false;
    coercedNothing = false;
    T result;
    setCalling(true);
    try {
      result = code.get();
    } catch (Throwable e) {
      requireNoTrouble(name, place);
      throw refusal(name, place, e);
    } finally {
      setCalling(false);
    }
    requireNoTrouble(name, place);
    return result;
  }

  /** Only a stand-in's error can be a passing one here, since no read has failed. */
  private VarveException refusal(String name, Place place, Throwable thrown) {
    return switch (thrown) {
      case ConflictException e ->
          place.conflict(
              e.detail().reason(),
              name + " refused: " + e.getMessage(),
              e.detail().expected(),
              e.detail().actual());
      case VarveException e when Verdicts.isVerdict(e) || extensions.areStandIns() ->
          place.at(name).locate(e);
      case Isolation.OutOfHeap e ->
          new VarveException(ErrorCode.TOO_LARGE, place + ": " + name + " " + e.getMessage(), e);
      case OutOfMemoryError e -> new VarveException(ErrorCode.OVERLOADED, name + " met " + e);
      default ->
          place.conflict(ConflictException.Reason.CHECK, name + " refused: " + thrown, null, null);
    };
  }

  public Db watched(Db db) {
    return watched(Db.class, db, db.t());
  }

  /** Takes the t of the database that the call was given. An earlier value never changes. */
  private <T> T watched(Class<T> type, Object target, long presentT) {
    return type.cast(
        Proxy.newProxyInstance(
            Db.class.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              requireRunning();
              if (type == Iterator.class && method.isDefault()) {
                // It may call back into the extension, whose failures are not those of a read.
                return InvocationHandler.invokeDefault(proxy, method, arguments);
              }
              if (proxy instanceof Db db) {
                new SoughtValues((Db) target, db).type(method.getName(), arguments);
              }
              try {
                Object result = method.invoke(target, arguments);
                if (result instanceof Long e && e == Ids.NONE) {
                  noteNothingFound();
                } else if (result == null
                    && method.getName().equals("coerce")
                    && !GUESSING.isBound()) {
                  coercedNothing = true;
                }
                if (tellsTheMoment(method.getName(), target, result, presentT)) {
                  isRepeatable = false;
                }
                return switch (result) {
                  case Db other -> watched(Db.class, other, presentT);
                  case Iterator<?> facts -> watched(Iterator.class, facts, presentT);
                  case Schema schema -> new WatchedSchema(schema, this::noteNothingFound);
                  case Object plain -> plain;
                  case null -> null;
                };
              } catch (InvocationTargetException e) {
                Throwable thrown = e.getTargetException();
                if (GUESSING.isBound()) {
                  throw thrown;
                }
                isRepeatable = false;
                trouble = trouble == null && isTrouble(thrown) ? thrown : trouble;
                hidden = HiddenFact.wasMet(hidden) ? hidden : thrown;
                throw thrown;
              }
            }));
  }

  private static boolean tellsTheMoment(
      String read, Object target, @Nullable Object result, long presentT) {
    if (!(target instanceof Db db)) {
      return false;
    }
    // The last transaction may be the caller's own, whose instant is only guessed.
    return switch (read) {
      case "t" -> db.t() >= presentT;
      case "tAt" ->
          db.t() >= presentT
              && !(result instanceof CompletableFuture<?> found
                  && found.state() == Future.State.SUCCESS
                  && (Long) found.resultNow() < presentT - 1);
      default -> OF_THE_MOMENT.contains(read);
    };
  }

  private void noteNothingFound() {
    if (!GUESSING.isBound()) {
      foundNothing = true;
    }
  }

  private static boolean isTrouble(Throwable thrown) {
    return thrown instanceof VarveException e
        ? !Verdicts.isVerdict(e)
        : thrown instanceof Error && !(thrown instanceof StackOverflowError);
  }

  private void requireNoTrouble(String name, Place place) {
    if (trouble instanceof Error error) {
      throw error;
    }
    if (trouble instanceof VarveException failure) {
      throw failure;
    }
    // Asked only now, since a read that was made ahead is dismissed after it has failed.
    Throwable met = hidden;
    if (met != null && HiddenFact.wasMet(met)) {
      throw refusal(name, place, met);
    }
  }

  private void requireRunning() {
    if (stopped) {
      throw new VarveException(ErrorCode.TIMEOUT, "nobody waits for this call any more");
    }
  }
}

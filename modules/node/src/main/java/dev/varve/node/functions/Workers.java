package dev.varve.node.functions;

import dev.varve.db.Db;
import dev.varve.model.Bytes;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.tx.EntityPredicate;
import dev.varve.tx.Limits;
import dev.varve.tx.TxFunction;
import dev.varve.tx.functions.Isolation;
import dev.varve.tx.protocol.EncodedRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs functions and predicates in one {@link Worker}, so that none can fill its node's heap, or
 * keep one of its threads for ever. Thread-safe.
 *
 * <p>When that process ends, nothing says which call was at fault. So the oldest few that it had
 * run again, each in a process of its own, and only one that fills that heap too is refused for
 * good. The rest are {@code OVERLOADED}. No call ever waits for another.
 */
public final class Workers implements Isolation, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Workers.class);

  /** A larger heap takes so long to fill that the other calls in it would run out of time. */
  private static final long MOST_HEAP_BYTES = 1L << 30;

  /** Its transaction has been refused by then. */
  private static final Duration LONGEST_CALL = Limits.CALL_TIME.plusSeconds(2);

  private static final Duration SHARED_SILENCE = Duration.ofSeconds(5);

  /** It holds up no other call, and collecting a full heap can take long on a busy machine. */
  private static final Duration LONE_SILENCE = Duration.ofSeconds(20);

  private static final int MOST_ALONE = 2;

  private final long heapBytes;
  private final Semaphore alone = new Semaphore(MOST_ALONE);

  /**
   * The hashes of calls that had too little time left for their run alone. The next try of each
   * begins alone.
   */
  private final Set<Integer> unjudged = ConcurrentHashMap.newKeySet();

  private final Duration late;
  private volatile @Nullable WorkerProcess shared;
  private volatile boolean cannotStart;
  private volatile long disturbedNs = System.nanoTime() - Limits.CALL_TIME.toNanos();

  /** Starts no process until there is a function or a predicate. */
  public Workers() {
    this(
        Long.getLong(
            "varve.functionBytes", Math.min(MOST_HEAP_BYTES, Runtime.getRuntime().maxMemory() / 2)),
        Limits.CALL_TIME.dividedBy(3));
  }

  /** Takes how long a call may have run before a second run is unlikely to end in time. */
  Workers(long heapBytes, Duration late) {
    this.late = late;
    this.heapBytes = heapBytes;
  }

  @Override
  public TxFunction function(String name) {
    shared();
    return new TxFunction() {
      @Override
      public String name() {
        return name;
      }

      @Override
      public List<?> apply(Db before, List<?> arguments) {
        Bytes encoded = (Bytes) call(Wire.Kind.FUNCTION, name, before, pack(arguments));
        return new EncodedRequest(null, encoded.toArray()).decode().data();
      }
    };
  }

  @Override
  public EntityPredicate entityPredicate(String name) {
    shared();
    return new EntityPredicate() {
      @Override
      public String name() {
        return name;
      }

      @Override
      public boolean test(Db after, long entity) {
        return (Boolean) call(Wire.Kind.ENTITY_PREDICATE, name, after, entity);
      }
    };
  }

  @Override
  public Batched attributePredicate(String name) {
    shared();
    return new Batched() {
      @Override
      public String name() {
        return name;
      }

      @Override
      public boolean test(Object value) {
        return (Boolean) call(Wire.Kind.ATTRIBUTE_PREDICATE, name, null, value);
      }

      @Override
      public int passing(List<Object> values) {
        return ((Long) call(Wire.Kind.PASSING_VALUES, name, null, values)).intValue();
      }
    };
  }

  @Override
  public boolean wasDisturbed() {
    WorkerProcess worker = shared;
    return System.nanoTime() - disturbedNs < Limits.CALL_TIME.toNanos()
        || (worker != null && worker.takesCalls() && worker.isSilent());
  }

  /**
   * Says why no function can run, or returns null. It tries again, as a failing node gets no calls.
   */
  public @Nullable String trouble() {
    if (!cannotStart) {
      return null;
    }
    try {
      shared();
      return "the process for its functions does not start. Its log has the cause";
    } catch (VarveException e) {
      return e.getMessage();
    }
  }

  @Override
  public synchronized void close() {
    WorkerProcess worker = shared;
    if (worker != null) {
      worker.kill();
    }
  }

  private synchronized WorkerProcess shared() {
    WorkerProcess worker = shared;
    if (worker == null || !worker.takesCalls()) {
      try {
        worker = WorkerProcess.start(heapBytes, SHARED_SILENCE, this::disturbed);
      } catch (VarveException e) {
        cannotStart = true;
        throw e;
      }
      var _ = worker.started.thenAccept(spoke -> cannotStart = !spoke);
      shared = worker;
    }
    return worker;
  }

  private void disturbed() {
    disturbedNs = System.nanoTime();
  }

  private Object call(Wire.Kind kind, String name, @Nullable Db db, Object argument) {
    Wire.Request request = new Wire.Request(kind, name, argument);
    return switch (run(request, db)) {
      case Wire.Failed failed -> throw failed.refusal().toException("");
      case Wire.Ended(int status, _) when status == WorkerProcess.OUT_OF_MEMORY ->
          throw new OutOfHeap(heapBytes);
      case Wire.Ended(int status, _) ->
          throw new VarveException(ErrorCode.OVERLOADED, "its process ended with status " + status);
      case Wire.Body outcome -> RemoteDb.valueIn(outcome);
    };
  }

  /** Encodes a function's arguments as a request, which tells a set from a list. */
  static Bytes pack(List<?> arguments) {
    return Bytes.copyOf(EncodedRequest.of(TxRequest.of(List.of(arguments))).body());
  }

  private Wire.Body run(Wire.Request request, @Nullable Db db) {
    long startNs = System.nanoTime();
    long deadlineNs = startNs + LONGEST_CALL.toNanos();
    if (!unjudged.isEmpty() && unjudged.contains(request.hashCode()) && alone.tryAcquire()) {
      unjudged.remove(request.hashCode());
      return alone(request, db, deadlineNs);
    }
    Wire.Body outcome = shared().call(request, db, deadlineNs);
    if (!(outcome instanceof Wire.Ended(int status, int older))) {
      return outcome;
    }
    LOG.warn("The process for functions ended with status {} while {} ran", status, request.name());
    disturbed();
    if (older >= MOST_ALONE || !alone.tryAcquire()) {
      throw new VarveException(ErrorCode.OVERLOADED, "the process that ran it has ended");
    }
    if (System.nanoTime() - startNs > late.toNanos()) {
      unjudged.add(request.hashCode());
    }
    outcome = alone(request, db, deadlineNs);
    if (System.nanoTime() - startNs < Limits.CALL_TIME.toNanos()) {
      unjudged.remove(request.hashCode());
    }
    return outcome;
  }

  /** Gives back the permit that its caller took. */
  private Wire.Body alone(Wire.Request request, @Nullable Db db, long deadlineNs) {
    try {
      WorkerProcess own = WorkerProcess.start(heapBytes, LONE_SILENCE, this::disturbed);
      try {
        return own.call(request, db, deadlineNs);
      } finally {
        own.kill();
      }
    } finally {
      alone.release();
    }
  }
}

package dev.varve.query.budget;

import dev.varve.db.Db;
import dev.varve.db.memory.Allowance;
import dev.varve.model.ErrorCode;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.runtime.Outlined;
import dev.varve.runtime.Pauses;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The time and memory that one query may still use. For one thread.
 *
 * <p>Work is counted in steps of about a row or a datom. A query that proves long goes on only in
 * one of the peer's {@link Lanes}. Its memory comes from the same pool as that of other reads.
 */
public final class Budget implements AutoCloseable {
  private static final int STEPS_PER_CHECK = 1024;

  /** Under a millisecond of work. Giving way more often moves a deep stack from core to core. */
  private static final int STEPS_PER_CHECK_IN_LANE = 1 << 14;

  private static final int BYTES_PER_STEP = 256;
  private static final int STEPS_PER_FETCHED_SCAN = 32;

  /** Some milliseconds of work. */
  private static final int STEPS_PER_TURN = 1 << 16;

  /**
   * While every lane is taken a query needs one sooner, or a stream of them would fill the other
   * cores.
   */
  private static final int STEPS_BEFORE_QUEUEING = 1 << 13;

  /** A query that has taken less time and memory than these never rests. */
  private static final long NEVER_RESTED_NS = 100_000_000;

  private static final long NEVER_RESTED_BYTES = 8 << 20;

  private static final Duration REST = Duration.ofMillis(50);

  private static final long MOST_PLANNED_BYTES = 64 << 20;
  private static final int BUFFERS = 16;

  /** Small enough to be admitted while other large reads hold most of a peer's memory. */
  private static final long FRUGAL_BYTES = 8 << 20;

  private static final long MOST_SHORT_BYTES = 4 << 20;

  /**
   * What all of a process's queries share.
   *
   * @param onlyShort whether a query that proves long, or needs the disk, is stopped as too large
   */
  public record Shared(
      Host host, Lanes lanes, PauseDebt debt, Supplier<Allowance> memory, boolean onlyShort) {}

  private final Shared shared;
  private final Host host;
  private final long timeoutNs;
  private final long maxBytes;
  private final long bufferBytes;
  private final long batchBytes;
  private final Allowance allowance;
  private @Nullable ScratchFiles files;

  /** The threads that work for the same query, if this is one of them. */
  private @Nullable Team team;

  private long teamBytes;
  private boolean teamAtWork;
  private boolean frugal;
  private final long startNs;
  private long spentNs;
  private long usedBytes;
  private long steps;
  private long checkAt = STEPS_PER_CHECK;
  private boolean inLane;
  private boolean closed;

  /** The time spent waiting for a lane or for storage, in which this query caused no pause. */
  private long waitedNs;

  private boolean rested;

  private @Nullable Pauses pausesSeen;
  private long readsBefore = Long.MAX_VALUE;

  public Budget(Shared shared, Duration timeout, long maxBytes) {
    this(shared, timeout, maxBytes, maxBytes);
  }

  /** Takes the memory by which to size buffers, which may be less than the limit. */
  private Budget(Shared shared, Duration timeout, long maxBytes, long plannedBytes) {
    this.shared = shared;
    this.host = shared.host();
    this.timeoutNs = TimeUnit.NANOSECONDS.convert(timeout);
    this.maxBytes = maxBytes;
    this.bufferBytes = Math.min(plannedBytes, MOST_PLANNED_BYTES) / BUFFERS;
    this.batchBytes = bufferBytes / 4;
    this.allowance = shared.memory().get();
    allowance.watch(this::count);
    this.startNs = host.nowNs();
  }

  /** Opens a budget with the time that this closed one has left. */
  public Budget rest() {
    Budget rest = renewed();
    rest.spentNs = spentNs;
    rest.waitedNs = waitedNs;
    return rest;
  }

  /** Opens a budget with the whole time limit again, for a query that still counts as long. */
  public Budget renewed() {
    Budget rest = new Budget(shared, Duration.ofNanos(timeoutNs), maxBytes, bufferBytes * BUFFERS);
    rest.steps = steps;
    rest.checkAt = checkAt;
    rest.readsBefore = readsBefore;
    return rest;
  }

  public void tick() {
    work(1);
  }

  public void work(long moreSteps) {
    steps += moreSteps;
    if (steps >= checkAt) {
      check();
    }
  }

  /** Counts going over a value or a row of some size. */
  public void read(long bytes) {
    work(1 + bytes / BYTES_PER_STEP);
  }

  /** Accounts for memory that is kept, or given back if the number is negative. */
  public void hold(long bytes) {
    if (team == null) {
      allowance.take(bytes);
      return;
    }
    count(bytes);
    if (usedBytes > teamBytes + batchBytes) {
      team.take(usedBytes - teamBytes);
      teamBytes = usedBytes;
    }
  }

  /** Returns the share of memory to give a read, which then counts against this budget. */
  public Allowance allowance() {
    return allowance;
  }

  public long usedBytes() {
    return usedBytes;
  }

  /** Returns how much memory a batch of rows may take. */
  public long batchBytes() {
    return batchBytes;
  }

  /** Returns how much memory a sort may take. */
  public long bufferBytes() {
    return bufferBytes;
  }

  /** Returns how much memory one more hash table may take. */
  public long tableBytes() {
    return Math.min(2 * bufferBytes, 5 * bufferBytes - usedBytes);
  }

  /** Returns the query's files, which are closed with this budget. */
  public ScratchFiles files() {
    if (files == null) {
      requireShort(false);
      NonBlockingAttempt.beforeSlowWork();
      files = new ScratchFiles(host);
    }
    return files;
  }

  /** Returns how many threads could now work for this query without waiting for a lane. */
  public int freeLanes() {
    return frugal || shared.onlyShort() ? 1 : shared.lanes().free() + (inLane ? 1 : 0);
  }

  public Team team() {
    files();
    return new Team();
  }

  /**
   * Opens a budget for running a query again that has failed for want of memory, on one thread and
   * with small buffers. Returns null if that would not help.
   */
  public @Nullable Budget frugalAfter(VarveException failure) {
    boolean helps =
        failure.code() == ErrorCode.OVERLOADED
            ? files != null || usedBytes > bufferBytes
            : failure.code() == ErrorCode.TOO_LARGE && teamAtWork;
    if (frugal || !helps) {
      return null;
    }
    Budget again =
        new Budget(shared, Duration.ofNanos(timeoutNs), maxBytes, Math.min(maxBytes, FRUGAL_BYTES));
    again.spentNs = spentNs;
    again.frugal = true;
    return again;
  }

  public static VarveException tooDeep(StackOverflowError cause) {
    return new VarveException(
        ErrorCode.TOO_LARGE, "the query's rules or values are nested too deeply", cause);
  }

  /** Fetches together what some short scans need, and returns the value to read them from. */
  public Db fetch(Db db, List<Scan> scans) {
    CompletableFuture<Db> fetched = Outlined.call(() -> db.pinned(scans, allowance));
    if (fetched.isDone()) {
      return host.await(fetched);
    }
    Db pinned = await(fetched);
    work((long) STEPS_PER_FETCHED_SCAN * scans.size());
    return pinned;
  }

  /**
   * Does the query's work, so that every wait beneath it ends with the query's time, and every scan
   * counts.
   */
  public <T> T limited(Supplier<T> work) {
    return host.limited(Duration.ofNanos(timeoutNs - elapsedNs()), this::late, this::work, work);
  }

  @Override
  public void close() {
    closed = true;
    spentNs = elapsedNs();
    leaveLane();
    if (steps >= STEPS_PER_TURN) {
      allowance.markLong();
    }
    allowance.close();
    if (files != null && team == null) {
      files.close();
    }
  }

  private void count(long bytes) {
    usedBytes += bytes;
    checkMemory(usedBytes);
    if (bytes >= 0) {
      read(bytes);
    }
  }

  private void requireShort(boolean isShort) {
    if (!isShort && shared.onlyShort()) {
      throw new VarveException(ErrorCode.TOO_LARGE, "the query is not a short one");
    }
  }

  private void checkMemory(long bytes) {
    requireShort(bytes <= MOST_SHORT_BYTES);
    if (bytes > maxBytes) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "the query needs more than its "
              + maxBytes
              + " bytes of memory: stream its answer if that is large, or else narrow its"
              + " arguments and recursive rules");
    }
  }

  private void check() {
    // The rows of a team's member are handed over after it has closed, and nobody would give back
    // a lane that it took then.
    if (closed) {
      return;
    }
    if (files != null) {
      files.checkOpen();
    }
    checkAt = steps + (inLane ? STEPS_PER_CHECK_IN_LANE : STEPS_PER_CHECK);
    if (elapsedNs() >= timeoutNs || Thread.currentThread().isInterrupted()) {
      throw late();
    }
    if (steps >= STEPS_BEFORE_QUEUEING) {
      NonBlockingAttempt.beforeSlowWork();
    }
    requireShort(steps < STEPS_PER_TURN);
    if (steps >= STEPS_PER_TURN) {
      restIfOwed();
    }
    if (inLane && shared.lanes().isWantedByLighter(steps - STEPS_PER_TURN)) {
      leaveLane();
    }
    if (inLane
        || steps < STEPS_BEFORE_QUEUEING
        || (steps < STEPS_PER_TURN && !shared.lanes().isFull())) {
      host.giveWay();
      return;
    }
    CompletableFuture<Unit> turn = shared.lanes().enter(steps);
    try {
      await(turn);
    } finally {
      inLane = !turn.cancel(false);
    }
  }

  /**
   * Only reads that end while this query runs count as a reason to rest. The second half of its
   * time is its own, since a debt can take longer to pay than a whole time limit.
   */
  private void restIfOwed() {
    Pauses pauses = host.pauses();
    if (pausesSeen != null && pauses.count() > pausesSeen.count()) {
      shared.debt().add(pausesSeen, pauses, isReport(), host.nowNs());
    }
    pausesSeen = pauses;
    readsBefore = Math.min(readsBefore, allowance.shortReads());
    while ((elapsedNs() - waitedNs >= NEVER_RESTED_NS || usedBytes >= NEVER_RESTED_BYTES)
        && elapsedNs() < timeoutNs / 2
        && allowance.shortReads() > readsBefore
        && shared.debt().callsForRest(allowance.shortReads(), isReport(), host.nowNs())) {
      leaveLane();
      rested = true;
      await(host.delay(REST));
    }
  }

  /** Tells whether the query has been split, or has put rows on disk. */
  private boolean isReport() {
    return files != null;
  }

  private void leaveLane() {
    if (inLane) {
      inLane = false;
      shared.lanes().leave();
    }
  }

  private <T> T await(CompletableFuture<T> future) {
    if (future.isDone()) {
      return host.await(future);
    }
    long beforeNs = elapsedNs();
    T result = limited(() -> host.await(future));
    waitedNs += elapsedNs() - beforeNs;
    pausesSeen = null;
    return result;
  }

  public long elapsedNs() {
    return spentNs + host.nowNs() - startNs;
  }

  private VarveException late() {
    return new VarveException(
        ErrorCode.TIMEOUT,
        "the query was stopped after "
            + TimeUnit.NANOSECONDS.toMillis(elapsedNs())
            + " ms"
            + (rested
                ? ", having rested for other reads: give it longer, or use a quieter peer"
                : ": give it longer, or narrow it"));
  }

  /**
   * Threads that work for this query while its own waits. Each has a budget with the time that is
   * left, and needs a lane. Together they have the query's memory.
   */
  public final class Team implements AutoCloseable {
    private final Allowance memory = shared.memory().get();
    private final List<Budget> members = new ArrayList<>();
    private long heldBytes = usedBytes;
    private CompletableFuture<?> running = Unit.done();

    public Budget member() {
      Budget member =
          new Budget(shared, Duration.ofNanos(timeoutNs), maxBytes, bufferBytes * BUFFERS / 2);
      member.spentNs = elapsedNs();
      member.steps = Math.max(steps, STEPS_PER_TURN);
      member.files = files;
      member.team = this;
      members.add(member);
      return member;
    }

    /**
     * Runs a task for the number of each member. The first to fail stops the others, and is
     * reported.
     */
    public void run(IntConsumer task) {
      leaveLane();
      steps = Math.max(steps, STEPS_PER_TURN);
      CompletableFuture<Unit> done = new CompletableFuture<>();
      running =
          CompletableFuture.allOf(
              IntStream.range(0, members.size())
                  .mapToObj(i -> start(i, task, done))
                  .toArray(CompletableFuture[]::new));
      running.thenRun(() -> done.complete(Unit.UNIT));
      teamAtWork = true;
      host.await(done);
      teamAtWork = false;
    }

    /** Gives back the members' memory, once none of them is at work. */
    @Override
    public void close() {
      running.whenComplete((unused, unused2) -> {
        members.forEach(Budget::close);
        memory.markLong();
        memory.close();
      });
    }

    private CompletableFuture<Unit> start(
        int member, IntConsumer task, CompletableFuture<Unit> done) {
      return host.spawn(
              () -> {
                try {
                  return members
                      .get(member)
                      .limited(() -> {
                        task.accept(member);
                        return Unit.UNIT;
                      });
                } catch (StackOverflowError e) {
                  throw tooDeep(e);
                } finally {
                  members.get(member).leaveLane();
                }
              })
          .whenComplete((unused, failure) -> {
            if (failure != null) {
              done.completeExceptionally(failure);
            }
          });
    }

    private synchronized void take(long bytes) {
      heldBytes += bytes;
      checkMemory(heldBytes);
      memory.take(bytes);
    }
  }
}

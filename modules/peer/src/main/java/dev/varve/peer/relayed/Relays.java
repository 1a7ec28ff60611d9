package dev.varve.peer.relayed;

import dev.varve.api.Basis;
import dev.varve.feed.RelayProtocol;
import dev.varve.feed.RelayProtocol.Read;
import dev.varve.feed.RelayProtocol.Reply;
import dev.varve.feed.RelayProtocol.Status;
import dev.varve.feed.Timed;
import dev.varve.feed.Upstream;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Outlined;
import dev.varve.runtime.Refusal;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.Backoff;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the relay that a peer reads through, and makes its calls. Thread-safe.
 *
 * <p>The relays stand in an order of preference: those on this machine, and then the others in an
 * order that differs for each peer. The <em>current</em> place in that order moves in two ways:
 *
 * <ul>
 *   <li>Away, when the {@link Watchdog} finds that its relay has stopped, or that relay falls
 *       behind the log, or fails a read that the next source then answers. Past the last relay, the
 *       peer reads storage itself.
 *   <li>Back, when an earlier relay answers a probe and is warm and up to date. Probes are made at
 *       random moments, so a relay gets its peers back one by one.
 * </ul>
 *
 * <p>Of the reads that are slow, one at a time is also put to the next relay and then to storage,
 * and moves the peer if either answers first. A refused one is sent again to the same relay, after
 * a {@link Backoff}.
 */
final class Relays {
  private static final Logger LOG = LoggerFactory.getLogger(Relays.class);

  /**
   * Probes slow down from the one pace to the other while a relay is away. One that was restarted
   * then gets its peers over several seconds, in which it compiles its code.
   */
  private static final Duration PROBE_PACE = Duration.ofSeconds(1);

  private static final Duration SLOWEST_PROBE_PACE = Duration.ofSeconds(5);
  private static final int ABSENCE_PER_PACE = 4;

  /**
   * The clocks of the current relay and the next are read this often. So turning to the next needs
   * no handshake.
   */
  private static final Duration CLOCK_PACE = Duration.ofSeconds(5);

  /**
   * A probe cannot tell whether a relay reaches storage. So one that kept a read waiting and then
   * failed it rests so many times as long as that wait.
   */
  private static final int REST_PER_WAIT = 4;

  /**
   * If two running relays fail a read, the fault is most likely in storage, and a third would only
   * add load.
   */
  private static final int TRIED_PER_READ = 2;

  /**
   * Its peers are back within 10 s of its mending. One that is too early loses only an opinion's
   * wait.
   */
  private static final Duration LONGEST_REST = Duration.ofSeconds(3);

  private static final Duration LONG_WAIT = Duration.ofMillis(500);

  /** A refused read looks this often whether its relay has been left. */
  private static final Duration PAUSE_WATCH = Duration.ofMillis(200);

  /** Leaves a read of the default limit the time to be made again elsewhere. */
  private static final Duration SECOND_OPINION_AFTER = Duration.ofSeconds(2);

  private static final Duration STORAGE_OPINION_AFTER = Duration.ofSeconds(3);

  /** A read that has less than the default limit left asks sooner, but not before this. */
  private static final Duration SOONEST_OPINION = Duration.ofSeconds(1);

  private static final long UNKNOWN = Long.MIN_VALUE;

  private static final Set<ErrorCode> ANOTHER_MAY_ANSWER =
      EnumSet.of(
          ErrorCode.UNAVAILABLE,
          ErrorCode.UNKNOWN_OUTCOME,
          ErrorCode.NOT_READY,
          ErrorCode.INTERNAL,
          ErrorCode.UNAUTHORIZED);

  private final Host host;
  private final List<Address> order;
  private final Supplier<Read> probe;
  private final Watchdog watchdog;
  private final long[] nextProbeNs;
  private final AtomicBoolean seeingThrough = new AtomicBoolean();
  private final AtomicBoolean askingNext = new AtomicBoolean();
  private final AtomicBoolean askingStorage = new AtomicBoolean();

  /** How far each relay's clock is ahead of this peer's, or {@link #UNKNOWN}. */
  private final AtomicLongArray leadsNs;

  private final LongAdder calls;
  private final LongAdder refusals;
  private volatile int current;
  private long movedNs;
  private long nextClockNs;

  /** The place that was last left for its silence alone, or -1. */
  private volatile int suspect = -1;

  /** Takes a source of requests for the news that an up-to-date relay answers at once. */
  Relays(Host host, Cluster cluster, Supplier<Read> probe) {
    this.host = host;
    this.probe = probe;
    order = Upstream.relays(host, cluster);
    watchdog = new Watchdog(host, this);
    movedNs = host.nowNs();
    nextClockNs = movedNs;
    nextProbeNs = new long[order.size()];
    Arrays.fill(nextProbeNs, movedNs);
    leadsNs = new AtomicLongArray(LongStream.generate(() -> UNKNOWN).limit(size()).toArray());
    calls = host.metrics().counter("peer_relay_calls", "Calls that reads made to relays");
    refusals =
        host.metrics().counter("peer_relay_refusals", "Of those, the ones refused as overload");
    host.metrics()
        .gauge(
            "peer_relays_passed",
            "How many relays that this peer would prefer it is not using",
            () -> current);
  }

  /** Returns the current place, which is {@link #size} if no relay is in use. */
  int current() {
    return current;
  }

  int size() {
    return order.size();
  }

  Address at(int place) {
    return order.get(place);
  }

  Watchdog watchdog() {
    return watchdog;
  }

  /**
   * Makes a read, on this thread. If its caller gives up after a long wait, it may be made once
   * more on another. So may {@code direct} be, while a relay is slow.
   *
   * @param relayed makes it through one relay
   * @param direct makes it without a relay
   */
  <R> R read(Function<Via, R> relayed, Supplier<R> direct) {
    long startNs = host.nowNs();
    try {
      return Outlined.call(() -> readFromFirstThatAnswers(relayed, direct));
    } catch (VarveException e) {
      // Reads end before a relay gives up on storage, so none would learn that it has to be left.
      if (e.code() == ErrorCode.TIMEOUT
          && host.nowNs() - startNs > LONG_WAIT.toNanos()
          && seeingThrough.compareAndSet(false, true)) {
        host.spawn(() -> readFromFirstThatAnswers(relayed, direct))
            .whenComplete((unused, unused2) -> seeingThrough.set(false));
      }
      throw e;
    }
  }

  private <R> R readFromFirstThatAnswers(Function<Via, R> relayed, Supplier<R> direct) {
    long startNs = host.nowNs();
    int first = current;
    int place = first;
    int failures = 0;
    int breaks = 0;
    String why = "";
    Duration waited = Duration.ZERO;
    while (true) {
      boolean relay = place < order.size() && failures < TRIED_PER_READ;
      try {
        R answer = relay ? relayed.apply(new Via(place, direct)) : direct.get();
        for (int failed = first; failed < place; failed++) {
          rest(failed, waited, why);
        }
        return answer;
      } catch (VarveException e) {
        if (!relay || !ANOTHER_MAY_ANSWER.contains(e.code())) {
          throw e;
        }
        why = String.valueOf(e.getMessage());
        waited = Duration.ofNanos(host.nowNs() - startNs);
        boolean overdue = waited.compareTo(Backoff.READ_TIMEOUT) >= 0;
        // A relay that lacks the read's t, or whose connection was replaced, may be only slow.
        boolean slow =
            e.code() == ErrorCode.NOT_READY
                ? waited.compareTo(watchdog.grace()) < 0 && spareNs(waited) > 0
                : e.code() == ErrorCode.UNKNOWN_OUTCOME && !overdue && breaks++ == 0;
        if (current != first && !overdue) {
          first = current;
          place = first;
        } else if (!slow) {
          place++;
          failures += Refusal.caused(e) ? 0 : 1;
          if (overdue && current < size() && (place >= size() || failures >= TRIED_PER_READ)) {
            throw new VarveException(ErrorCode.TIMEOUT, "no relay answered in time: " + why, e);
          }
        }
      }
    }
  }

  /**
   * Makes a call that only saves work. It gives up once a slow relay would leave the read too
   * little time to do without.
   */
  <Q, R> R callIfPrompt(int place, Rpc<Timed<Q>, R> rpc, Q request) {
    long startNs = host.nowNs();
    long patienceNs = spareNs(Duration.ZERO);
    return call(place, rpc, request, () -> patienceNs - (host.nowNs() - startNs));
  }

  /** Returns how much longer this thread's read can wait for a relay, and still do without it. */
  private long spareNs(Duration waited) {
    return Math.max(
        SOONEST_OPINION.minus(waited).toNanos(),
        host.timeLeftNs() - STORAGE_OPINION_AFTER.toNanos());
  }

  /** Watches a call that has no answer yet. Any thread may ask. */
  private interface Watch {
    Watch NONE = () -> Long.MAX_VALUE;

    /** Returns how long it can be left alone, or no more than zero to give the call up. */
    long look();
  }

  /** Calls the relay at a place, and gives up early if that relay is left meanwhile. */
  private <Q, R> R call(int place, Rpc<Timed<Q>, R> rpc, Q request, Watch watch) {
    for (Backoff backoff = new Backoff(host); ; ) {
      long leadNs = leadsNs.get(place);
      long deadlineNs = leadNs == UNKNOWN ? Timed.NEVER : backoff.deadlineNs() + leadNs;
      try {
        calls.increment();
        return exchange(place, rpc, new Timed<>(deadlineNs, request), backoff.left(), watch);
      } catch (VarveException e) {
        host.checkDeadline();
        if (e.code() == ErrorCode.TIMEOUT
            && leadNs != UNKNOWN
            && backoff.left().isPositive()
            && !Thread.currentThread().isInterrupted()) {
          // The relay's clock is not where it was, as after a reboot.
          leadsNs.set(place, UNKNOWN);
        } else {
          refusals.add(e.code() == ErrorCode.OVERLOADED ? 1 : 0);
          pause(place, backoff.after(e), watch, e);
        }
      }
    }
  }

  /** A relay that is cut off still answers old reads, so an answer alone does not recommend it. */
  private <Q, R> R callIfUpToDate(int place, Rpc<Timed<Q>, R> rpc, Q request) {
    CompletableFuture<Boolean> upToDate = isUpToDate(place, unused -> true);
    R reply = call(place, rpc, request, Watch.NONE);
    if (!host.await(upToDate)) {
      throw new VarveException(ErrorCode.NOT_READY, at(place).node() + " is behind this peer");
    }
    return reply;
  }

  /** Waits for the next try of a refused call, which comes sooner if its watch is due. */
  private void pause(int place, CompletableFuture<Unit> over, Watch watch, VarveException refusal) {
    long startNs = host.nowNs();
    long mostNs = over.isDone() ? 1 : watch.look();
    while (!over.isDone() && current <= place && host.nowNs() - startNs < mostNs) {
      long leftNs = mostNs - (host.nowNs() - startNs);
      host.awaitAtMost(Duration.ofNanos(Math.min(leftNs, PAUSE_WATCH.toNanos())), over);
    }
    if (over.isCompletedExceptionally()) {
      host.await(over);
    }
    if (mostNs <= 0 || current > place) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, String.valueOf(refusal.getMessage()), refusal);
    }
  }

  /** The relay through which a read is being tried. */
  final class Via {
    private final int place;
    private final Supplier<?> direct;

    private Via(int place, Supplier<?> direct) {
      this.place = place;
      this.direct = direct;
    }

    <Q, R> R call(Rpc<Timed<Q>, R> rpc, Q request) {
      SecondOpinion opinion =
          new SecondOpinion(place, () -> callIfUpToDate(place + 1, rpc, request), direct);
      R reply = Relays.this.call(place, rpc, request, opinion);
      opinion.answered = true;
      return reply;
    }
  }

  /**
   * Finds out whether a long wait is the fault of its relay, such as one that is overloaded or
   * cannot reach storage. If so the peer moves, and all its waiting reads follow.
   */
  private final class SecondOpinion implements Watch {
    private final int place;
    private final Supplier<?> ofNext;
    private final Supplier<?> ofStorage;
    private final long startNs = host.nowNs();
    private final long spentNs = Math.max(0, Basis.DEFAULT_TIMEOUT.toNanos() - host.timeLeftNs());
    private volatile boolean askedNext;
    private volatile boolean askedStorage;
    volatile boolean answered;

    SecondOpinion(int place, Supplier<?> ofNext, Supplier<?> ofStorage) {
      this.place = place;
      this.ofNext = ofNext;
      this.ofStorage = ofStorage;
    }

    @Override
    public long look() {
      long untilNextNs = place + 1 < size() ? dueInNs(SECOND_OPINION_AFTER) : Long.MAX_VALUE;
      long untilStorageNs = dueInNs(STORAGE_OPINION_AFTER);
      if (!askedNext && untilNextNs <= 0 && current <= place) {
        askedNext = ask(askingNext, ofNext, () -> outrun(place, place + 1, SECOND_OPINION_AFTER));
      }
      if (!askedStorage && untilStorageNs <= 0 && current <= place) {
        askedStorage =
            ask(askingStorage, ofStorage, () -> outrun(place, size(), STORAGE_OPINION_AFTER));
      }
      return Math.min(
          untilNextNs > 0 ? untilNextNs : Long.MAX_VALUE,
          untilStorageNs > 0 ? untilStorageNs : Long.MAX_VALUE);
    }

    private long dueInNs(Duration after) {
      return Math.max(SOONEST_OPINION.toNanos(), after.toNanos() - spentNs)
          - (host.nowNs() - startNs);
    }

    /** Returns false if another read is being put to that source. */
    private boolean ask(AtomicBoolean asking, Supplier<?> source, Runnable ifFirst) {
      if (!asking.compareAndSet(false, true)) {
        return false;
      }
      host.spawn(source::get)
          .whenComplete((unused, failure) -> {
            asking.set(false);
            if (failure == null && !answered) {
              ifFirst.run();
            }
          });
      return true;
    }
  }

  /** Asks the relay at a place for the news, once. */
  Reply poll(int place, Read poll, Duration limit) {
    return exchange(place, RelayProtocol.READ, poll, limit, Watch.NONE);
  }

  private <Q, R> R exchange(int place, Rpc<Q, R> rpc, Q request, Duration limit, Watch watch) {
    // A call that began before a return to an earlier relay is left to finish.
    R reply =
        host.exchange(
            at(place),
            rpc,
            request,
            limit,
            () -> watch.look() > 0 && current <= place && suspect != place);
    if (place == current && reply instanceof Reply) {
      watchdog.heard(true);
    }
    return reply;
  }

  /** Moves past the relay at a place, if it is the current one. */
  void leave(int place, String why) {
    move(place, place + 1, Duration.ZERO, why);
  }

  /** Moves from a silent relay to one that answers, until the first is {@link #excuse excused}. */
  synchronized void turn(int from, int to, String why) {
    if (current == from) {
      move(from, to, Duration.ZERO, why);
      suspect = from;
    }
  }

  /** Takes note that a suspected relay has answered. */
  synchronized void excuse(int place) {
    if (place == current) {
      watchdog.heard(false);
    } else if (place == suspect) {
      suspect = -1;
      returnTo(place);
    }
  }

  /** Asks whether a relay is worth turning to. The future may also fail. */
  CompletableFuture<Boolean> isFit(int place) {
    // Even a cold relay is better than none, since its peers share what it fetches.
    return isUpToDate(place, status -> status.warm() || current == order.size());
  }

  /** Asks whether a relay has reached this peer's position, with a status that will do. */
  private CompletableFuture<Boolean> isUpToDate(int place, Predicate<Status> willDo) {
    Read request = probe.get();
    return host.network()
        .call(at(place), RelayProtocol.READ, request, watchdog.grace())
        .thenApply(reply -> {
          Status status = reply.news().status();
          return !request.until().goal().isAfter(status.position()) && willDo.test(status);
        });
  }

  /**
   * Probes the first earlier relay that is due, and keeps in touch with the next. Does not block.
   */
  synchronized void probe() {
    long nowNs = host.nowNs();
    if (nowNs - nextClockNs >= 0) {
      nextClockNs = nowNs + jitteredNs(CLOCK_PACE.toNanos());
      IntStream.range(current, Math.min(current + 2, size())).forEach(this::readClock);
    }
    for (int place = 0; place < current; place++) {
      if (nowNs - nextProbeNs[place] >= 0) {
        long absenceNs = current == order.size() ? 0 : nowNs - movedNs;
        long paceNs =
            Math.clamp(
                absenceNs / ABSENCE_PER_PACE, PROBE_PACE.toNanos(), SLOWEST_PROBE_PACE.toNanos());
        nextProbeNs[place] = nowNs + jitteredNs(paceNs);
        int probed = place;
        isFit(place)
            .thenAccept(fit -> {
              // A late answer, as after a pause, says only that the relay had what was new then.
              long waitedNs = host.nowNs() - nowNs;
              if (fit && (current == size() || waitedNs < 2 * watchdog.patience().toNanos())) {
                returnTo(probed);
              }
            });
        return;
      }
    }
  }

  private void readClock(int place) {
    host.network()
        .call(at(place), Timed.CLOCK, Unit.UNIT, CLOCK_PACE)
        .thenAccept(clockNs -> leadsNs.set(place, clockNs - host.nowNs()));
  }

  private synchronized void returnTo(int place) {
    if (place < current) {
      LOG.info("Reading through {} again", at(place).node());
      settleOn(place);
    }
  }

  /** Moves past a relay that has failed a read which the next source answered. */
  private synchronized void rest(int place, Duration waited, String why) {
    if (current == place) {
      Duration rest = waited.multipliedBy(REST_PER_WAIT);
      move(place, place + 1, rest.compareTo(LONGEST_REST) < 0 ? rest : LONGEST_REST, why);
    }
  }

  /** Moves to a source that has answered a read before the relay at a place, and the next, did. */
  private synchronized void outrun(int place, int to, Duration waited) {
    if (current > place) {
      return;
    }
    String why = (to < size() ? "the next relay" : "storage") + " answered a read first";
    while (current < Math.min(to, place + TRIED_PER_READ)) {
      rest(current, waited, why);
    }
    if (current < to) {
      move(current, to, Duration.ZERO, why);
    }
  }

  private synchronized void move(int from, int to, Duration rest, String why) {
    if (current == from) {
      nextProbeNs[from] = host.nowNs() + jitteredNs(PROBE_PACE.plus(rest).toNanos());
      settleOn(to);
      LOG.info(
          "Leaving {} for {}: {}", at(from).node(), to < size() ? at(to).node() : "storage", why);
    }
  }

  private void settleOn(int place) {
    watchdog.heard(false);
    current = place;
    suspect = -1;
    movedNs = host.nowNs();
    nextClockNs = movedNs;
  }

  /** Returns from once to twice a duration. */
  private long jitteredNs(long leastNs) {
    return leastNs + host.random().nextLong(leastNs);
  }
}

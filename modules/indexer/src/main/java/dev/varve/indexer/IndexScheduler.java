package dev.varve.indexer;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares a backlog's flushes and merges between the active indexer and the standbys. Thread-safe.
 *
 * <p>A task goes to whoever has the least to do. A standby that fails one is left out for a while,
 * and the task is tried again under new names. So is one that is slow over a flush, for which all
 * later ones wait.
 */
final class IndexScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(IndexScheduler.class);

  /** The active indexer holds the frames of every flush, which bounds this. */
  private static final int MOST_HELPERS = 4;

  private static final int FLUSHES_PER_HELPER = 2;

  /** A merge keeps about as many cores busy as so many flushes do. */
  private static final int MERGE_WEIGHT = 2;

  private static final int REST_LEASES = 10;

  /** Has no address if it is this indexer. */
  private static final class Member {
    final @Nullable Address address;
    final int places;
    int flushes;
    int merges;
    long backNs;

    Member(@Nullable Address address, int places, long nowNs) {
      this.address = address;
      this.places = places;
      this.backNs = nowNs;
    }

    int load() {
      return flushes + MERGE_WEIGHT * merges;
    }
  }

  private final Host host;
  private final IndexerTerm term;
  private final IndexerConfig config;
  private final List<Member> members = new ArrayList<>();
  private volatile long ownFlushNs;

  IndexScheduler(Host host, IndexerTerm term, List<Address> standbys, IndexerConfig config) {
    this.host = host;
    this.term = term;
    this.config = config;
    int places = config.limits().parallelFlushes();
    members.add(new Member(null, places, host.nowNs()));
    standbys.stream()
        .limit(MOST_HELPERS)
        .forEach(address -> members.add(new Member(address, places, host.nowNs())));
  }

  /** Returns how long either side waits to hear from the other. */
  static Duration patience(IndexerConfig config) {
    return config.timing().lease().multipliedBy(2);
  }

  /** Returns how many flushes may be under way. */
  int places() {
    return config.limits().parallelFlushes() + FLUSHES_PER_HELPER * helpers();
  }

  /** Counts the standbys that are not known to be out. */
  synchronized int helpers() {
    return (int) members.stream().filter(this::isAvailable).count() - 1;
  }

  /**
   * Has a task done once there is a place for it. Blocks.
   *
   * @param shared whether a standby may do it
   * @param here does it on this indexer
   */
  Task.Made perform(Task task, boolean shared, Supplier<Task.Made> here) {
    while (true) {
      term.checkNotEnded();
      Member member = assign(task, shared);
      if (member == null) {
        host.await(host.delay(config.timing().poll()));
        continue;
      }
      try {
        if (member.address == null) {
          long startNs = host.nowNs();
          Task.Made made = here.get();
          if (shared && task instanceof Task.Flush) {
            ownFlushNs = host.nowNs() - startNs;
          }
          return made;
        }
        if (start(task, member, member.address)) {
          return await(task, member, member.address);
        }
      } finally {
        count(task, member, -1);
      }
    }
  }

  private synchronized @Nullable Member assign(Task task, boolean shared) {
    Member best = null;
    for (Member member : shared ? members : members.subList(0, 1)) {
      if (isAvailable(member)
          && !(task instanceof Task.Flush && member.flushes >= member.places)
          && (best == null || member.load() < best.load())) {
        best = member;
      }
    }
    if (best != null) {
      count(task, best, 1);
    }
    return best;
  }

  /** Returns false if the standby certainly did not start. */
  private boolean start(Task task, Member member, Address address) {
    try {
      TaskServer.Start start = new TaskServer.Start(task);
      host.await(host.network().call(address, TaskServer.START, start, config.timing().lease()));
      return true;
    } catch (VarveException e) {
      rest(member, e);
      if (e.code() == ErrorCode.UNAVAILABLE || e.code() == ErrorCode.OVERLOADED) {
        return false;
      }
      throw e;
    }
  }

  private Task.Made await(Task task, Member member, Address address) {
    try {
      long startNs = host.nowNs();
      Task.Made made;
      do {
        term.checkNotEnded();
        if (task instanceof Task.Flush && isOverdue(host.nowNs() - startNs)) {
          throw new VarveException(ErrorCode.UNAVAILABLE, "it is too slow over a flush");
        }
        made =
            host.await(
                host.network().call(address, TaskServer.AWAIT, task.job(), patience(config)));
      } while (made.equals(Task.Made.NOT_YET));
      return made;
    } catch (VarveException e) {
      rest(member, e);
      throw e;
    }
  }

  /**
   * Goes by this indexer's own last flush of a full piece, and awaits the first if it is under way.
   */
  private synchronized boolean isOverdue(long tookNs) {
    return tookNs > Math.max(patience(config).toNanos(), 2 * ownFlushNs)
        && (ownFlushNs > 0 || members.getFirst().flushes == 0);
  }

  private synchronized void rest(Member member, VarveException why) {
    LOG.info("The indexer at {} is not helping: {}", member.address, why.getMessage());
    member.backNs = host.nowNs() + REST_LEASES * config.timing().lease().toNanos();
  }

  private synchronized void count(Task task, Member member, int change) {
    if (task instanceof Task.Flush) {
      member.flushes += change;
    } else {
      member.merges += change;
    }
  }

  private boolean isAvailable(Member member) {
    return host.nowNs() - member.backNs >= 0;
  }
}

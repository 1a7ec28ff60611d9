package dev.varve.audit.verify;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The problems found so far, and a line of progress every so often. Thread-safe. */
public final class Findings {
  private static final int MAX_LISTED = 200;
  private static final long PROGRESS_NS = Duration.ofSeconds(2).toNanos();

  private final Host host;
  private final Consumer<String> progress;
  private final Set<String> problems = new LinkedHashSet<>();
  private final boolean needsAll;
  private long unlisted;
  private boolean damaged;
  private volatile long shownNs;

  public Findings(Host host, Consumer<String> progress) {
    this(host, progress, false);
  }

  /** With {@code needsAll}, the first thing that cannot be checked ends the whole check. */
  Findings(Host host, Consumer<String> progress, boolean needsAll) {
    this.host = host;
    this.progress = progress;
    this.needsAll = needsAll;
  }

  /** Notes something that was found to be wrong. */
  public synchronized void add(String problem) {
    damaged = true;
    list(problem);
  }

  /** Is false if its only problems are things that could not be checked. */
  synchronized boolean hasDamage() {
    return damaged;
  }

  private synchronized void list(String problem) {
    if (problems.size() < MAX_LISTED) {
      problems.add(problem);
    } else {
      unlisted++;
    }
  }

  /**
   * Runs a check, and tells whether it passed. Whatever stops it is a problem, since bad bytes can
   * cause any exception, except that the caller must deal with collection.
   */
  boolean check(String subject, Runnable check) {
    try {
      check.run();
      return true;
    } catch (RuntimeException thrown) {
      VarveException e = VarveException.from(thrown);
      if (e.code() == ErrorCode.CORRUPT || e.code() == ErrorCode.INTERNAL) {
        add(subject + ": " + e.getMessage());
      } else if (e.code() == ErrorCode.GONE || needsAll) {
        throw e;
      } else {
        list(subject + " could not be checked: " + e.getMessage());
      }
      return false;
    }
  }

  public synchronized List<String> problems() {
    List<String> all = new ArrayList<>(problems);
    if (unlisted > 0) {
      all.add("and " + unlisted + " more");
    }
    return all;
  }

  /** Announces a stage, and returns what to call with each amount of it that gets done. */
  public LongConsumer stage(String doing, long total, String unit) {
    progress.accept("%s: %,d %s".formatted(doing, total, unit));
    shownNs = host.nowNs();
    AtomicLong done = new AtomicLong();
    return amount -> show(doing, done.addAndGet(amount), total);
  }

  private synchronized void show(String doing, long done, long total) {
    if (host.nowNs() - shownNs >= PROGRESS_NS) {
      shownNs = host.nowNs();
      progress.accept("%s: %d%%".formatted(doing, 100 * done / Math.max(1, total)));
    }
  }
}

package dev.varve.quorum;

import dev.varve.quorum.Protocol.Report;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a member may vote. It does no I/O.
 *
 * <p>Every start is a new incarnation, which does not vote until it meets the {@link RestartRule}.
 * When the group begins to change, each member goes on voting and meets the rule once more, to take
 * over. The change ends when a majority of the new members have.
 */
final class Standing {
  private static final Logger LOG = LoggerFactory.getLogger(Standing.class);

  /** Keeps clear of any epoch that only a node that was given up had heard of. */
  private static final long EPOCHS_SKIPPED_ON_WAIVER = 1000;

  private static final Duration EXPLAIN_AFTER = Duration.ofSeconds(5);
  private static final Duration EXPLAIN_EVERY = Duration.ofSeconds(30);

  private final Host host;
  private final Store store;
  private RestartRule rule = new RestartRule();
  private long incarnation;
  private long generation;
  private long explainAtNs;
  private boolean recovered;
  private boolean ruleMet;

  Standing(Host host, Store store) {
    this.host = host;
    this.store = store;
    reincarnate();
  }

  boolean isVoting() {
    return recovered && store.group().includes(host.name()) && !store.hasFailed();
  }

  boolean tookOver() {
    return ruleMet && generation == store.group().generation();
  }

  Stamp stamp() {
    return new Stamp(host.name(), isVoting(), store.group(), store.incarnations());
  }

  void absorb(Stamp stamp) {
    store.adopt(stamp.group());
    store.learnIncarnations(stamp.incarnations());
    if (stamp.incarnationOf(host.name()) > incarnation) {
      reincarnate();
    }
  }

  /** Takes in the reply to a poll that this incarnation sent, and whose stamp was absorbed. */
  void hear(Report report) {
    if (isCatchingUp() && report.stamp().incarnationOf(host.name()) == incarnation) {
      store.promise(report.promised());
      report
          .refs()
          .forEach((name, ref) -> store.put(name, store.refs().get(name).promise(ref.promised())));
      rule.hear(report);
    }
  }

  void waive(String node) {
    if (isCatchingUp()) {
      rule.waive(node);
    }
  }

  void review() {
    if (!isCatchingUp() || !store.group().includes(host.name())) {
      return;
    }
    if (!rule.isMet(store)) {
      explainWait();
      return;
    }
    if (!rule.waived().isEmpty()) {
      LOG.warn("{} goes on without {}, as an operator asked", host.name(), rule.waived());
      store.promise(store.promised() + EPOCHS_SKIPPED_ON_WAIVER);
    }
    LOG.info("{} has caught up to t = {} and votes", host.name(), store.chain().mark().t());
    recovered = true;
    ruleMet = true;
    store.healed();
  }

  private void explainWait() {
    if (!recovered && host.nowNs() - explainAtNs >= 0) {
      List<String> silent = rule.unheard(store.group().members());
      LOG.warn(
          "{} does not vote yet: {}",
          host.name(),
          silent.isEmpty()
              ? "it is catching up, from t = " + store.chain().mark().t()
              : "it has not heard from " + silent + " since it started");
      explainAtNs = host.nowNs() + EXPLAIN_EVERY.toNanos();
    }
  }

  private boolean isCatchingUp() {
    if (generation != store.group().generation()) {
      generation = store.group().generation();
      rule = new RestartRule();
      ruleMet = false;
    }
    return !recovered || (store.group().isChanging() && !ruleMet);
  }

  /** An old disk may repeat a count, so the low bits are random. The greater of the two wins. */
  private void reincarnate() {
    long count = store.incarnations().getOrDefault(host.name(), 0L) >>> 32;
    incarnation = (count + 1) << 32 | host.random().nextLong(1L << 32);
    store.learnIncarnations(Map.of(host.name(), incarnation));
    rule = new RestartRule();
    explainAtNs = host.nowNs() + EXPLAIN_AFTER.toNanos();
    recovered = false;
    ruleMet = false;
  }
}

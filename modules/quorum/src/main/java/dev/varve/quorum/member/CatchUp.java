package dev.varve.quorum.member;

import dev.varve.quorum.journal.Chain;
import dev.varve.quorum.journal.Store;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.quorum.protocol.LogRecord;
import dev.varve.quorum.protocol.Mark;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.quorum.protocol.Protocol.Copy;
import dev.varve.quorum.protocol.Protocol.RefCopy;
import dev.varve.quorum.protocol.Protocol.Report;
import dev.varve.quorum.protocol.Registers;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Copies from members that are ahead. Taking a log with a greater mark, or a value with a greater
 * ballot, is safe whatever has been promised, since it holds all that was committed of the lesser.
 * That does not hold across a recovery, so a copy that was asked for before one is dropped.
 */
final class CatchUp {
  private final Host host;
  private final Executor loop;
  private final LogConfig config;
  private final Store store;
  private final Chain chain;
  private final Runnable onProgress;
  private final LongAdder copiedBytes;
  private final Set<String> copyingRefs = new HashSet<>();
  private @Nullable Address source;
  private long attempt;

  CatchUp(Host host, Executor loop, LogConfig config, Store store, Runnable onProgress) {
    this.host = host;
    this.loop = loop;
    this.config = config;
    this.store = store;
    this.chain = store.chain();
    this.onProgress = onProgress;
    this.copiedBytes = host.metrics().counter("log_copied_bytes", "Log copied from other members");
  }

  /** Starts whatever copies are due, given the reports of the members that are answering. */
  void consider(Map<Address, Report> reports) {
    Address best = null;
    Mark furthest = chain.mark();
    for (Map.Entry<Address, Report> entry : reports.entrySet()) {
      if (entry.getValue().mark().isAfter(furthest)) {
        best = entry.getKey();
        furthest = entry.getValue().mark();
      }
      entry
          .getValue()
          .refs()
          .forEach((name, theirs) -> {
            if (store.refs().get(name).lacks(theirs)) {
              copyRef(entry.getKey(), name);
            }
          });
    }
    if (best != null && (source == null || !reports.containsKey(source))) {
      source = best;
      copyLog(best, chain.committed().t(), ++attempt);
    }
  }

  private void copyLog(Address from, long afterT, long thisAttempt) {
    long recoveries = store.group().recoveries();
    host.network()
        .call(from, Protocol.COPY, afterT, config.patience())
        .thenComposeAsync(
            copy -> {
              long nextT = store.group().recoveries() == recoveries ? apply(copy) : 0;
              onProgress.run();
              return store.journal().durable().thenApply(_ -> nextT);
            },
            loop)
        .whenCompleteAsync(
            (nextT, _) -> {
              if (attempt != thisAttempt) {
                return;
              }
              if (nextT != null && nextT > afterT) {
                copyLog(from, nextT, thisAttempt);
              } else {
                source = null;
              }
            },
            loop);
  }

  /** Returns the t after which to ask for more, or 0 to stop. */
  private long apply(Copy copy) {
    if (!copy.mark().isAfter(chain.mark())) {
      return 0;
    }
    store.promise(copy.mark().epoch());
    chain.commit(copy.base());
    if (copy.base().t() > chain.committed().t()) {
      store.restartAt(copy.base());
    }
    long reachedT = 0;
    for (LogRecord record : copy.records()) {
      if (record.mark().t() > chain.committed().t() && !chain.holds(record.mark())) {
        if (!copy.mark().isAfter(chain.mark()) || !chain.fits(record)) {
          return 0;
        }
        store.link(record);
        copiedBytes.add(record.frames().length);
      }
      reachedT = record.mark().t();
      if (reachedT <= copy.committed().t()) {
        chain.commit(record.mark());
      }
    }
    if (copy.mark().isAfter(chain.mark()) && chain.holds(copy.mark())) {
      store.link(LogRecord.watermark(copy.mark()));
    }
    store.regainWatermark();
    chain.commit(copy.committed());
    return copy.mark().isAfter(chain.mark()) ? reachedT : 0;
  }

  private void copyRef(Address from, String name) {
    String key = from + " " + name;
    long recoveries = store.group().recoveries();
    if (copyingRefs.add(key)) {
      host.network()
          .call(from, Protocol.COPY_REF, name, config.patience())
          .whenCompleteAsync(
              (copy, _) -> {
                copyingRefs.remove(key);
                if (copy != null && store.group().recoveries() == recoveries) {
                  merge(name, copy);
                }
              },
              loop);
    }
  }

  private void merge(String name, RefCopy copy) {
    Registers.Register merged =
        store.refs().get(name).accept(copy.register().accepted(), copy.accepted());
    store.put(name, merged.choose(copy.chosen()), copy.accepted(), copy.chosen());
    onProgress.run();
  }
}

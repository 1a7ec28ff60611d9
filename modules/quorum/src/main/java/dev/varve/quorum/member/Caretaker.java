package dev.varve.quorum.member;

import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.storage.LogStore;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the last commits readable when no writer does. Members cannot prove them once they have
 * promised a later epoch, so one wins an epoch as any writer would, and lets it go at once. It is
 * called on the acceptor's loop.
 */
public final class Caretaker {
  private static final Logger LOG = LoggerFactory.getLogger(Caretaker.class);

  /** Lets a standby go first. Members add to it at random, so that they are seldom rivals. */
  private static final Duration WAIT = Duration.ofSeconds(1);

  private final Host host;
  private final LogStore log;
  private boolean waiting;
  private long dueNs;
  private volatile boolean working;

  public Caretaker(Host host, LogStore log) {
    this.host = host;
    this.log = log;
  }

  public void tick(boolean needed) {
    if (!needed || working) {
      waiting = false;
    } else if (!waiting) {
      waiting = true;
      dueNs = host.nowNs() + WAIT.toNanos() + host.random().nextLong(WAIT.toNanos());
    } else if (host.nowNs() - dueNs >= 0) {
      working = true;
      log.acquire(host.name(), false)
          .whenComplete((writer, failure) -> {
            if (writer != null) {
              LOG.info(
                  "{} has committed the log up to t = {}, for want of a writer",
                  host.name(),
                  writer.start().t());
              writer.close();
            } else {
              LOG.debug(
                  "{} cannot commit the log: {}",
                  host.name(),
                  VarveException.from(failure).getMessage());
            }
            working = false;
          });
    }
  }
}

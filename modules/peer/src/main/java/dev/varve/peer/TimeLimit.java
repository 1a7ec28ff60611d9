package dev.varve.peer;

import dev.varve.api.Basis;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The time that each public read has, for all the waits beneath it. */
record TimeLimit(Host host, Duration limit) {
  /** Each holds some kilobytes that no allowance counts. */
  static final int MOST_WAITING = 1 << 14;

  /** Refuses a new call behind a backlog, since nothing else bounds an application's threads. */
  private static void admit(Host host) {
    if (host.waiters() >= MOST_WAITING && host.deadline() == null) {
      throw new VarveException(
          ErrorCode.OVERLOADED, MOST_WAITING + " reads are waiting on this peer: try again");
    }
  }

  static TimeLimit usual(Host host) {
    return new TimeLimit(host, Basis.DEFAULT_TIMEOUT);
  }

  /** Makes a read. One that is part of another has that one's deadline. */
  <T extends @Nullable Object> T read(Supplier<T> work) {
    admit(host);
    return host.deadline() != null ? work.get() : host.limited(limit, this::late, work);
  }

  /** Opens an iterator when it is first asked, and makes each of its steps a read. */
  <T> Iterator<T> steps(Supplier<Iterator<T>> open) {
    return new Iterator<>() {
      private @Nullable Iterator<T> opened;
      private boolean isReady;

      @Override
      public boolean hasNext() {
        isReady = isReady || read(() -> opened().hasNext());
        return isReady;
      }

      @Override
      public T next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        isReady = false;
        return opened().next();
      }

      private Iterator<T> opened() {
        if (opened == null) {
          opened = open.get();
        }
        return opened;
      }
    };
  }

  private VarveException late() {
    return new VarveException(
        ErrorCode.TIMEOUT,
        "the read did not finish within "
            + TimeUnit.MILLISECONDS.convert(limit)
            + " ms: try again, or give it longer");
  }
}

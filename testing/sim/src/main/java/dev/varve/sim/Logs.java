package dev.varve.sim;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** Gives each simulation what its own thread logs, since the system outlives most of its bugs. */
public final class Logs {
  /** Stops following when it is closed. */
  public interface Following extends AutoCloseable {
    @Override
    void close();
  }

  private static final ThreadLocal<Consumer<ILoggingEvent>> FOLLOWER =
      ThreadLocal.withInitial(() -> _ -> {});
  private static final Logger ROOT = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
  private static volatile boolean printing;

  static {
    UnsynchronizedAppenderBase<ILoggingEvent> appender =
        new UnsynchronizedAppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            FOLLOWER.get().accept(event);
          }
        };
    appender.setContext(ROOT.getLoggerContext());
    appender.start();
    ROOT.detachAndStopAllAppenders();
    ROOT.addAppender(appender);
    ROOT.setLevel(Level.WARN);
  }

  private Logs() {}

  /** Prints from now on, at a level such as {@code info}, with the simulated time. */
  static void print(String level) {
    printing = true;
    ROOT.setLevel(Level.toLevel(level, Level.INFO));
  }

  /** Shows a listener each exception that this thread logs. */
  public static Following follow(Supplier<Duration> clock, Consumer<Throwable> listener) {
    FOLLOWER.set(event -> {
      if (printing) {
        String source = event.getLoggerName().substring(event.getLoggerName().lastIndexOf('.') + 1);
        System.out.printf(
            "%9.4f %-12s %s%n", clock.get().toNanos() / 1e9, source, event.getFormattedMessage());
      }
      if (event.getThrowableProxy() instanceof ThrowableProxy proxy) {
        listener.accept(proxy.getThrowable());
      }
    });
    return FOLLOWER::remove;
  }
}

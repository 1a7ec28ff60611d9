package dev.varve.cli.output;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the log to standard error. It is code because an XML file would slow every start. Nodes log
 * from INFO and other commands only errors, unless {@code VARVE_LOG} names a level.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  private static final String STANDARD_ERROR = "System.err";
  private static final int QUEUED_LINES = 4096;

  /** A pattern would link all of Logback's 68 converters, which is a twentieth of a start. */
  private static final class Lines extends LayoutBase<ILoggingEvent> {
    private final DateTimeFormatter time =
        new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

    @Override
    public String doLayout(ILoggingEvent event) {
      String logger = event.getLoggerName();
      return "%s %-5s %s: %s%n%s"
          .formatted(
              time.format(event.getInstant()),
              event.getLevel(),
              logger.substring(logger.lastIndexOf('.') + 1),
              event.getFormattedMessage(),
              ThrowableProxyUtil.asString(event.getThrowableProxy()));
    }
  }

  @Override
  public ExecutionStatus configure(LoggerContext loggers) {
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setContext(loggers);
    encoder.setLayout(new Lines());
    encoder.start();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(loggers);
    appender.setName(STANDARD_ERROR);
    appender.setTarget(STANDARD_ERROR);
    appender.setEncoder(encoder);
    appender.start();
    loggers.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
    // These report on cipher names and network cards at every start, to no purpose here.
    loggers.getLogger("io.netty.handler.ssl.ReferenceCountedOpenSslContext").setLevel(Level.WARN);
    loggers.getLogger("io.netty.util.internal.MacAddressUtil").setLevel(Level.ERROR);
    setLevel(loggers, Level.ERROR);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** A node never waits for its log. Lines that find the queue full are dropped. */
  public static void forNode() {
    LoggerContext loggers = (LoggerContext) LoggerFactory.getILoggerFactory();
    var root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
    AsyncAppender queue = new AsyncAppender();
    queue.setContext(loggers);
    queue.setQueueSize(QUEUED_LINES);
    queue.setDiscardingThreshold(0);
    queue.setNeverBlock(true);
    queue.addAppender(root.getAppender(STANDARD_ERROR));
    queue.start();
    root.detachAppender(STANDARD_ERROR);
    root.addAppender(queue);
    setLevel(loggers, Level.INFO);
  }

  /** Gives a node's last lines a second to be written. */
  public static void finish() {
    ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
  }

  private static void setLevel(LoggerContext loggers, Level usual) {
    loggers
        .getLogger(Logger.ROOT_LOGGER_NAME)
        .setLevel(Level.toLevel(System.getenv("VARVE_LOG"), usual));
  }
}

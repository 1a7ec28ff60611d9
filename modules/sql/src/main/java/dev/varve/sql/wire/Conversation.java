package dev.varve.sql.wire;

import dev.varve.model.VarveException;
import dev.varve.server.auth.Authenticator;
import dev.varve.sql.engine.SqlException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The thread of a connection that has signed in, and the ways for other threads to stop it. It is a
 * platform thread, so that a long query holds up none of the virtual threads of HTTP calls.
 */
final class Conversation {
  /** A portal that nobody fetches from gives its memory back after this long. */
  private static final Duration IDLE = Duration.ofMinutes(10);

  private static final String BAD_TOKEN = "28P01";

  final String user;
  final Replies out = new Replies();

  /** What the message that is being answered takes, with a row that waits to be sent. */
  final Share working;

  private final SqlServer server;
  private final Link link;
  private final Authenticator.Visitor watcher;
  private final Pass pass;
  private final Protocol protocol;
  private final Thread thread = Thread.ofPlatform().daemon().name("sql").unstarted(this::run);
  private long key;
  private volatile @Nullable SqlException cancelled;
  private volatile @Nullable SqlException ended;

  // Guarded by this.
  private boolean busy;

  /** Throws unless the token and the connection's parameters are good. */
  Conversation(
      SqlServer server,
      Link link,
      Authenticator.Visitor gate,
      String token,
      Map<String, String> parameters) {
    this.server = server;
    this.link = link;
    this.working = new Share(server.workingBytes, SqlServer.OWN_WORKING_BYTES);
    this.watcher = gate;
    this.pass = Pass.signIn(gate, token);
    this.user = pass.caller().name();
    Settings settings = new Settings(parameters);
    this.protocol = new Protocol(server, this, settings, new Reads(server, settings, pass));
  }

  void start(long cancelKey) {
    key = cancelKey;
    thread.start();
  }

  private void run() {
    try {
      out.add('R', body -> body.writeInt(0)).add('K', body -> body.writeLong(key));
      protocol.ready();
      while (ended == null) {
        Message message = link.receive(IDLE);
        if (message == null) {
          protocol.portals.clear();
        } else {
          answer(message);
        }
      }
    } catch (InterruptedException _) {
      // It has been ended.
    } catch (RuntimeException e) {
      end(Replies.refusal(e));
    } finally {
      server.leave(key);
      link.close(ended);
      protocol.close();
    }
  }

  private void answer(Message message) {
    setBusy(true);
    try {
      protocol.answer(message);
    } finally {
      setBusy(false);
    }
  }

  private synchronized void setBusy(boolean now) {
    busy = now;
    if (ended == null) {
      cancelled = null;
      Thread.interrupted();
    }
  }

  /** Returns what to tell the client of a failure, which a cancellation may have caused. */
  SqlException refusal(RuntimeException failure) {
    SqlException asked = cancelled;
    SqlException why = asked != null ? asked : Replies.refusal(failure);
    if (why.state().equals(BAD_TOKEN)) {
      end(why);
    }
    return why;
  }

  /** Throws if the statement has been told to stop. */
  void check() {
    SqlException asked = cancelled;
    if (asked != null) {
      throw asked;
    }
  }

  /** Takes rows that are in the log of reads. It may block. */
  void accept(Replies rows) {
    int size = rows.size();
    if (out.size() + size < Link.PART_BYTES) {
      out.add(rows);
    } else {
      flush();
      link.send(rows);
    }
  }

  void flush() {
    if (ended != null) {
      throw ended;
    }
    link.send(out);
  }

  /** Stops the statement in progress, if there is one. */
  synchronized void cancel(SqlException why) {
    if (busy) {
      cancelled = cancelled == null ? why : cancelled;
      thread.interrupt();
    }
  }

  synchronized void end(SqlException why) {
    if (ended == null) {
      ended = why;
      cancelled = why;
      cancel(why);
      thread.interrupt();
    }
  }

  /**
   * Checks the token, on the network thread. It also repeats a cancellation, in case a wait has
   * swallowed it.
   */
  synchronized void watch() {
    try {
      if (cancelled != null) {
        cancel(cancelled);
      } else if (watcher.renewal().isDone()) {
        pass.admit(watcher);
      }
    } catch (RuntimeException e) {
      switch (VarveException.from(e).code()) {
        case UNAUTHORIZED, FORBIDDEN -> end(Replies.refusal(e));
        default -> cancel(Replies.refusal(e));
      }
    }
  }

  void awaitEnd(long deadlineNs) {
    try {
      var _ = thread.join(Duration.ofNanos(deadlineNs - System.nanoTime()));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}

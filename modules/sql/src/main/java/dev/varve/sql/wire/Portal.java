package dev.varve.sql.wire;

import dev.varve.model.merkle.Hash;
import dev.varve.peer.FilteredConnection;
import dev.varve.server.route.Request;
import dev.varve.sql.engine.Engine;
import dev.varve.sql.engine.SqlException;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A statement with its arguments, whose rows may be fetched a few at a time. */
final class Portal implements AutoCloseable {
  private static final int MAX_ROW_BYTES = 16 << 20;

  final Statement statement;
  final Message.Formats formats;

  /** A command runs only once. */
  boolean isObeyed;

  /** Whether the client has been sent this portal's own columns. */
  boolean isDescribed;

  private final List<@Nullable Object> arguments;
  private final List<@Nullable String> spelled;
  private Engine.@Nullable Context context;
  private Engine.@Nullable Rows rows;
  private int widestRow;
  private long sent;
  private final MessageDigest sha256 = Hash.sha256();
  private byte[] sentHash = {};

  /** Takes the arguments both as values and as the log of reads is to have them. */
  Portal(
      Statement statement,
      List<@Nullable Object> arguments,
      List<@Nullable String> spelled,
      Message.Formats formats) {
    this.statement = statement;
    this.arguments = arguments;
    this.spelled = spelled;
    this.formats = formats;
  }

  /** Begins a fetch, with a check of the token. */
  Request begin(Reads reads) {
    Map<String, Object> fields = new HashMap<>(Map.of("sql", statement.sql()));
    if (!spelled.isEmpty()) {
      fields.put("parameters", spelled);
    }
    if (context != null) {
      fields.put("afterRows", sent);
    }
    return reads.begin(fields);
  }

  /**
   * Gives out rows, up to a limit unless that is 0, and returns how many. None leaves before the
   * log has the fetch, or after the token or the rights have lapsed.
   */
  long fetch(Request request, Reads reads, int limit, Conversation outlet) {
    Engine.Context running = open(request, reads, outlet);
    // Room for the widest row is taken now, so that the want of it cannot cut the answer short.
    int wide = Math.max(0, 2 * widestRow - Link.PART_BYTES);
    outlet.working.add(wide);
    Replies part = new Replies();
    long before = sent;
    boolean logged = false;
    boolean more = true;
    while (more) {
      @Nullable Object[] row = next(outlet);
      if (row != null) {
        sent++;
        add(row, part, limit != 0);
        Reads.noteShown(request, row);
      }
      more = row != null && sent - before != limit;
      if (!more || part.size() >= Link.PART_BYTES) {
        if (!logged) {
          if (more) {
            request.found().addMore();
          }
          reads.logAnswer(request, running.db().t());
          logged = true;
        }
        reads.admit();
        FilteredConnection.requireRights(running.db());
        outlet.accept(part);
      }
    }
    outlet.working.add(-wide);
    return sent - before;
  }

  /**
   * The engine may hold rows that the newest rights hide. So if those may differ, the query runs
   * again at its basis, and goes on only if it starts with the rows that the client has.
   */
  private Engine.Context open(Request request, Reads reads, Conversation outlet) {
    Engine.Context old = context;
    if (old == null) {
      if (!isDescribed) {
        statement.requireToldColumns();
      }
      return reads.run(request, this::run);
    }
    Engine.Context now = reads.at(request, old.db().bookmark());
    if (rows == null || FilteredConnection.haveSameRights(old.db(), now.db())) {
      return old;
    }
    byte[] expected = sentHash;
    sentHash = new byte[0];
    close();
    Engine.Context again =
        run(
            new Engine.Context(
                now.db(), old.user(), old.zone(), old.start(), now.limit(), old.setting()));
    for (long i = 0; i < sent && rows != null; i++) {
      @Nullable Object[] row = next(outlet);
      if (row != null) {
        add(row, new Replies(), true);
      }
    }
    if (!MessageDigest.isEqual(sentHash, expected)) {
      throw new SqlException(
          "40001",
          "under the newest rights, this query no longer starts with the rows that were fetched: run it again");
    }
    return again;
  }

  private Engine.Context run(Engine.Context on) {
    Engine.Prepared query = Objects.requireNonNull(statement.query());
    rows = query.run(on, arguments.subList(0, query.parameters().size()));
    context = on;
    long widest = rows.widest(formats::isBinary);
    if (widest > MAX_ROW_BYTES) {
      throw new SqlException("54000", "a row may have at most " + MAX_ROW_BYTES + " bytes");
    }
    widestRow = (int) widest;
    return on;
  }

  private @Nullable Object @Nullable [] next(Conversation outlet) {
    outlet.check();
    @Nullable Object[] row = rows == null ? null : rows.next();
    if (row == null) {
      close();
    }
    return row;
  }

  private void add(@Nullable Object[] row, Replies part, boolean mayGoOn) {
    var bytes = part.row(statement.columns(), formats, row, Objects.requireNonNull(context).zone());
    if (mayGoOn) {
      sha256.update(bytes.nioBuffer());
      sentHash = sha256.digest(sentHash);
    }
  }

  @Override
  public void close() {
    Engine.Rows open = rows;
    rows = null;
    if (open != null) {
      open.close();
    }
  }
}

package dev.varve.sql.wire;

import dev.varve.server.route.Request;
import dev.varve.sql.engine.Engine;
import dev.varve.sql.engine.SqlException;
import dev.varve.sql.engine.SqlType;
import dev.varve.sql.engine.Texts;
import dev.varve.sql.wire.Script.Command;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers a connection's simple and extended queries, on its own thread. */
final class Protocol implements AutoCloseable {
  private static final Kept.Kind STATEMENTS =
      new Kept.Kind("prepared statement", 1000, "42P05", "26000");
  private static final Kept.Kind PORTALS = new Kept.Kind("portal", 16, "42P03", "34000");
  private static final String UNNAMED = "";

  final Replies out;
  final Kept<Statement> statements;
  final Kept<Portal> portals;
  final Transaction transaction;
  private final SqlServer server;
  private final Conversation conversation;
  private final Settings settings;
  private final Reads reads;
  private final Share working;

  /** After an error in an extended query, all is passed over until the next Sync. */
  private boolean skipping;

  Protocol(SqlServer server, Conversation conversation, Settings settings, Reads reads) {
    this.server = server;
    this.conversation = conversation;
    this.out = conversation.out;
    this.settings = settings;
    this.reads = reads;
    this.statements = new Kept<>(STATEMENTS, server.keptBytes, _ -> {});
    this.portals = new Kept<>(PORTALS, server.keptBytes, Portal::close);
    this.working = conversation.working;
    this.transaction = new Transaction(settings, reads, portals::clear);
  }

  /** Throws if the connection cannot go on. */
  void answer(Message message) {
    switch (message.kind()) {
      case 'S' -> {
        skipping = false;
        ready();
      }
      case 'Q' -> {
        if (!skipping) {
          attempt(message, () -> simpleQuery(message.string()));
          ready();
        }
      }
      case 'P', 'B', 'D', 'E', 'C' -> {
        skipping = skipping || !attempt(message, () -> extendedQuery(message));
        if (skipping || out.size() >= Link.PART_BYTES) {
          conversation.flush();
        }
      }
      case 'H' -> conversation.flush();
      case 'X' -> throw new SqlException(Link.GONE, "the client has finished");
      default ->
          throw Message.violation("no message of type " + (int) message.kind() + " is taken");
    }
  }

  void ready() {
    reads.endStatement();
    char status = transaction.settle();
    settings.report(out);
    out.add('Z', body -> body.writeByte(status));
    conversation.flush();
  }

  @Override
  public void close() {
    statements.clear();
    portals.clear();
  }

  private boolean attempt(Message message, Runnable step) {
    try {
      working.addToParse(message.size());
      step.run();
      return true;
    } catch (RuntimeException e) {
      out.problem("ERROR", conversation.refusal(e));
      transaction.fail();
      return false;
    } finally {
      working.add(-working.bytes());
    }
  }

  private void simpleQuery(String text) {
    statements.remove(UNNAMED);
    portals.remove(UNNAMED);
    for (Script.Part part : Script.split(text)) {
      conversation.check();
      Statement statement = prepare(part, List.of());
      if (!statement.oids().isEmpty()) {
        throw new SqlException("42P02", "there is no parameter $1");
      }
      try (Portal portal = new Portal(statement, List.of(), List.of(), Message.Formats.TEXT)) {
        if (!statement.columns().isEmpty()) {
          out.describe(statement.columns(), portal.formats);
        }
        execute(portal, 0);
      }
      conversation.accept(new Replies());
    }
  }

  private void extendedQuery(Message message) {
    switch (message.kind()) {
      case 'P' -> parse(message);
      case 'B' -> bind(message);
      case 'D' -> describe(message.namesPortal(), message.string());
      case 'E' -> execute(portals.get(message.string()), Math.max(0, message.integer()));
      default -> {
        (message.namesPortal() ? portals : statements).remove(message.string());
        out.add('3');
      }
    }
  }

  private void parse(Message message) {
    String name = message.string();
    if (name.equals(UNNAMED)) {
      statements.remove(name);
    }
    List<Script.Part> parts = Script.split(message.string());
    if (parts.size() > 1) {
      throw new SqlException("42601", "cannot insert multiple commands into a prepared statement");
    }
    List<Integer> oids = new ArrayList<>();
    for (int left = message.count(); left > 0; left--) {
      oids.add(message.integer());
    }
    Statement statement = prepare(parts.getFirst(), oids);
    statements.add(name, statement, statement.weight());
    out.add('1');
  }

  private Statement prepare(Script.Part part, List<Integer> declared) {
    transaction.admit(part.command());
    if (part.command() != null) {
      return new Statement(part.sql(), part.command(), null, List.of());
    }
    List<@Nullable SqlType> types = new ArrayList<>();
    declared.forEach(oid -> types.add(Message.type(oid)));
    Request request = reads.begin(Map.of("sql", part.sql()));
    Engine.Prepared query =
        logged(request, () -> Engine.SHARED.prepare(reads.open(request), part.sql(), types));
    List<Integer> oids = new ArrayList<>();
    for (int i = 0; i < Math.max(types.size(), query.parameters().size()); i++) {
      if (i < types.size() && types.get(i) != null) {
        oids.add(declared.get(i));
      } else {
        oids.add((i < query.parameters().size() ? query.parameters().get(i) : SqlType.TEXT).oid());
      }
    }
    return new Statement(part.sql(), null, query, oids);
  }

  private void bind(Message message) {
    String name = message.string();
    Statement statement = statements.get(message.string());
    transaction.admit(statement.command());
    Message.Formats formats = message.formats();
    int count = message.count();
    if (count != statement.oids().size()) {
      throw Message.violation(
          "the statement takes " + statement.oids().size() + " parameters, not " + count);
    }
    List<@Nullable Object> arguments = new ArrayList<>();
    List<@Nullable String> spelled = new ArrayList<>();
    int weight = statement.weight() + 2 * message.size();
    for (int i = 0; i < count; i++) {
      SqlType type = Objects.requireNonNull(Message.type(statement.oids().get(i)));
      Object value = message.value(type, formats.of(count).isBinary(i), zone());
      String text = value == null ? null : Texts.format(type, value, ZoneOffset.UTC);
      arguments.add(value);
      spelled.add(text);
      // A short exponent can stand for many digits.
      int length = text == null ? 0 : text.length();
      working.add(2 * length);
      weight += length;
    }
    Portal portal =
        new Portal(statement, arguments, spelled, message.formats().of(statement.columns().size()));
    if (name.equals(UNNAMED)) {
      portals.remove(name);
    }
    portals.add(name, portal, weight);
    out.add('2');
  }

  private void describe(boolean isPortal, String name) {
    Statement statement = isPortal ? portals.get(name).statement : statements.get(name);
    transaction.admit(statement.command());
    if (!isPortal) {
      out.add(
          't',
          body -> {
            body.writeShort(statement.oids().size());
            statement.oids().forEach(body::writeInt);
          });
    }
    if (statement.columns().isEmpty()) {
      out.add('n');
    } else {
      out.describe(
          statement.columns(), isPortal ? portals.get(name).formats : Message.Formats.TEXT);
    }
  }

  private void execute(Portal portal, int limit) {
    Command command = portal.statement.command();
    transaction.admit(command);
    if (command != null) {
      reads.admit();
      obey(command, portal);
      reads.endStatement();
      return;
    }
    long startNs = System.nanoTime();
    Request request = portal.begin(reads);
    reads.endStatement();
    long rows = logged(request, () -> portal.fetch(request, reads, limit, conversation));
    if (limit != 0 && rows == limit) {
      out.add('s');
    } else {
      out.complete("SELECT " + rows);
    }
    server.timer.accept(System.nanoTime() - startNs);
  }

  private <T> T logged(Request request, Supplier<T> step) {
    try {
      return step.get();
    } catch (RuntimeException e) {
      throw reads.logRefusal(request, conversation.refusal(e));
    }
  }

  private void obey(Command command, Portal portal) {
    if (command.equals(Command.EMPTY)) {
      out.add('I');
    } else if (portal.isObeyed) {
      throw new SqlException("55000", "this portal has been run");
    } else {
      portal.isObeyed = true;
      out.complete(command.action().apply(this, portal));
    }
  }

  /** Shows a setting, or all for null, and returns the tag. */
  String show(@Nullable String name, Portal portal) {
    Stream<Object[]> rows =
        name == null
            ? Stream.of(Setting.values()).map(each -> new Object[] {each.label, settings.get(each)})
            : Stream.<Object[]>of(new Object[] {reads.show(name)});
    rows.forEach(row -> out.row(portal.statement.columns(), portal.formats, row, zone()));
    return "SHOW";
  }

  void discardAll() {
    if (transaction.isExplicit()) {
      throw new SqlException("25001", "DISCARD ALL cannot run inside a transaction block");
    }
    transaction.resetAll();
    close();
  }

  void deallocate(String name) {
    statements.get(name);
    statements.remove(name);
  }

  private ZoneId zone() {
    return Setting.zone(settings.get(Setting.TIME_ZONE));
  }
}

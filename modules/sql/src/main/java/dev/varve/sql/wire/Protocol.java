package dev.varve.sql.wire;

import dev.varve.query.value.Zone;
import dev.varve.server.route.Request;
import dev.varve.sql.engine.Engine;
import dev.varve.sql.engine.SqlException;
import dev.varve.sql.engine.SqlType;
import dev.varve.sql.engine.Texts;
import dev.varve.sql.wire.Script.Command;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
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

  /** The texts that an error in the message in hand would keep from running, if they are known. */
  private List<String> inHand = List.of();

  /**
   * A statement that awaits arguments, and whose description has been asked for. JDBC binds it in
   * the next message, and keeps this description for that moment's table.
   */
  private @Nullable String undescribed;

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
    String awaited = undescribed;
    undescribed = null;
    if (awaited != null && message.kind() == 'B' && message.start(1).equals(awaited)) {
      undescribed = awaited;
    } else if (awaited != null && !attempt(message, () -> describe(false, awaited))) {
      skipping = true;
      conversation.flush();
    }
    switch (message.kind()) {
      case 'S' -> {
        skipping = false;
        ready();
      }
      case 'Q' -> {
        if (skipping) {
          lose(message);
        } else {
          attempt(message, () -> simpleQuery(message.string()));
          ready();
        }
      }
      case 'P', 'B', 'D', 'E', 'C' -> {
        if (skipping) {
          lose(message);
        } else {
          skipping = !attempt(message, () -> extendedQuery(message));
        }
        if (skipping || out.size() >= Link.PART_BYTES) {
          conversation.flush();
        }
      }
      case 'H' -> {
        reads.endBatch();
        conversation.flush();
      }
      case 'X' -> throw new SqlException(Link.GONE, "the client has finished");
      default ->
          throw Message.violation("no message of type " + (int) message.kind() + " is taken");
    }
  }

  void ready() {
    reads.endBatch();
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
      portals.all().stream()
          .filter(portal -> portal.statement.command() != null && !portal.isObeyed)
          .forEach(portal -> transaction.lose(portal.statement.sql()));
      if (inHand.isEmpty()) {
        lose(message);
      }
      inHand.forEach(transaction::lose);
      transaction.fail();
      undescribed = null;
      return false;
    } finally {
      inHand = List.of();
      working.add(-working.bytes());
    }
  }

  /** Notes the statement of a message that is not obeyed. */
  private void lose(Message message) {
    switch (message.kind()) {
      case 'Q' -> transaction.lose(message.start(0));
      case 'P' -> {
        transaction.lose(message.start(1));
        if (message.start(0).equals(UNNAMED)) {
          statements.remove(UNNAMED);
        }
      }
      case 'B' ->
          statements
              .find(message.start(1))
              .filter(kept -> kept.command() != null)
              .ifPresent(kept -> transaction.lose(kept.sql()));
      default -> {}
    }
  }

  private void simpleQuery(String text) {
    statements.remove(UNNAMED);
    portals.remove(UNNAMED);
    inHand = List.of(text);
    List<Script.Part> parts = Script.split(text);
    List<String> texts = parts.stream().map(Script.Part::sql).toList();
    for (int i = 0; i < parts.size(); i++) {
      Script.Part part = parts.get(i);
      inHand = texts.subList(i, texts.size());
      transaction.admit(part.command());
      conversation.check();
      Statement statement =
          part.command() != null
              ? new Statement(part.sql(), part.command(), null, List.of(), null)
              : prepare(part.sql(), List.of(), reads::open, null, null);
      if (!statement.oids().isEmpty()) {
        throw new SqlException("42P02", "there is no parameter $1");
      }
      try (Portal portal = new Portal(statement, List.of(), List.of(), Message.Formats.TEXT)) {
        if (!statement.columns().isEmpty()) {
          describeRows(statement, portal.formats);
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
      case 'D' -> {
        boolean isPortal = message.namesPortal();
        String name = message.string();
        if (!isPortal && statements.get(name).awaitsArguments()) {
          undescribed = name;
        } else {
          describe(isPortal, name);
        }
      }
      case 'E' -> {
        Portal portal = portals.get(message.string());
        int limit = Math.max(0, message.integer());
        admit(portal.statement.sql(), portal.statement.command());
        execute(portal, limit);
      }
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
    inHand = List.of(message.string());
    List<Script.Part> parts = Script.split(inHand.getFirst());
    if (parts.size() > 1) {
      throw new SqlException("42601", "cannot insert multiple commands into a prepared statement");
    }
    List<Integer> oids = new ArrayList<>();
    for (int left = message.count(); left > 0; left--) {
      oids.add(message.integer());
    }
    Script.Part part = parts.getFirst();
    admit(part.sql(), part.command());
    Statement statement =
        part.command() != null
            ? new Statement(part.sql(), part.command(), null, List.of(), null)
            : part.needsArguments()
                ? new Statement(part.sql(), null, null, oids, new Statement.Told())
                : prepare(part.sql(), oids, reads::describe, null, null);
    statements.add(name, statement, statement.weight());
    out.add('1');
  }

  private void admit(String sql, @Nullable Command command) {
    inHand = List.of(sql);
    transaction.admit(command);
  }

  /** Gives a statement that awaits arguments its columns: with none, those of the basis. */
  private Statement settle(Statement statement, Engine.@Nullable Arguments arguments) {
    if (!statement.awaitsArguments()) {
      return statement;
    }
    working.addToParse(statement.sql().length());
    return prepare(statement.sql(), statement.oids(), reads::describe, arguments, statement.told());
  }

  private Statement prepare(
      String sql,
      List<Integer> declared,
      Function<Request, Engine.Context> basis,
      Engine.@Nullable Arguments arguments,
      Statement.@Nullable Told told) {
    List<@Nullable SqlType> types = new ArrayList<>();
    declared.forEach(oid -> types.add(Message.type(oid)));
    Request request = reads.begin(Map.of("sql", sql));
    Engine.Prepared query =
        logged(request, () -> Engine.SHARED.prepare(basis.apply(request), sql, types, arguments));
    List<Integer> oids = new ArrayList<>();
    for (int i = 0; i < Math.max(types.size(), query.parameters().size()); i++) {
      if (i < types.size() && types.get(i) != null) {
        oids.add(declared.get(i));
      } else {
        oids.add((i < query.parameters().size() ? query.parameters().get(i) : SqlType.TEXT).oid());
      }
    }
    return new Statement(sql, null, query, oids, told);
  }

  private void bind(Message message) {
    boolean describes = undescribed != null;
    undescribed = null;
    String name = message.string();
    Statement kept = statements.get(message.string());
    admit(kept.sql(), kept.command());
    Message.Formats formats = message.formats();
    int count = message.count();
    List<@Nullable ByteBuf> values = new ArrayList<>();
    while (values.size() < count) {
      values.add(message.value());
    }
    Engine.Arguments given =
        (i, type, zone) -> {
          ByteBuf bytes = i < count ? values.get(i) : null;
          return bytes == null
              ? null
              : formats.of(count).isBinary(i)
                  ? BinaryValues.read(type, bytes.slice())
                  : Texts.parse(type, Message.text(bytes.slice()), zone);
        };
    Statement statement = settle(kept, given);
    if (describes) {
      describe(statement, null);
    }
    statement.requireToldParameters();
    if (count != statement.oids().size()) {
      throw Message.violation(
          "the statement takes " + statement.oids().size() + " parameters, not " + count);
    }
    List<@Nullable Object> arguments = new ArrayList<>();
    List<@Nullable String> spelled = new ArrayList<>();
    int weight = statement.weight() + 2 * message.size();
    for (int i = 0; i < count; i++) {
      SqlType type = Objects.requireNonNull(Message.type(statement.oids().get(i)));
      Object value = given.value(i, type, zone(statement));
      if (statement.oids().get(i) == Message.PADDED
          && value instanceof String padded
          && padded.endsWith(" ")) {
        throw new SqlException(
            "0A000",
            "a parameter of the type char(n) that ends in a blank is not supported: trim it, or send it as text");
      }
      String text = value == null ? null : Texts.format(type, value, Zone.UTC);
      arguments.add(value);
      spelled.add(text);
      // A short exponent can stand for many digits.
      int length = text == null ? 0 : text.length();
      working.add(2 * length);
      weight += length;
    }
    Message.Formats results = message.formats();
    if (!results.suit(statement.columns().size())) {
      statement.requireToldColumns();
    }
    Portal portal =
        new Portal(statement, arguments, spelled, results.of(statement.columns().size()));
    if (name.equals(UNNAMED)) {
      portals.remove(name);
    }
    portals.add(name, portal, weight);
    out.add('2');
  }

  private void describe(boolean isPortal, String name) {
    Statement kept = isPortal ? portals.get(name).statement : statements.get(name);
    admit(kept.sql(), kept.command());
    describe(settle(kept, null), isPortal ? portals.get(name) : null);
  }

  private void describe(Statement statement, @Nullable Portal portal) {
    statement.tell(portal == null);
    if (portal != null) {
      portal.isDescribed = true;
    } else {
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
      describeRows(statement, portal != null ? portal.formats : Message.Formats.TEXT);
    }
  }

  private void describeRows(Statement statement, Message.Formats formats) {
    // A letter takes up to three bytes, and a buffer grows by doubling.
    int bytes = 6 * statement.columns().stream().mapToInt(each -> each.name().length()).sum();
    working.add(bytes);
    out.describe(statement.columns(), formats);
    if (out.size() >= Link.PART_BYTES) {
      conversation.flush();
    }
    working.add(-bytes);
  }

  private void execute(Portal portal, int limit) {
    Command command = portal.statement.command();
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
    rows.forEach(row -> out.row(portal.statement.columns(), portal.formats, row, Zone.UTC));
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

  private Zone zone(Statement statement) {
    return Setting.zone(
        settings.get(Setting.TIME_ZONE), Objects.requireNonNull(statement.query()).zones());
  }
}

package dev.varve.server;

import dev.varve.api.Connection;
import dev.varve.db.Db;
import dev.varve.model.Ids;
import dev.varve.node.Embedded;
import dev.varve.server.TestServer.Answer;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Token;
import dev.varve.server.http.ServerConfig;
import dev.varve.tx.TxFunction;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Claims under a policy, behind a server. Every value that an adjuster of the north may not see
 * holds a secret word.
 */
final class GuardedClaims implements AutoCloseable {
  static final long OWN = Ids.of(1, 0);
  static final long MEDICAL = OWN + 1;
  static final long NOTE = OWN + 2;
  static final long CORRECTED = OWN + 3;
  static final long FOREIGN = Ids.of(2, 0);
  static final long FOREIGN_NOTE = FOREIGN + 1;
  static final long PARTY = Ids.of(3, 0);

  static final String RULES =
      """
      {'group': 'adjusters', 'write': ['claim/*', 'note/*'], 'whereGroup': ['claim/region'],
       'except': ['claim/medical', 'claim/diagnosis', 'claim/ssn']},
      {'group': 'adjusters', 'write': ['payment/*'], 'whereGroup': ['payment/claim', 'claim/region']},
      {'group': 'adjusters', 'read': ['party/name']},
      {'group': 'auditors', 'read': ['*']},
      {'group': 'privacy', 'read': ['*'], 'withheld': true}
      """;

  /** Refuses its transaction with all that it can read of an entity. */
  public static final class Tell implements TxFunction {
    @Override
    public String name() {
      return "test/tell";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      long e = before.resolve(arguments.getFirst());
      throw new IllegalStateException(before.facts(e) + " " + before.asOf(2).facts(e));
    }
  }

  /** Returns its arguments as operations. */
  public static final class Expand implements TxFunction {
    @Override
    public String name() {
      return "test/expand";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      return arguments;
    }
  }

  final Connection connection;
  final TestServer http;
  private final Map<String, String> tokens = new HashMap<>();

  GuardedClaims(Path dir, String secret) {
    connection = Embedded.open(dir.resolve("db"));
    http = new TestServer(dir, connection, ServerConfig.defaults());
    add("admin", Access.ADMIN);
    add("ann", Access.WRITE, "adjusters", "north");
    add("sam", Access.WRITE, "adjusters", "south");
    add("abe", Access.WRITE, "auditors");
    add("pia", Access.READ, "privacy");
    add("nobody", Access.WRITE);
    String parts = "'db/isComponent': true";
    admin(
        String.join(
            ",",
            attribute("claim/number", "string", "one", "'db/unique': 'identity'"),
            attribute("claim/region", "string", "one", "'db/index': true"),
            attribute("claim/status", "string", "one"),
            attribute("claim/diagnosis", "string", "one", "'db/index': true"),
            attribute("claim/ssn", "string", "one", "'db/unique': 'identity'"),
            attribute("claim/tags", "string", "many", "'db/index': true"),
            attribute("claim/party", "ref", "one"),
            attribute("claim/notes", "ref", "many", parts),
            attribute("claim/medical", "ref", "many", parts),
            attribute(
                "claim/pair",
                "tuple",
                "one",
                "'db/tupleAttrs': ['claim/status', 'claim/diagnosis']"),
            attribute("note/body", "string", "one", "'db/fulltext': true"),
            attribute("note/kind", "string", "one"),
            attribute("note/pair", "tuple", "one", "'db/tupleAttrs': ['note/kind', 'note/body']"),
            attribute("payment/claim", "ref", "one"),
            attribute("payment/memo", "string", "one"),
            attribute("party/name", "string", "one"),
            attribute("party/bank", "string", "one")));
    as("admin")
        .ok(
            "transact",
            """
            {'reason': 'reason $', 'user': 'user $', 'key': 'key $', 'data': [
              {'claim/number': 'C-1', 'claim/region': 'north', 'claim/status': 'open', 'claim/diagnosis': '$',
               'claim/ssn': '$', 'claim/tags': ['a', '$'], 'db/doc': '$',
               'claim/medical': [{'note/body': '$'}], 'claim/notes': [{'note/body': 'Hail'}, {'note/body': 'card $'}]},
              {'db/id': 'f', 'claim/number': 'C-2', 'claim/region': 'south', 'claim/status': '$',
               'claim/notes': [{'note/body': '$'}]},
              {'party/name': 'Pat', 'party/bank': '$'},
              {'payment/claim': 'f', 'payment/memo': '$'},
              {'claim/number': '$', 'claim/region': 'south'}]}
            """
                .replace("$", secret));
    admin("['db/enableRights']");
    admin(
        """
        ['db/setPolicy', [%s]], ['db/add', OWN, 'claim/party', PARTY],
        ['db/withhold', CORRECTED, 'note/body', 2], ['db/add', CORRECTED, 'note/body', 'card'],
        ['db/withhold', OWN, 'claim/tags', 2, '%s']
        """
            .formatted(RULES, secret));
  }

  TestServer as(String name) {
    http.token = tokens.get(name);
    return http;
  }

  Answer admin(String operations) {
    return as("admin").ok("transact", data(operations));
  }

  Answer transact(String name, String operations) {
    return as(name).post("transact", data(operations));
  }

  static String data(String operations) {
    return withIds("{'data': [" + operations + "]}");
  }

  static String withIds(String text) {
    return text.replace("FOREIGN_NOTE", "" + FOREIGN_NOTE)
        .replace("FOREIGN", "" + FOREIGN)
        .replace("OWN", "" + OWN)
        .replace("MEDICAL", "" + MEDICAL)
        .replace("NOTE", "" + NOTE)
        .replace("CORRECTED", "" + CORRECTED)
        .replace("PARTY", "" + PARTY);
  }

  private void add(String name, Access role, String... groups) {
    tokens.put(name, Token.newSecret());
    http.add(Token.of(name, role, tokens.get(name), null, List.of(groups)));
  }

  private static String attribute(String name, String type, String cardinality, String... more) {
    return "{'db/ident': '%s', 'db/valueType': '%s', 'db/cardinality': '%s'%s}"
        .formatted(name, type, cardinality, more.length == 0 ? "" : ", " + more[0]);
  }

  @Override
  public void close() {
    http.close();
    connection.close();
  }
}

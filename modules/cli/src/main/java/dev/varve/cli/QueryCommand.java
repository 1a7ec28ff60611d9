package dev.varve.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a Datalog query. */
@Command(name = "query", description = "Run a Datalog query, now or on a past date.")
final class QueryCommand extends Reads.Read {
  @Parameters(
      index = "0",
      paramLabel = "QUERY",
      description = "A query in EDN; or a .json or .edn file with the query or the request.")
  private String query = "";

  @Parameters(
      index = "1..*",
      paramLabel = "ARG",
      description = "One for each entry of :in but $$: JSON, EDN, or a word taken as a string.")
  private List<String> args = new ArrayList<>();

  @Option(names = "--as-of", paramLabel = "WHEN", description = Reads.MOMENT)
  private @Nullable String asOf;

  @Option(names = "--since", paramLabel = "WHEN", description = "Only facts added after this.")
  private @Nullable String since;

  @Option(names = "--history", description = "Match every assertion and retraction.")
  private boolean history;

  @Option(names = "--with", paramLabel = "DATA", description = Reads.WITH)
  private @Nullable String with;

  @Option(names = "--limit", paramLabel = "ROWS", description = "The most rows in a page.")
  private @Nullable Long limit;

  @Option(names = "--cursor", description = "The \"next\" of the page before.")
  private @Nullable String cursor;

  @Option(names = "--all", description = "Print every page, one after another.")
  private boolean all;

  @Option(names = "--explain", description = "Show the steps that ran, and their rows.")
  private boolean explain;

  @Override
  Client.Answer ask(Client client) throws IOException {
    if (DataFile.isNamedBy(query)) {
      fields.putAll(new DataFile(query).query());
    } else {
      put("query", query);
    }
    put("args", args.isEmpty() ? null : args.stream().map(QueryCommand::argument).toList());
    putMoment("asOf", asOf);
    putMoment("since", since);
    put("history", history);
    put("with", with == null ? null : data(with));
    put("limit", limit);
    put("cursor", cursor);
    put("explain", explain);
    while (true) {
      Client.Answer page = post(client, "/v1/query");
      Object next = all ? page.field("next") : null;
      if (next == null) {
        return page;
      }
      Console.print(options.format(), page.body());
      put("cursor", next);
    }
  }

  private static Object argument(String text) {
    return text.matches("(?s)[\\[{\"#].*|-?(0|[1-9]\\d*)(\\.\\d+)?|true|false") ? data(text) : text;
  }
}

package dev.varve.cli.data;

import dev.varve.cli.client.Client;
import dev.varve.cli.client.DataFile;
import dev.varve.cli.output.Console;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a Datalog query. */
@Command(name = "query", description = "Run a Datalog query, now or on a past date.")
public final class QueryCommand extends Reads.Read {
  private static final Pattern FULLTEXT_CALL = Pattern.compile("[(\\[][\\s,\"]*fulltext[\\s,\"]");
  private static final Pattern QUOTED_WORDS = Pattern.compile("\"[^\"\\\\\\s]*+\\s[^\\\\]*");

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

  @Mixin private final ViewOptions view = new ViewOptions();

  @Option(names = "--with", paramLabel = "DATA", description = Reads.WITH)
  private @Nullable String with;

  @Option(names = "--limit", paramLabel = "ROWS", description = "The most rows in a page.")
  private @Nullable Long limit;

  @Option(names = "--cursor", description = "The \"next\" of the page before.")
  private @Nullable String cursor;

  @Option(names = "--all", description = "Print every page, one after another.")
  private boolean all;

  @Option(names = "--stream", description = "Print an answer of any size, a row on each line.")
  private boolean stream;

  @Option(names = "--csv", description = "Print an answer of any size as CSV, with a header.")
  private boolean csv;

  @Option(names = "--explain", description = "Show the steps that ran, and their rows.")
  private boolean explain;

  @Override
  Client.@Nullable Answer ask(Client client) throws IOException {
    if (DataFile.isNamedBy(query)) {
      fields.putAll(options.file(query).query());
    } else {
      put("query", query);
    }
    refuseAmbiguousQuotes();
    put("args", args.isEmpty() ? null : args.stream().map(Reads.Read::argument).toList());
    view.putIn(this);
    put("with", with == null ? null : data(with));
    put("limit", limit);
    put("cursor", cursor);
    put("explain", explain);
    put("stream", stream);
    put("csv", csv);
    if (Objects.equals(fields.get("csv"), true)) {
      liftOrAnnounceLimit();
      client.stream("/v1/query", fields, options.format(), finish(), in -> copy(in, System.out));
      return null;
    }
    if (Objects.equals(fields.get("stream"), true)) {
      liftOrAnnounceLimit();
      return stream(client, "/v1/query");
    }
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

  /** A stream has no cursor to follow, or to show that its limit left rows out. */
  private void liftOrAnnounceLimit() {
    if (all) {
      fields.remove("limit");
    } else if (fields.get("limit") != null) {
      Console.note(
          "This prints at most %s rows, and the answer may have more: use --all for every row"
              .formatted(fields.get("limit")));
    }
  }

  /** Read as JSON, a phrase would lose its quotes, and find its words in any order. */
  private void refuseAmbiguousQuotes() {
    if (!FULLTEXT_CALL.matcher(fields.get("query") + " " + String.join(" ", args)).find()) {
      return;
    }
    for (String arg : args) {
      if (QUOTED_WORDS.matcher(arg).matches()) {
        throw VarveException.invalid(
            "the quotes in %s may mark a phrase or a JSON string. For a phrase, give '\"%s\"'. Otherwise leave them out"
                .formatted(arg, arg.replace("\"", "\\\"")));
      }
    }
  }

  /** CSV has no line that marks its end, so only a reply that breaks off shows a failure. */
  public static void copy(InputStream in, PrintStream out) {
    byte[] buffer = new byte[64 << 10];
    try {
      for (int read; (read = in.read(buffer)) >= 0; ) {
        out.write(buffer, 0, read);
        Console.flush(out);
      }
    } catch (IOException e) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "the answer is incomplete: " + e.getMessage(), e);
    }
  }
}

package dev.varve.cli.data;

import dev.varve.cli.client.Client;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Streams an index. */
@Command(name = "datoms", description = "Stream the facts of an index, a line each.")
public final class DatomsCommand extends Reads.Read {
  @Parameters(index = "0", paramLabel = "INDEX", description = "eavt, aevt, avet or vaet.")
  private String index = "";

  @Parameters(
      index = "1..*",
      paramLabel = "COMPONENT",
      description = "In the order that the index spells: JSON, EDN, or a word taken as a string.")
  private List<String> components = new ArrayList<>();

  @Option(names = "--start", paramLabel = "VALUE", description = "With avet: the lowest value.")
  private @Nullable String start;

  @Option(names = "--end", paramLabel = "VALUE", description = "With avet: stop before this value.")
  private @Nullable String end;

  @Mixin private final ViewOptions view = new ViewOptions();

  @Option(names = "--limit", paramLabel = "ROWS", description = "The most facts.")
  private @Nullable Long limit;

  @Override
  Client.@Nullable Answer ask(Client client) {
    put("index", index);
    put("components", components.stream().map(Reads.Read::argument).toList());
    fields.put("start", start == null ? null : argument(start));
    fields.put("end", end == null ? null : argument(end));
    view.putIn(this);
    put("limit", limit);
    return stream(client, "/v1/datoms");
  }
}

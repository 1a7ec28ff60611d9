package dev.varve.cli.cluster;

import dev.varve.cli.client.Client;
import dev.varve.cli.directory.AccessFiles;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.imports.ImportCommand;
import dev.varve.cli.output.Console;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.server.Server;
import dev.varve.server.auth.Access;
import dev.varve.server.format.Format;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Start a local cluster, load sample claims, and show one now and on a past date.")
public final class Demo implements Callable<Integer> {
  static final List<String> CLAIM = List.of("claim/number", "C-1001");
  static final String PAST = "2024-05-20T00:00:00Z";
  static final String PATTERN =
      """
      [:claim/number :claim/status :claim/reserve {:claim/adjuster [:party/name]}
       {:claim/payments [:payment/amount :payment/for]} {:claim/notes [:note/body]}]\
      """;
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Option(names = "--dir", paramLabel = "D", description = "Default: varve-demo.")
  private Path root = Path.of("varve-demo");

  @Option(names = "--port", paramLabel = "P", description = "As for \"varve up\".")
  private @Nullable Integer port;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDir dir = new ClusterDir(root);
    if (dir.exists() && dir.setting("demo") == null) {
      throw VarveException.invalid(
          dir.root() + " holds a database that is not the demo's: give another --dir");
    }
    dir.checkNotEmbedded();
    dir.checkNoRemains();
    Files.createDirectories(dir.root());
    dir.set("demo", true);
    String token = new AccessFiles(dir).renewToken("demo-console", Access.READ);
    Up up = new Up();
    up.port = port;
    up.importing = true;
    Cluster.Node peer = up.bringUp(dir).nodes(Role.PEER).getFirst();
    Client client = new Client(dir);
    load(client);
    ImportCommand.goLive(dir);
    show(client);
    Console.print(
        """

        The cluster is still running. Open its console in a browser, with this read-only token:
          %4$s/#token=%5$s
        Or go on with:
          %1$s status --dir %2$s
          %1$s history --dir %2$s claim/number=C-1001 --components
          %1$s diff --dir %2$s claim/number=C-1001 --from %3$s
          echo '[["db/add", ["claim/number", "C-1002"], "claim/reserve", "900.00"]]' | %1$s transact --dir %2$s -
          curl -H "Authorization: Bearer $(cat %2$s/token)" %4$s/v1/pull -d '{"entity": ["claim/number", "C-1002"], "pattern": ["*"]}'
          PGPASSWORD=%5$s psql -h %6$s -p %7$s varve -c "SET varve.as_of = '%3$s'" -c 'SELECT number, status, reserve FROM claim'
        Stop it with:
          %1$s down --dir %2$s\
        """
            .formatted(
                quoted(System.getProperty("varve.command", "varve")),
                quoted(root.toString()),
                PAST,
                Server.url(peer.http()),
                token,
                peer.http().host(),
                peer.address().port()));
    return 0;
  }

  /** Each sample transaction has a key, so loading them again changes nothing. */
  public static void load(Client client) throws IOException {
    try (InputStream in =
        Objects.requireNonNull(Demo.class.getResourceAsStream("/dev/varve/cli/claims.json"))) {
      for (Object sample : Format.JSON.read(in.readAllBytes())) {
        Map<String, Object> fields = new LinkedHashMap<>(Map.of("timeoutMs", PATIENCE.toMillis()));
        ((Map<?, ?>) sample).forEach((key, value) -> fields.put((String) key, value));
        client.call("/v1/transact", fields, Format.JSON, PATIENCE);
      }
    }
  }

  public static void show(Client client) {
    Console.print("\nClaim C-1001 as it stood on " + PAST + ":");
    pull(client, Map.of("asOf", PAST));
    Console.print("\nThe same claim now:");
    pull(client, Map.of("sync", true));
    Console.print("\nWho changed its reserve, and why:");
    List<List<String>> rows = new ArrayList<>();
    Object history = read(client, "/v1/history", Map.of("attribute", "claim/reserve"));
    for (Object row : (List<?>) history) {
      if (Objects.equals(Client.field(row, "added"), true)) {
        rows.add(
            Stream.of("instant", "v", "user", "reason")
                .map(name -> Objects.toString(Client.field(row, name), "-"))
                .toList());
      }
    }
    Console.table(rows);
  }

  private static void pull(Client client, Map<String, Object> basis) {
    Map<String, Object> fields = new HashMap<>(basis);
    fields.put("pattern", PATTERN);
    Console.print(Console.indented(Format.JSON.encode(read(client, "/v1/pull", fields))));
  }

  private static Object read(Client client, String path, Map<String, Object> more) {
    Map<String, Object> fields = new HashMap<>(more);
    fields.put("entity", CLAIM);
    fields.put("timeoutMs", PATIENCE.toMillis());
    return Objects.requireNonNull(client.call(path, fields, Format.JSON, PATIENCE).field("result"));
  }

  private static String quoted(String word) {
    return word.matches("[\\w./-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}

package dev.varve.cli.data;

import dev.varve.cli.client.CallOptions;
import dev.varve.cli.client.Client;
import dev.varve.cli.client.DataFile;
import dev.varve.cli.output.Console;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.server.format.Format;
import dev.varve.tx.Verdicts;
import dev.varve.tx.protocol.TxProtocol;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "transact",
    description = "Commit the transactions in files, in order, and print each reply.")
public final class Transact implements Callable<Integer> {
  /** Starts the keys that this command draws. */
  private static final String DRAWN = "varve-run-";

  @Mixin private final CallOptions options = new CallOptions();

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "A .json or .edn file, or - for standard input.")
  private List<String> files = new ArrayList<>();

  @Option(
      names = "--key",
      description = "The retry key. With several transactions, KEY/1, KEY/2 and so on.")
  private @Nullable String key;

  @Option(names = "--user", description = "The end user to record.")
  private @Nullable String user;

  @Option(names = "--reason", description = "The reason to record.")
  private @Nullable String reason;

  private record Item(String place, Map<String, @Nullable Object> fields) {
    boolean isKeyless() {
      return fields.get("key") == null;
    }
  }

  @Override
  public Integer call() throws IOException {
    Client client = new Client(options.dir.get());
    List<Item> items = new ArrayList<>();
    for (String file : files) {
      List<Map<String, @Nullable Object>> transactions = new DataFile(file).transactions();
      for (int i = 0; i < transactions.size(); i++) {
        items.add(
            new Item(
                transactions.size() == 1 ? file : file + ", transaction " + (i + 1),
                transactions.get(i)));
      }
    }
    String runKey = key != null ? key : DRAWN + UUID.randomUUID();
    if (key == null && items.stream().anyMatch(Item::isKeyless)) {
      Console.note("If this is cut short, run it again with --key " + runKey);
    }
    for (int i = 0; i < items.size(); i++) {
      Map<String, @Nullable Object> fields = items.get(i).fields();
      fields.putIfAbsent("user", user);
      fields.putIfAbsent("reason", reason);
      boolean saved = false;
      try {
        boolean isNew = key == null && items.get(i).isKeyless();
        if (items.get(i).isKeyless()) {
          fields.put("key", i == 0 ? firstKey(client, runKey, items) : runKey + "/" + (i + 1));
        }
        byte[] reply = send(client, fields, options.format(), options.limit(fields), isNew);
        saved = true;
        Console.print(options.format(), reply);
      } catch (VarveException e) {
        String message = items.get(i).place() + (saved ? " is saved, but " : ": ") + e.getMessage();
        if (i > 0) {
          message +=
              ". The " + (i == 1 ? "transaction before it is" : i + " before it are") + " saved";
        }
        if (i > 0 || saved || e.code() == ErrorCode.UNKNOWN_OUTCOME) {
          message +=
              ". To go on without saving anything twice, run this again with --key " + runKey;
        }
        throw new VarveException(e.code(), message);
      }
    }
    return 0;
  }

  /**
   * Whoever runs this command again means a request that was refused to be sent anew. A refusal
   * settles only the attempts up to its own, so it is reported once an attempt as high as any of
   * earlier runs has had it too. No run goes more than one above the highest that was refused, so
   * that is such a number.
   *
   * @param isNew whether no earlier run can have had the key
   */
  public static byte[] send(
      Client client,
      Map<String, @Nullable Object> fields,
      Format format,
      Duration limit,
      boolean isNew) {
    try {
      return client.call("/v1/transact", fields, format, limit).body();
    } catch (VarveException e) {
      if (isNew || !Verdicts.isVerdict(e)) {
        throw e;
      }
      return sendAnew(client, fields, format, limit, e);
    }
  }

  private static byte[] sendAnew(
      Client client,
      Map<String, @Nullable Object> fields,
      Format format,
      Duration limit,
      VarveException first) {
    try {
      fields.put("attempt", TxProtocol.Relayed.INQUIRY);
      return client.call("/v1/transact", fields, format, limit).body();
    } catch (ConflictException e) {
      if (e.detail().reason() != ConflictException.Reason.REFUSED_BEFORE) {
        throw e;
      }
      fields.put("attempt", Long.parseLong(String.valueOf(e.detail().actual())) + 1);
    } catch (VarveException e) {
      // The peer has turned it away, and the first reply says why.
      throw Verdicts.isVerdict(e) ? first : e;
    }
    return client.call("/v1/transact", fields, format, limit).body();
  }

  /**
   * A lone transaction has the caller's key as it is, and the first of several has a number too. An
   * earlier run may have had more or fewer, so the form that it saved comes first.
   */
  private String firstKey(Client client, String runKey, List<Item> items) {
    String numbered = runKey + "/1";
    if (runKey.startsWith(DRAWN)) {
      return numbered;
    }
    Map<String, @Nullable Object> fields = new HashMap<>();
    fields.put("query", "[:find [?key ...] :in $ [?key ...] :where [_ :db/txKey ?key]]");
    fields.put("args", List.of(List.of(runKey, numbered)));
    fields.put("sync", true);
    fields.put("db", items.getFirst().fields().get("db"));
    Object result =
        client.call("/v1/query", fields, Format.JSON, options.limit(fields)).field("result");
    return result instanceof List<?> found && found.size() == 1
        ? String.valueOf(found.getFirst())
        : items.size() == 1 ? runKey : numbered;
  }
}

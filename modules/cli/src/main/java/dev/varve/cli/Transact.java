package dev.varve.cli;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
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
final class Transact implements Callable<Integer> {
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

  private record Item(String place, Map<String, @Nullable Object> fields) {}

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
    String runKey = key != null ? key : UUID.randomUUID().toString();
    for (int i = 0; i < items.size(); i++) {
      Map<String, @Nullable Object> fields = items.get(i).fields();
      fields.putIfAbsent("key", items.size() == 1 ? runKey : runKey + "/" + (i + 1));
      fields.putIfAbsent("user", user);
      fields.putIfAbsent("reason", reason);
      try {
        Duration limit = options.limit(fields);
        Console.print(
            options.format(), client.call("/v1/transact", fields, options.format(), limit).body());
      } catch (VarveException e) {
        String message = items.get(i).place() + ": " + e.getMessage();
        if (i > 0) {
          message +=
              ". The " + (i == 1 ? "transaction before it is" : i + " before it are") + " saved";
        }
        if (i > 0 || e.code() == ErrorCode.UNKNOWN_OUTCOME) {
          message +=
              ". To go on without saving anything twice, run this again with --key " + runKey;
        }
        throw new VarveException(e.code(), message);
      }
    }
    return 0;
  }
}

package dev.varve.cli.access;

import dev.varve.cli.client.CallOptions;
import dev.varve.cli.client.Client;
import dev.varve.cli.directory.AccessFiles;
import dev.varve.cli.output.Console;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "rights", description = "Prepare a cluster for rights by attribute and by record.")
public final class RightsCommand {
  @Command(
      description =
          "Let admins set a policy and withhold facts. Older releases are shut out for good.")
  void enable(@Mixin CallOptions options) {
    AccessSync cluster = new AccessSync(options.dir.get());
    cluster.merge();
    new AccessFiles(options.dir.get()).requireRights();
    cluster.enforceEverywhere();
    Map<String, @Nullable Object> fields = new HashMap<>();
    fields.put("data", List.of(List.of("db/enableRights")));
    fields.put("key", "varve-rights-" + UUID.randomUUID());
    new Client(options.dir.get())
        .call("/v1/transact", fields, options.format(), options.limit(fields));
    Console.print("Rights are enabled. Admins can now set a policy and withhold facts.");
  }
}

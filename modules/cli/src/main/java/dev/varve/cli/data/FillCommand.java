package dev.varve.cli.data;

import static dev.varve.audit.PassingFaults.patiently;

import dev.varve.api.Connection;
import dev.varve.api.Fill;
import dev.varve.cli.client.DatabaseOption;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.output.Console;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.runtime.Host;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** It is a peer of its own, since an HTTP caller does not see withheld facts. */
@Command(name = "fill", description = "Give a composite to the entities that are older than it.")
public final class FillCommand implements Callable<Integer> {
  @Mixin private final DirOption dir = new DirOption();

  @Parameters(paramLabel = "COMPOSITE", description = "An attribute that has db/tupleAttrs.")
  private String composite = "";

  @Mixin private final DatabaseOption database = new DatabaseOption();

  @Override
  public Integer call() {
    Fill.Result result;
    PeerConfig config = PeerConfig.defaults().withDatabase(database.get());
    try (Host host = dir.get().adminUntilRecovery();
        Connection peer = Peer.start(host, dir.get().cluster(), config)) {
      result = patiently(host, () -> Fill.run(peer, composite));
    }
    result.refused().forEach((e, why) -> Console.print("entity " + e + ": " + why.getMessage()));
    if (!result.refused().isEmpty()) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "the entities listed%s still lack %s: mend them, and run this again"
              .formatted(
                  result.refused().size() < Fill.MOST_REFUSED ? "" : ", and perhaps more,",
                  composite));
    }
    Console.print("Every entity with a source of " + composite + " has it now");
    return 0;
  }
}

package dev.varve.quorum.admin;

import dev.varve.quorum.QuorumClient;
import dev.varve.runtime.Host;
import dev.varve.storage.tail.Group;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Grows a log group as 0.6.0 did, with no limit, since such clusters still run. */
public final class EarlierGrowth {
  private EarlierGrowth() {}

  public static CompletableFuture<Group> add(Host admin, QuorumClient quorum, Group.Member member) {
    return admin.spawn(() -> {
      Group from = quorum.admin.steadyGroup();
      return quorum.admin.handOver(
          from, Stream.concat(from.members().stream(), Stream.of(member)).toList());
    });
  }
}

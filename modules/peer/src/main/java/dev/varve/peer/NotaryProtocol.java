package dev.varve.peer;

import dev.varve.api.Export;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.runtime.Rpc;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that the holders of the signing key answer. They run beside the indexers. */
public final class NotaryProtocol {
  /** Asks for the checkpoint of a committed t. The caller has no say in what its hash is. */
  public static final Rpc<Long, Checkpoint> SIGN =
      Rpc.open("notary.sign", Long.class, Checkpoint.class);

  /** Asks for a signed export, with no consistency proof. The notary reads its content itself. */
  public static final Rpc<Wanted, Export> EXPORT =
      Rpc.open("notary.export", Wanted.class, Export.class);

  /** No caller waits longer for a checkpoint. */
  public static final Duration SIGN_TIMEOUT = Duration.ofSeconds(10);

  /** No caller waits longer for an export. */
  public static final Duration EXPORT_TIMEOUT = Duration.ofSeconds(60);

  /** An entity's history up to t or, with no entity, some whole transactions. */
  public record Wanted(long t, @Nullable Long entity, List<Long> transactions) {}

  private NotaryProtocol() {}
}

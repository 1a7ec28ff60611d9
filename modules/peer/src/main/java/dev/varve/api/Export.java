package dev.varve.api;

import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Hash;
import dev.varve.model.merkle.Proofs;
import dev.varve.model.merkle.PublicKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Transactions with proofs that they are in a signed log, which anyone can check offline. It holds
 * only evidence: what the transactions say is read from their bytes, once those have been checked.
 *
 * @param entity the one whose history it was made for, if any
 * @param transactions oldest first. They include those that name the attributes
 */
public record Export(
    Checkpoint checkpoint,
    @Nullable Long entity,
    List<Inclusion> transactions,
    @Nullable Consistency consistency) {

  /** A transaction as the log holds it, and its inclusion proof in the checkpoint's tree. */
  public record Inclusion(Frame frame, List<Hash> proof) {}

  /** The proof that the checkpoint's tree extends the one of a smaller size. */
  public record Consistency(long since, List<Hash> proof) {}

  /**
   * What a sound export shows.
   *
   * @param changes the facts about the entity and its components, or without an entity every fact
   * @param otherFacts how many more facts its transactions reveal, besides schema and provenance
   */
  public record Proven(List<Change> changes, long otherFacts) {}

  /** Reads what {@link #toJson} wrote, and checks nothing but its shape. */
  public static Export fromJson(byte[] json) {
    return ExportJson.read(json);
  }

  public byte[] toJson() {
    return ExportJson.write(this);
  }

  /**
   * Checks the signature and every inclusion proof, and only then reads the transactions. It cannot
   * tell whether one has been left out.
   *
   * @throws VarveException corrupt, naming what does not hold
   */
  public Proven check(PublicKey key) {
    key.check(checkpoint);
    long last = 0;
    for (Inclusion inclusion : transactions) {
      long t = inclusion.frame.t();
      if (t <= last) {
        throw VarveException.corrupt("transaction " + t + " is repeated or out of order");
      }
      Hash leaf = Hash.leaf(inclusion.frame.bytes());
      if (!Proofs.includes(checkpoint.root(), checkpoint.size(), t - 1, leaf, inclusion.proof)) {
        throw VarveException.corrupt(
            "transaction " + t + " is not the one in the signed log: it or its proof was changed");
      }
      last = t;
    }
    return ExportedFacts.read(transactions.stream().map(Inclusion::frame).toList(), entity);
  }

  /**
   * Checks that this export's log starts with the one in a checkpoint that was kept earlier. The
   * signatures are for {@link #check} and {@link PublicKey#check}.
   */
  public void checkExtends(Checkpoint earlier) {
    boolean sameSize = earlier.size() == checkpoint.size();
    if (earlier.size() > checkpoint.size()) {
      throw VarveException.corrupt(
          "the export ends at t = %d, before the kept checkpoint at t = %d"
              .formatted(checkpoint.size(), earlier.size()));
    }
    if (!sameSize && (consistency == null || consistency.since != earlier.size())) {
      throw VarveException.invalid(
          "the export has no proof that starts at t = "
              + earlier.size()
              + ": ask for one with since");
    }
    List<Hash> proof = sameSize || consistency == null ? List.of() : consistency.proof;
    if (!Proofs.consistent(
        earlier.root(), earlier.size(), checkpoint.root(), checkpoint.size(), proof)) {
      throw VarveException.corrupt(
          "the export's log does not start with the one in the checkpoint at t = "
              + earlier.size()
              + ": history has been rewritten, or the proof was changed");
    }
  }
}

package dev.varve.index.log;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Frontier;
import java.util.List;

/** The stretches that tile (0, {@link #lastT}], oldest first, and the Merkle tree over them. */
public record SealedLog(List<Stretch> stretches, Frontier tree) {
  public static final SealedLog EMPTY = new SealedLog(List.of(), Frontier.EMPTY);

  public SealedLog {
    long t = 0;
    for (Stretch stretch : stretches) {
      if (stretch.afterT() != t || stretch.lastT() <= t) {
        throw VarveException.corrupt(stretch + " cannot follow transaction " + t);
      }
      t = stretch.lastT();
    }
    if (t != tree.size()) {
      throw VarveException.corrupt(
          "the sealed log ends at " + t + ", and its tree at " + tree.size());
    }
  }

  public long lastT() {
    return tree.size();
  }

  Stretch holding(long t) {
    return stretches.stream()
        .filter(stretch -> t <= stretch.lastT())
        .findFirst()
        .orElseThrow(() ->
            new VarveException(
                ErrorCode.NOT_READY,
                "transaction " + t + " is not sealed yet: the sealed log ends at " + lastT()));
  }
}

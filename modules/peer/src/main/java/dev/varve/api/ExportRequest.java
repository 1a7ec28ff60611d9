package dev.varve.api;

import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link Export} is to prove.
 *
 * @param entity an id, an ident or a lookup ref whose history is wanted, components included
 * @param transactions what to prove in place of a history
 * @param since the size of an earlier checkpoint that the export's is to be proved to extend
 */
public record ExportRequest(
    @Nullable Object entity, List<Long> transactions, @Nullable Long since) {
  public ExportRequest {
    if (entity != null && !transactions.isEmpty()) {
      throw VarveException.invalid("an export is of an entity or of transactions, not both");
    }
  }

  public static ExportRequest history(Object entity) {
    return new ExportRequest(entity, List.of(), null);
  }

  public static ExportRequest inclusion(long t) {
    return new ExportRequest(null, List.of(t), null);
  }

  public static ExportRequest consistency(Checkpoint earlier) {
    return new ExportRequest(null, List.of(), earlier.size());
  }

  public ExportRequest since(Checkpoint earlier) {
    return new ExportRequest(entity, transactions, earlier.size());
  }
}

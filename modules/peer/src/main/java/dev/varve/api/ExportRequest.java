package dev.varve.api;

import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Hash;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link Export} is to prove.
 *
 * @param entity an id, an ident or a lookup ref whose history is wanted, components included
 * @param transactions what to prove in place of a history
 * @param since the size of an earlier checkpoint that the export's is to be proved to extend
 * @param sinceRoot that checkpoint's hash, which past a fork tells whose history the size is of
 */
public record ExportRequest(
    @Nullable Object entity,
    List<Long> transactions,
    @Nullable Long since,
    @Nullable Hash sinceRoot) {
  public ExportRequest {
    if (entity != null && !transactions.isEmpty()) {
      throw VarveException.invalid("an export is of an entity or of transactions, not both");
    }
  }

  public ExportRequest(@Nullable Object entity, List<Long> transactions, @Nullable Long since) {
    this(entity, transactions, since, null);
  }

  public static ExportRequest history(Object entity) {
    return new ExportRequest(entity, List.of(), null);
  }

  public static ExportRequest inclusion(long t) {
    return new ExportRequest(null, List.of(t), null);
  }

  public static ExportRequest consistency(Checkpoint earlier) {
    return new ExportRequest(null, List.of(), earlier.size(), earlier.root());
  }

  public ExportRequest since(Checkpoint earlier) {
    return new ExportRequest(entity, transactions, earlier.size(), earlier.root());
  }
}

package dev.varve.peer;

import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.tx.SavedKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks that this database has the very transactions that an import's mark stands for. The mark
 * may come from another database, or from before a restore, where the same keys held others.
 */
final class PassedKeys {
  private static final int BATCH = 4096;

  private record Passed(String key, long digest) {}

  private final Function<SavedKeys, SavedKeys.Digests> writer;
  private final List<Passed> unasked = new ArrayList<>();
  private @Nullable String missing;
  private long lastSavedT;

  PassedKeys(Function<SavedKeys, SavedKeys.Digests> writer) {
    this.writer = writer;
  }

  void add(ImportEncoder.Entry entry) {
    unasked.add(new Passed(entry.key(), entry.request().digest()));
    if (unasked.size() == BATCH) {
      ask();
    }
  }

  /** Returns the last transaction among them, or 0 if there are none. */
  long requireSaved() {
    ask();
    if (missing != null) {
      throw new VarveException(
          ErrorCode.LOST_HISTORY,
          "%s a transaction with the key %s, which this database does not have. Nothing was saved: import again without the mark"
              .formatted(Importer.LOST_MARK, Coercion.describe(missing)));
    }
    return lastSavedT;
  }

  private void ask() {
    for (int at = 0; at < unasked.size() && missing == null; ) {
      SavedKeys keys = new SavedKeys(unasked.stream().skip(at).map(Passed::key).toList());
      for (SavedKeys.Saved saved : writer.apply(keys).saved()) {
        Passed passed = unasked.get(at++);
        lastSavedT = Math.max(lastSavedT, saved.t());
        if (missing == null && (saved.t() == 0 || saved.digest() != passed.digest())) {
          missing = passed.key();
        }
      }
    }
    unasked.clear();
  }
}

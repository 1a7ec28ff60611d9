package dev.varve.peer;

import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks that this database has the transactions that an import's mark stands for. The mark may
 * come from another database, or from before a restore.
 */
final class PassedKeys {
  private static final int BATCH = 4096;

  private final Function<List<String>, long[]> savedAt;
  private final List<String> unasked = new ArrayList<>();
  private @Nullable String missing;
  private long lastSavedT;

  PassedKeys(Function<List<String>, long[]> savedAt) {
    this.savedAt = savedAt;
  }

  void add(ImportEncoder.Entry entry) {
    if (entry.keyless()) {
      // Only this import gives that key, and only once all before it are saved.
      unasked.clear();
    }
    unasked.add(entry.key());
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
          "%s the key %s, which this database does not have. Nothing was saved: import again without the mark"
              .formatted(Importer.LOST_MARK, Coercion.describe(missing)));
    }
    return lastSavedT;
  }

  private void ask() {
    long[] saved = savedAt.apply(List.copyOf(unasked));
    for (int i = 0; i < saved.length; i++) {
      lastSavedT = Math.max(lastSavedT, saved[i]);
      missing = missing == null && saved[i] == 0 ? unasked.get(i) : missing;
    }
    unasked.clear();
  }
}

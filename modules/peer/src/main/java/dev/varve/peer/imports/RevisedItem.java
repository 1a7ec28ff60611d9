package dev.varve.peer.imports;

import dev.varve.api.ImportItem;
import dev.varve.model.TxRequest;
import org.jspecify.annotations.Nullable;

/** An item of which an earlier release may have made another request, and saved that. */
public interface RevisedItem extends ImportItem {
  /** Returns the request that the earlier release made, or null if that is the same. */
  @Nullable TxRequest formerRequest();

  static @Nullable TxRequest formerOf(@Nullable ImportItem item) {
    return item instanceof RevisedItem revised ? revised.formerRequest() : null;
  }
}

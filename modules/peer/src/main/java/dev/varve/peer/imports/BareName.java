package dev.varve.peer.imports;

import dev.varve.model.Coercion;
import dev.varve.peer.imports.ImportEncoder.Entry;
import dev.varve.tx.protocol.SavedKeys.Labels;
import dev.varve.tx.protocol.SavedKeys.Saved;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an import from repeating {@code varve transact --key}, which saves a lone transaction under
 * the bare name, and numbers from 2 those that a later run adds. For one pass over the input.
 */
final class BareName {
  private final ImportEncoder encoder;
  private final Importer writer;
  private final String name;
  private @Nullable Saved lone;
  private @Nullable Labels labels;

  /** Whether a transaction of the input has had the name as its own key. */
  private boolean isClaimed;

  private boolean hasShutOut;

  BareName(ImportEncoder encoder, Importer writer) {
    this.encoder = encoder;
    this.writer = writer;
    String first = encoder.keyOf(1);
    this.name = first.substring(0, first.lastIndexOf('/'));
  }

  /** Takes one that is known to be saved. */
  void pass(Entry entry) {
    isClaimed |= entry.key().equals(name);
  }

  /**
   * Takes one that may be unsaved. If it has no key, this shuts out the name. So a lone request
   * that is on its way is saved by now, or never. Blocks.
   */
  void shutOutBefore(Entry entry) {
    if (hasShutOut || encoder.hasOwnKey(entry) || name.isBlank()) {
      return;
    }
    hasShutOut = true;
    writer.shutOut(name);
  }

  /**
   * Takes one that is about to be sent. If it is the first and the name is saved, the command might
   * save it under the second key, so this shuts that out. The mark stays, so it comes after every
   * other check. Blocks.
   */
  void admit(Entry entry) {
    if (entry.number() == 1 && !encoder.hasOwnKey(entry) && !isFree(name) && isFree(entry.key())) {
      writer.shutOut(encoder.keyOf(2));
      requireNoGap(entry);
    }
  }

  /** Throws a conflict if one may have been saved under another key. Blocks. */
  void check(Entry entry) {
    pass(entry);
    shutOutBefore(entry);
    Saved bare = lone == null ? saved(name) : lone;
    lone = bare;
    if (bare.t() == 0) {
      return;
    }
    if (!isClaimed && isSame(bare, entry) && isFree(entry.key())) {
      throw PlaceKeys.conflict(
          "%s: this was saved at t = %s, with the key %s itself. Leave it out of the import"
              .formatted(entry.place(), bare.t(), Coercion.describe(name)),
          name,
          bare.t());
    }
    if (entry.number() == 1) {
      requireNoGap(entry);
    }
  }

  /** The command's options may have given it a user or a reason, which an import cannot. */
  private boolean isSame(Saved bare, Entry entry) {
    if (labels == null) {
      labels = writer.labels(bare.t());
    }
    return bare.digest() == entry.request().digest()
        || (!labels.equals(Labels.NONE)
            && bare.digest() == entry.request().digestWith(labels.user(), labels.reason()));
  }

  /** It asks about the second key before the first, since another run may be saving both. */
  private void requireNoGap(Entry first) {
    String second = encoder.keyOf(2);
    long t = saved(second).t();
    if (t > 0 && isFree(encoder.keyOf(1)) && isFree(first.key())) {
      throw PlaceKeys.conflict(
          "%s: an input was saved under this name as %s, %s and so on. If this is one of those, give it that key"
              .formatted(first.place(), Coercion.describe(name), Coercion.describe(second)),
          second,
          t);
    }
  }

  private boolean isFree(String key) {
    return saved(key).t() == 0;
  }

  private Saved saved(String key) {
    return writer.saved(List.of(key)).getFirst();
  }
}

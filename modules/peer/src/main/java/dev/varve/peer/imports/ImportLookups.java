package dev.varve.peer.imports;

import dev.varve.model.TxRequest;
import dev.varve.peer.imports.ImportEncoder.Entry;
import dev.varve.runtime.Host;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.protocol.SavedKeys.Saved;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Hands out an import's transactions with what is saved under their keys, asking well ahead. */
final class ImportLookups {
  /**
   * A transaction of the input, and the one that has its key.
   *
   * @param displacedT the transaction that was saved from its place with no key, if this has one
   */
  record Found(Entry entry, Saved saved, long displacedT) {
    boolean isSaved() {
      if (saved.t() == 0 || saved.digest() == entry.request().digest()) {
        return saved.t() > 0;
      }
      TxRequest former = RevisedItem.formerOf(entry.item());
      return former != null && saved.digest() == EncodedRequest.of(former).digest();
    }
  }

  private record Asked(List<Entry> entries, CompletableFuture<List<Found>> answer) {}

  private static final int CALLS_AHEAD = 4;

  private final Host host;
  private final ImportEncoder encoder;
  private final Importer writer;
  private final Deque<Asked> asked = new ArrayDeque<>();
  private final Deque<Found> answered = new ArrayDeque<>();

  ImportLookups(Host host, ImportEncoder encoder, Importer writer) {
    this.host = host;
    this.encoder = encoder;
    this.writer = writer;
  }

  /** Returns false where the encoder ends. Blocks. */
  boolean hasNext() {
    if (answered.isEmpty()) {
      while (asked.size() < CALLS_AHEAD) {
        List<Entry> batch = ImportEncoder.batch(encoder::next);
        if (batch.isEmpty()) {
          break;
        }
        asked.add(new Asked(batch, host.spawn(() -> find(batch))));
      }
      if (!asked.isEmpty()) {
        answered.addAll(host.await(asked.remove().answer()));
      }
    }
    return !answered.isEmpty();
  }

  Found peek() {
    return answered.element();
  }

  Found next() {
    return answered.remove();
  }

  /** Asks no more, and returns the source of all that have not been handed out. */
  Supplier<@Nullable Entry> rest() {
    Deque<Entry> read = new ArrayDeque<>();
    answered.forEach(found -> read.add(found.entry()));
    asked.forEach(call -> read.addAll(call.entries()));
    return () -> read.isEmpty() ? encoder.nextOrThrow() : read.remove();
  }

  private List<Found> find(List<Entry> batch) {
    List<String> keys = new ArrayList<>();
    for (Entry entry : batch) {
      keys.add(entry.key());
      if (encoder.hasOwnKey(entry)) {
        keys.add(encoder.keyOf(entry.number()));
      }
    }
    Iterator<Saved> saved = writer.saved(keys).iterator();
    List<Found> found = new ArrayList<>();
    for (Entry entry : batch) {
      found.add(new Found(entry, saved.next(), encoder.hasOwnKey(entry) ? saved.next().t() : 0));
    }
    return found;
  }
}

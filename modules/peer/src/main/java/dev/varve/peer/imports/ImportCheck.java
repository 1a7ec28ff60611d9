package dev.varve.peer.imports;

import dev.varve.api.Import;
import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.peer.imports.ImportEncoder.Entry;
import dev.varve.peer.imports.ImportLookups.Found;
import dev.varve.runtime.Host;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares an import's input with the database, in one pass that saves nothing. An ordered input is
 * a prefix that is saved, and then transactions that are new or repeat one of that prefix.
 */
final class ImportCheck {
  private static final int PAGE = 1 << 16;

  private final Import job;
  private final Importer writer;
  private final ImportEncoder encoder;
  private final ImportLookups input;
  private final BareName bare;

  /** The numbers that the prefix has in the database, in pages. */
  private final Map<Long, BitSet> prefix = new HashMap<>();

  private Import.Mark passed = Import.Mark.START;
  private long distinct;
  private long lastT;

  /** Is 0 unless another run has saved the first new transaction since this one looked. */
  private long firstNewT;

  ImportCheck(Host host, Import job, Importer writer) {
    this.job = job;
    this.writer = writer;
    this.encoder = ImportEncoder.after(0, host, job);
    this.input = new ImportLookups(host, encoder, writer);
    this.bare = new BareName(encoder, writer);
  }

  /** Passes what need not be sent: all that the mark covers, and an ordered input's prefix. */
  Import.Progress passSaved() {
    passMarked();
    while (job.ordered() && input.hasNext() && input.peek().saved().t() > 0) {
      pass(unchanged(input.next()));
    }
    if (job.ordered() && input.hasNext()) {
      bare.shutOutBefore(input.peek().entry());
    }
    return new Import.Progress(passed, passed.transactions(), 0, lastT);
  }

  /** Tells whether the database holds any transaction besides those that were passed. */
  boolean isMoreSaved() {
    return writer.newestT() > distinct;
  }

  Supplier<@Nullable Entry> uncheckedRest() {
    return job.ordered() ? input.rest() : unordered(encoder, writer, bare, input.rest());
  }

  /**
   * Checks an input that is saved as it comes. The writer compares each transaction with the one
   * that has its key, so what is left is whether more without keys were saved than it now has.
   */
  static Supplier<@Nullable Entry> unordered(
      ImportEncoder encoder, Importer writer, Supplier<@Nullable Entry> source) {
    return unordered(encoder, writer, new BareName(encoder, writer), source);
  }

  private static Supplier<@Nullable Entry> unordered(
      ImportEncoder encoder, Importer writer, BareName bare, Supplier<@Nullable Entry> source) {
    AtomicBoolean isChecked = new AtomicBoolean();
    return () -> {
      Entry entry = source.get();
      if (entry != null) {
        bare.check(entry);
        bare.admit(entry);
      }
      if (entry != null && !isChecked.get() && encoder.hasOwnKey(entry)) {
        String key = encoder.keyOf(entry.number());
        long t = writer.saved(List.of(key)).getFirst().t();
        if (t > 0) {
          throw PlaceKeys.displaced(entry.place(), key, t);
        }
        isChecked.set(PlaceKeys.endsWhereFree(entry.number()));
      }
      return entry;
    };
  }

  /** Checks all that follows the prefix, and hands it on in batches. */
  void checkRest(Consumer<List<Entry>> checked) {
    Entry first = input.hasNext() ? input.peek().entry() : null;
    while (first != null && input.hasNext()) {
      checked.accept(ImportEncoder.batch(() -> nextAfter(first)));
    }
    encoder.throwAnyFailure();
    if (first != null) {
      bare.admit(first);
    }
  }

  /** A mark may come from another database, or from before a restore. */
  private void passMarked() {
    long marked = job.from().transactions();
    String missing = null;
    while (passed.transactions() < marked && input.hasNext()) {
      Found found = input.next();
      missing = missing == null && !found.isSaved() ? found.entry().key() : missing;
      pass(found);
    }
    if (passed.transactions() < marked) {
      encoder.throwAnyFailure();
    }
    if (!passed.equals(job.from())) {
      throw new ConflictException(
          "%s has changed: it no longer starts with the %s transactions that were imported from it"
              .formatted(job.name(), marked),
          new ConflictException.Detail(ConflictException.Reason.KEY_REUSED, List.of(), null, null));
    }
    if (missing != null) {
      throw new VarveException(
          ErrorCode.LOST_HISTORY,
          "the import's mark stands for a transaction with the key %s, which this database does not have. Nothing was saved: import again without the mark"
              .formatted(Coercion.describe(missing)));
    }
  }

  private void pass(Found found) {
    long t = found.saved().t();
    bare.pass(found.entry());
    passed = found.entry().after(passed);
    lastT = Math.max(lastT, t);
    if (!isInPrefix(t)) {
      prefix.computeIfAbsent(t / PAGE, unused -> new BitSet()).set((int) (t % PAGE));
      distinct++;
    }
  }

  private boolean isInPrefix(long t) {
    BitSet page = prefix.get(t / PAGE);
    return page != null && page.get((int) (t % PAGE));
  }

  private @Nullable Entry nextAfter(Entry first) {
    if (!input.hasNext()) {
      return null;
    }
    Found found = input.next();
    bare.check(found.entry());
    requireNotBefore(first, found.entry().key(), found.saved().t());
    return unchanged(found).entry();
  }

  private Found unchanged(Found found) {
    Entry entry = found.entry();
    if (found.saved().t() > 0 && !found.isSaved()) {
      throw PlaceKeys.changed(entry.place(), entry.key(), found.saved().t());
    }
    if (found.displacedT() > 0) {
      throw PlaceKeys.displaced(entry.place(), encoder.keyOf(entry.number()), found.displacedT());
    }
    return found;
  }

  /** Takes a key that follows the first new transaction, and where it is saved, or 0. */
  private void requireNotBefore(Entry first, String key, long t) {
    if (t == 0 || isInPrefix(t)) {
      return;
    }
    if (firstNewT == 0) {
      firstNewT = writer.saved(List.of(first.key())).getFirst().t();
    }
    if (firstNewT == 0 || t < firstNewT) {
      throw PlaceKeys.conflict(
          "%s: this %s, but the key %s, which belongs later, was saved at t = %s"
              .formatted(
                  first.place(),
                  firstNewT == 0 ? "is not saved" : "has been saved at t = " + firstNewT,
                  Coercion.describe(key),
                  t),
          key,
          t);
    }
  }
}

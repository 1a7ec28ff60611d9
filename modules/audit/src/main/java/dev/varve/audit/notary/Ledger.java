package dev.varve.audit.notary;

import dev.varve.index.root.StoredReader;
import dev.varve.index.root.TreeReader;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Frontier;
import dev.varve.model.merkle.Proofs;
import dev.varve.runtime.Contents;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A notary's own list of the transactions that changed each entity. For one thread at a time. Its
 * methods block.
 *
 * <p>It is made from the log, and lies beside the key, out of storage's reach. It hashes what it
 * reads into a tree of its own, and answers only for a checkpoint that this tree starts with. So
 * storage can hide nothing from it. Whatever is lost, damaged or of another log is made again.
 */
final class Ledger {

  private static final Logger LOG = LoggerFactory.getLogger(Ledger.class);

  /** Bounds what a restart must read again. */
  private static final long PIECE_LOG_BYTES = 256 << 20;

  private static final int READ_BYTES = 2 << 20;

  /** How long an export waits for the ledger to catch up. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private final Host host;
  private final StoredReader stored;
  private final TreeReader tree;
  private final LedgerFiles files;
  private final int pieceEntries;
  private final List<LedgerPiece> pieces = new ArrayList<>();
  private LedgerPiece.Draft draft = new LedgerPiece.Draft(Frontier.EMPTY);
  private boolean loaded;

  /** Why the draft, which is full, could not be kept. */
  private volatile @Nullable String trouble;

  Ledger(Host host, StoredReader stored, LedgerFiles files, int pieceEntries) {
    this.host = host;
    this.stored = stored;
    this.tree = new TreeReader(host, stored);
    this.files = files;
    this.pieceEntries = pieceEntries;
  }

  /** Returns how many entries make a piece. Writing one takes about 40 bytes of heap for each. */
  static int pieceEntries(Host host) {
    return Math.clamp(host.heapBytes() / 1024, 1 << 16, 1 << 20);
  }

  /** Returns the last transaction that it has read. */
  long t() {
    return draft.after().size();
  }

  /** Says what holds it up on this node, or null if nothing does. For any thread. */
  @Nullable String trouble() {
    return trouble;
  }

  /** Reads a little more of the sealed log, and tells whether there was any. */
  boolean follow() {
    load();
    if (trouble != null) {
      keepDraft();
    }
    long sealedT = sealedT();
    if (t() >= sealedT) {
      return false;
    }
    readOn(sealedT);
    return true;
  }

  /** Reads up to the sealed log's end, or fails as an export would. */
  Unit catchUp() {
    load();
    reach(sealedT(), host.nowNs() + PATIENCE.toNanos());
    return Unit.UNIT;
  }

  /** Returns all the transactions of a checkpoint that changed any of some sorted entities. */
  NavigableSet<Long> changing(long[] entities, Checkpoint checkpoint) {
    load();
    long dueNs = host.nowNs() + PATIENCE.toNanos();
    boolean rewound = false;
    while (true) {
      reach(checkpoint.size(), dueNs);
      if (startsWith(checkpoint)) {
        NavigableSet<Long> found = search(entities, checkpoint.size());
        if (found != null) {
          return found;
        }
      } else if (rewound) {
        throw VarveException.corrupt(
            "the log's transactions are not those in its tree: run varve verify");
      } else {
        rewind();
        rewound = true;
      }
    }
  }

  private void reach(long lastT, long dueNs) {
    while (t() < lastT) {
      if (host.nowNs() - dueNs > 0) {
        throw new VarveException(
            ErrorCode.NOT_READY,
            "%s must read the whole log once before it signs an export, and is at t = %d of %d"
                .formatted(host.name(), t(), lastT));
      }
      readOn(lastT);
    }
  }

  private boolean startsWith(Checkpoint checkpoint) {
    try {
      return Proofs.consistent(
          checkpoint.root(),
          checkpoint.size(),
          draft.after().root(),
          t(),
          tree.consistency(checkpoint.size(), t()));
    } catch (VarveException e) {
      if (e.code() == ErrorCode.NOT_READY) {
        return false; // The log has become shorter.
      }
      throw e;
    }
  }

  /** Returns null if a piece was damaged, and has been dropped. */
  private @Nullable NavigableSet<Long> search(long[] entities, long lastT) {
    NavigableSet<Long> found = new TreeSet<>();
    LongConsumer each =
        t -> {
          if (t >= 1 && t <= lastT && found.add(t)) {
            Exporter.requireFewToRead(found.size());
          }
        };
    Arrays.stream(entities).filter(Ids::isTransaction).map(Ids::t).forEach(each);
    for (int i = 0; i < pieces.size() && pieces.get(i).before().size() < lastT; i++) {
      try {
        pieces.get(i).find(entities, each);
      } catch (IOException e) {
        warn(i, e);
        keepOnly(i);
        return null;
      }
    }
    draft.find(entities, each);
    return found;
  }

  private void readOn(long lastT) {
    List<Frame> frames = host.await(stored.log(t(), READ_BYTES)).frames();
    if (frames.isEmpty()) {
      stored.replay(t(), t() + 1, this::add);
    }
    frames.stream().filter(frame -> frame.t() <= lastT).forEach(this::add);
  }

  private void add(Frame frame) {
    if (draft.entries() >= pieceEntries || draft.logBytes() >= PIECE_LOG_BYTES) {
      keepDraft();
    }
    try {
      draft.add(frame);
    } catch (RuntimeException | Error halfAdded) {
      keepOnly(pieces.size());
      throw halfAdded;
    }
  }

  private void keepDraft() {
    try {
      pieces.add(new LedgerPiece(files.keep(pieces.size(), draft.encode())));
    } catch (IOException e) {
      String why = "cannot keep its ledger, which exports need: " + e.getMessage();
      if (trouble == null) {
        LOG.warn("{} {}", host.name(), why);
      }
      trouble = "it " + why;
      throw new VarveException(ErrorCode.UNAVAILABLE, host.name() + " " + why, e);
    }
    keepOnly(pieces.size());
  }

  /** Takes the pieces of an earlier process, as far as each continues the one before. */
  private void load() {
    if (loaded) {
      return;
    }
    keepOnly(0);
    try {
      for (Contents file = files.find(0); file != null; file = files.find(pieces.size())) {
        LedgerPiece piece = new LedgerPiece(file);
        if (!piece.before().equals(draft.after())) {
          break;
        }
        pieces.add(piece);
        keepOnly(pieces.size());
      }
    } catch (IOException e) {
      warn(pieces.size(), e);
    }
    rewind();
    loaded = true;
  }

  /** Goes back to the last piece that the log still starts with. */
  private void rewind() {
    long sealedT = sealedT();
    int sound = pieces.size();
    for (; sound > 0; sound--) {
      Frontier after = pieces.get(sound - 1).after();
      if (after.size() <= sealedT && tree.root(after.size()).equals(after.root())) {
        break;
      }
    }
    keepOnly(sound);
  }

  /** Starts a new draft after so many pieces. The files of later ones are written over in time. */
  private void keepOnly(int count) {
    pieces.subList(count, pieces.size()).clear();
    draft = new LedgerPiece.Draft(count == 0 ? Frontier.EMPTY : pieces.getLast().after());
    trouble = null;
  }

  private long sealedT() {
    return host.await(stored.catalog()).log().lastT();
  }

  private void warn(int piece, IOException cause) {
    LOG.warn("{} makes its ledger again from piece {}: {}", host.name(), piece, cause.toString());
  }
}

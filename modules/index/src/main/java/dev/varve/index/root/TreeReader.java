package dev.varve.index.root;

import dev.varve.index.log.LogBlock;
import dev.varve.index.log.SealedLog;
import dev.varve.model.Frame;
import dev.varve.model.merkle.Frontier;
import dev.varve.model.merkle.Hash;
import dev.varve.model.merkle.Proofs;
import dev.varve.model.merkle.Subtree;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reads leaves, hashes and proofs from the Merkle tree of all committed transactions, sealed or
 * not. Thread-safe. Its methods block.
 */
public final class TreeReader {
  private static final int WORKERS = 8;

  private final Host host;
  private final StoredReader stored;

  public TreeReader(Host host, StoredReader stored) {
    this.host = host;
    this.stored = stored;
  }

  /** Returns the hash of the tree of the first so many transactions. */
  public Hash root(long size) {
    return size == 0 ? Hash.EMPTY : hashes(List.of(new Subtree(0, size))).getFirst();
  }

  public List<Hash> consistency(long oldSize, long size) {
    return hashes(Proofs.consistencyPath(oldSize, size));
  }

  /**
   * Reads transactions, and returns their inclusion proofs. The hashes to the left of a leaf come
   * with its own block, and those to the right are shared between proofs.
   *
   * @param each is given each frame at least once, on any thread
   */
  public Map<Long, List<Hash>> inclusions(NavigableSet<Long> ts, long size, Consumer<Frame> each) {
    Map<Subtree, Hash> known = new ConcurrentHashMap<>();
    visit(
        ts,
        (before, frame) -> {
          each.accept(frame);
          long from = 0;
          for (Hash peak : before.peaks()) {
            long to = from + Long.highestOneBit(before.size() - from);
            known.put(new Subtree(from, to), peak);
            from = to;
          }
        });
    List<List<Subtree>> paths = ts.stream().map(t -> Proofs.inclusionPath(t - 1, size)).toList();
    find(paths.stream().flatMap(List::stream).toList(), known);
    Iterator<List<Subtree>> path = paths.iterator();
    Map<Long, List<Hash>> proofs = new TreeMap<>();
    ts.forEach(t -> proofs.put(t, pick(path.next(), known)));
    return proofs;
  }

  /** Fails with {@code NOT_READY} if a leaf has not been committed. */
  public List<Hash> hashes(List<Subtree> subtrees) {
    Map<Subtree, Hash> known = new ConcurrentHashMap<>();
    find(subtrees, known);
    return pick(subtrees, known);
  }

  private static List<Hash> pick(List<Subtree> subtrees, Map<Subtree, Hash> known) {
    return subtrees.stream().map(subtree -> Objects.requireNonNull(known.get(subtree))).toList();
  }

  /** A subtree's hash follows from its last leaf and the tree before that. */
  private void find(List<Subtree> subtrees, Map<Subtree, Hash> known) {
    TreeMap<Long, List<Subtree>> byLastT = new TreeMap<>();
    subtrees.stream()
        .distinct()
        .filter(subtree -> !known.containsKey(subtree))
        .forEach(subtree ->
            byLastT.computeIfAbsent(subtree.to(), unused -> new ArrayList<>()).add(subtree));
    visit(
        byLastT.navigableKeySet(),
        (before, frame) -> {
          for (Subtree subtree : Objects.requireNonNull(byLastT.get(frame.t()))) {
            known.put(subtree, before.hash(subtree, Hash.leaf(frame.bytes())));
          }
        });
  }

  /**
   * Hands over each of these transactions at least once, on any thread, with the tree before it.
   */
  private void visit(NavigableSet<Long> ts, BiConsumer<Frontier, Frame> each) {
    if (ts.isEmpty()) {
      return;
    }
    stored.outlastCollection(
        host.await(stored.catalog()),
        catalog -> {
          SealedLog log = catalog.log();
          List<Long> sealed = List.copyOf(ts.headSet(log.lastT(), true));
          List<CompletableFuture<Unit>> workers = new ArrayList<>();
          int share = Math.ceilDiv(sealed.size(), WORKERS);
          for (int from = 0; from < sealed.size(); from += share) {
            Walk walk =
                new Walk(
                    new TreeSet<>(sealed.subList(from, Math.min(sealed.size(), from + share))),
                    each);
            workers.add(host.spawn(() -> walk.blocks(log)));
          }
          if (ts.last() > log.lastT()) {
            Walk walk = new Walk(ts, each);
            workers.add(host.spawn(() -> walk.tail(log)));
          }
          return host.await(Unit.all(workers));
        });
  }

  /** Grows a tree through neighbouring transactions, and hands over those that are wanted. */
  private final class Walk {
    private final NavigableSet<Long> wanted;
    private final BiConsumer<Frontier, Frame> each;
    private Frontier tree = Frontier.EMPTY;

    Walk(NavigableSet<Long> wanted, BiConsumer<Frontier, Frame> each) {
      this.wanted = wanted;
      this.each = each;
    }

    Unit blocks(SealedLog log) {
      for (Long t = wanted.first(); t != null; t = wanted.higher(tree.size())) {
        LogBlock block = stored.sealed().blockHolding(log, t);
        long lastWanted = Objects.requireNonNull(wanted.floor(block.lastT()));
        tree = block.before();
        block.frames().subList(0, (int) (lastWanted - tree.size())).forEach(this::step);
      }
      return Unit.UNIT;
    }

    Unit tail(SealedLog log) {
      tree = log.tree();
      stored.replay(log.lastT(), wanted.last(), this::step);
      return Unit.UNIT;
    }

    private void step(Frame frame) {
      if (wanted.contains(frame.t())) {
        each.accept(tree, frame);
      }
      tree = tree.plus(Hash.leaf(frame.bytes()));
    }
  }
}

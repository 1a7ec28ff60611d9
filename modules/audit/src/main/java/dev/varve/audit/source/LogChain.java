package dev.varve.audit.source;

import dev.varve.index.log.LogBlock;
import dev.varve.index.log.SealedLog;
import dev.varve.index.log.SealedReader;
import dev.varve.index.root.Tombstones;
import dev.varve.model.Batch;
import dev.varve.model.ByteReader;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Frontier;
import dev.varve.runtime.Host;
import dev.varve.storage.Block;
import dev.varve.storage.LogTail;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A sealed log, and whatever can be found to follow it without a gap. Each block of a stretch has
 * the tree of all before it, so no catalog is needed to tell where it belongs.
 *
 * <p>One thread builds it, and any may then read it. Its methods block.
 */
public final class LogChain implements LogTail {
  private static final int READ_BYTES = 2 << 20;

  /** A segment whose keys cover the transactions in ({@code afterT}, {@code lastT}]. */
  public record Part(SegmentId id, long afterT, long lastT) {
    public static Part of(SegmentId id, List<Block> blocks) {
      return new Part(
          id,
          new ByteReader(blocks.getFirst().firstKey()).readLong() - 1,
          LogChain.lastT(blocks.getLast()));
    }
  }

  /** Returns some of the transactions after t, or none if it lacks the next. */
  private interface Link {
    List<Frame> after(long t, int maxBytes);
  }

  private final Host host;
  private final Function<SegmentId, List<Block>> segments;

  /** By the transaction that each follows. */
  private final NavigableMap<Long, Link> links = new TreeMap<>();

  private final List<Part> parts = new ArrayList<>();
  private final Map<SegmentId, String> damage = new LinkedHashMap<>();
  private Frontier tree;
  private Position end;
  private SegmentId.@Nullable Job lastJob;
  private long vouchedT;

  /** Starts with a sealed log, which reaches {@code end}. */
  public LogChain(
      Host host,
      SegmentReader reader,
      Function<SegmentId, List<Block>> segments,
      SealedLog log,
      Position end) {
    this.host = host;
    this.segments = segments;
    this.tree = log.tree();
    this.end = end;
    SealedReader sealed = new SealedReader(host, reader);
    links.put(0L, (t, maxBytes) -> sealed.frames(log, t, maxBytes));
  }

  /** Tells whether a job wrote a stretch. All those of epoch 0 did, for a backup. */
  public static boolean holdsLog(SegmentId.Job job) {
    return job.epoch() == 0 || job.holdsLog();
  }

  Frontier tree() {
    return tree;
  }

  public Position end() {
    return end;
  }

  /** Returns the job of the last segment that it followed, whose tree vouches for all before. */
  Optional<SegmentId.Job> lastJob() {
    return Optional.ofNullable(lastJob);
  }

  /** Returns that job if a journal went on from it, which no tree checks. */
  Optional<SegmentId.Job> jobBeforeJournal() {
    return lastJob().filter(_ -> vouchedT < end.t());
  }

  /** Returns the last transaction that any segment gave a sign of. */
  public long lastSeenT() {
    return parts.stream().mapToLong(Part::lastT).reduce(end.t(), Math::max);
  }

  /** Returns the end, or that of any sound log beyond a gap. */
  Position lastSeen() {
    return parts.stream()
        .filter(part -> part.lastT > end.t())
        .sorted(Comparator.comparingLong(Part::lastT).reversed())
        .flatMap(part -> segments.apply(part.id).reversed().stream())
        .filter(block -> !LogBlock.isDirectoryEntry(block))
        .findFirst()
        .map(block -> end.max(after(LogBlock.decode(block).frames().getLast())))
        .orElse(end);
  }

  /** Says what is wrong with the segments that might have held more. */
  public Map<SegmentId, String> damage() {
    return damage;
  }

  /** Notes which of these segments reach past the end. Of other jobs it reads only the last. */
  public void survey(Collection<SegmentId> ids) {
    survey(ids, (_, _) -> Long.MAX_VALUE);
  }

  /** As that, for segments that may be of another history after {@code sharedT}. */
  void survey(Collection<SegmentId> ids, ToLongBiFunction<SegmentId.Job, List<Block>> sharedT) {
    Set<SegmentId.Job> passed = new HashSet<>();
    Comparator<SegmentId> order =
        Comparator.comparing(SegmentId::job, Tombstones.AGE).thenComparingInt(SegmentId::part);
    for (SegmentId id : ids.stream().sorted(order.reversed()).toList()) {
      if (!holdsLog(id.job()) || passed.contains(id.job())) {
        continue;
      }
      try {
        List<Block> blocks = segments.apply(id);
        Part part = Part.of(id, blocks);
        if (part.lastT > end.t()) {
          long lastT = Math.min(part.lastT, sharedT.applyAsLong(id.job(), blocks));
          // What begins after a fork is no sign of this history.
          if (lastT > part.afterT) {
            parts.add(new Part(id, part.afterT, lastT));
          }
        } else {
          passed.add(id.job());
        }
      } catch (VarveException e) {
        if (e.code() != ErrorCode.CORRUPT) {
          throw e;
        }
        damage.put(id, e.getMessage());
      }
    }
  }

  /** Goes on through the surveyed segments for as long as one continues the tree. */
  public void followSegments() {
    parts.sort(Comparator.comparingLong(Part::afterT));
    for (Part part : parts) {
      if (part.afterT <= end.t() && end.t() < part.lastT) {
        follow(part);
      }
    }
  }

  private void follow(Part part) {
    Link link = (t, maxBytes) -> framesIn(part.id, t, maxBytes);
    for (Block stored : segments.apply(part.id)) {
      long lastT = Math.min(lastT(stored), part.lastT);
      if (lastT > end.t() && !LogBlock.isDirectoryEntry(stored)) {
        LogBlock block = LogBlock.decode(stored);
        int known = (int) (end.t() - block.before().size());
        if (known < 0 || !block.before().plus(block.frames().subList(0, known)).equals(tree)) {
          return;
        }
        add(link, block.frames().stream().skip(known).filter(one -> one.t() <= lastT).toList());
        lastJob = part.id.job();
        vouchedT = end.t();
      }
    }
  }

  /** Goes on through a log member's tail, up to a transaction that is known to be committed. */
  void follow(LogTail tail, long committedT) {
    Link link =
        (t, maxBytes) ->
            host.await(tail.read(t, maxBytes)).frames().stream()
                .filter(frame -> frame.t() <= committedT)
                .toList();
    try {
      List<Frame> next = link.after(end.t(), READ_BYTES);
      while (!next.isEmpty()) {
        add(link, next);
        next = link.after(end.t(), READ_BYTES);
      }
    } catch (VarveException e) {
      if (e.code() != ErrorCode.GONE) {
        throw e;
      }
    }
  }

  /** Takes what a position of the same history says of dates, if the chain reaches it. */
  public void settle(Position known) {
    end =
        known.t() <= end.t()
            ? end.max(known)
            : new Position(end.t(), end.settledMicros(), end.live() || known.live());
  }

  private void add(Link link, List<Frame> frames) {
    links.put(end.t(), link);
    tree = tree.plus(frames);
    end = end.max(after(frames.getLast()));
  }

  private List<Frame> framesIn(SegmentId id, long afterT, int maxBytes) {
    List<Frame> frames = new ArrayList<>();
    long bytes = 0;
    for (Block stored : segments.apply(id)) {
      if (lastT(stored) > afterT && bytes < maxBytes) {
        for (Frame frame : LogBlock.decode(stored).frames()) {
          bytes += frame.t() > afterT ? frame.bytes().length : 0;
          if (frame.t() > afterT && (bytes <= maxBytes || frames.isEmpty())) {
            frames.add(frame);
          }
        }
      }
    }
    return frames;
  }

  @Override
  public CompletableFuture<Batch> read(long afterT, int maxBytes) {
    return host.spawn(() -> {
      if (afterT >= end.t()) {
        return Batch.watermark(end);
      }
      long lastT = Objects.requireNonNullElse(links.higherKey(afterT), end.t());
      List<Frame> frames =
          links.floorEntry(afterT).getValue().after(afterT, maxBytes).stream()
              .filter(frame -> frame.t() <= lastT)
              .toList();
      return new Batch(frames, frames.getLast().t() == end.t() ? end : after(frames.getLast()));
    });
  }

  static Position after(Frame frame) {
    return new Position(frame.t(), frame.instantMicros(), false);
  }

  static long lastT(Block block) {
    return new ByteReader(block.lastKey()).readLong();
  }
}

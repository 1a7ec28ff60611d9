package dev.varve.quorum;

import dev.varve.model.Batch;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.storage.LogWriter;
import dev.varve.storage.RefReader;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Everything that clients of a log group have been told, held to the named invariants. */
final class History {
  private final Map<Long, Frame> frames = new HashMap<>();
  private final NavigableMap<Long, Long> settledAfter = new TreeMap<>();
  private final TreeSet<Long> epochs = new TreeSet<>(List.of(0L));
  private final Map<Long, String> versions = new HashMap<>();
  private final Set<String> refused = new HashSet<>();
  private Position furthest = Position.start(false);
  private long newestVersion;

  Position furthest() {
    return furthest;
  }

  long newestEpoch() {
    return epochs.last();
  }

  long newestVersion() {
    return newestVersion;
  }

  /** Notes a batch that was acknowledged to a writer or shown to a reader. */
  void committed(Batch batch) {
    for (Frame frame : batch.frames()) {
      check("OneHistory", frame.equals(frames.computeIfAbsent(frame.t(), _ -> frame)), frame);
      Long settled = settledAfter.get(frame.t() - 1);
      check("SettledStaysSettled", settled == null || frame.instantMicros() > settled, frame);
    }
    Position end = batch.end();
    settledAfter.merge(end.t(), end.settledMicros(), Math::max);
    Frame next = frames.get(end.t() + 1);
    check("SettledStaysSettled", next == null || next.instantMicros() > end.settledMicros(), end);
    furthest = furthest.max(end);
  }

  void acquired(LogWriter writer, Position knownBefore, long epochBefore) {
    check("OneWriterPerEpoch", epochs.add(writer.epoch()), writer.epoch());
    check("EpochsRise", writer.epoch() > epochBefore, writer.epoch());
    check("SuccessorHoldsAllCommitted", !knownBefore.isAfter(writer.start()), writer.start());
    committed(Batch.watermark(writer.start()));
  }

  /** Notes that a writer's append or confirmation succeeded. */
  void served(LogWriter writer, long epochBefore) {
    check("DeposedWriterIsRefused", writer.epoch() >= epochBefore, writer.epoch());
  }

  /** Notes a value of the ref, whose text is its own name and then its predecessor's. */
  void chosen(RefReader.Ref ref) {
    if (ref.version() > 0) {
      String text = new String(ref.bytes(), StandardCharsets.UTF_8);
      chosen(ref.version(), name(ref));
      chosen(ref.version() - 1, text.substring(text.indexOf(' ') + 1));
    }
  }

  private void chosen(long version, String name) {
    check("OneValuePerVersion", name.equals(versions.computeIfAbsent(version, _ -> name)), name);
    check("RefusedChangeHasNoEffect", !refused.contains(name), name);
    newestVersion = Math.max(newestVersion, version);
  }

  void refused(String name) {
    refused.add(name);
    check("RefusedChangeHasNoEffect", !versions.containsValue(name), name);
  }

  static String name(RefReader.Ref ref) {
    String text = new String(ref.bytes(), StandardCharsets.UTF_8);
    return ref.version() == 0 ? "none" : text.substring(0, text.indexOf(' '));
  }

  static void check(String invariant, boolean holds, Object detail) {
    if (!holds) {
      throw new AssertionError(invariant + " is broken at " + detail);
    }
  }
}

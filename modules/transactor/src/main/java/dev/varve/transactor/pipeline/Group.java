package dev.varve.transactor.pipeline;

import dev.varve.model.Frame;
import dev.varve.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Transactions that are appended together, and the answers that wait for them. */
final class Group {
  final List<Frame> frames = new ArrayList<>();

  /** To run once this group and all before it have committed. */
  final List<Runnable> onCommit = new ArrayList<>();

  /**
   * To run once, besides, a quorum that was asked after they were added has confirmed the epoch.
   */
  final List<Consumer<Position>> onConfirm = new ArrayList<>();

  Position end;
  long bytes;

  Group(Position after) {
    this.end = after;
  }

  void add(Frame frame) {
    frames.add(frame);
    bytes += frame.bytes().length;
    end = new Position(frame.t(), frame.instantMicros(), end.live());
  }

  void absorb(Group next) {
    frames.addAll(next.frames);
    onCommit.addAll(next.onCommit);
    onConfirm.addAll(next.onConfirm);
    bytes += next.bytes;
    end = next.end;
  }
}

package dev.varve.bench.replay;

import dev.varve.model.Frame;
import dev.varve.oracle.load.StandardLoad;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Some peers that start together, cold, and go through the same seconds side by side. */
public final class Replay {
  private final List<ReplayPeer> peers;
  private int second;

  public Replay(Shape shape, LongFunction<Frame> frames, Roots index, Setup setup, int count) {
    StandardLoad load = shape.load();
    peers =
        IntStream.range(0, count)
            .mapToObj(number -> new ReplayPeer(number, shape, load, frames, index, setup))
            .toList();
    second = shape.joiningFlush() * Shape.FLUSH_SECONDS;
  }

  public Replay(Recording recording, Setup setup, int count) {
    this(recording.shape(), recording::frame, Roots.of(recording), setup, count);
  }

  /** Plays on until a second begins. */
  public void play(int endSecond) {
    for (; second < endSecond; second++) {
      int now = second;
      peers.parallelStream().forEach(peer -> peer.play(now));
    }
  }

  /** Returns the sum of all peers' traffic since they started. */
  public Traffic traffic() {
    return sum(ReplayPeer::traffic);
  }

  public Traffic until(int endSecond) {
    play(endSecond);
    return traffic();
  }

  Traffic untilFirstAnswers() {
    return sum(ReplayPeer::untilFirstAnswer);
  }

  private Traffic sum(Function<ReplayPeer, Traffic> part) {
    Traffic sum = new Traffic();
    peers.stream().map(part).forEach(sum::add);
    return sum;
  }
}

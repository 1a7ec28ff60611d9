package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.bench.replay.Recording;
import dev.varve.bench.replay.Replay;
import dev.varve.bench.replay.Setup;
import dev.varve.bench.replay.Shape;
import dev.varve.bench.replay.Traffic.Count;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayTest {
  private static final Shape SHAPE = new Shape(200, 100, 30, 40);

  /** Every read of a replay checks its own answer. */
  @Test
  void aSavedRecordingGivesTheSameCountsAndForgettingCostsFetches(@TempDir Path dir)
      throws IOException {
    Recording made = Recording.make(SHAPE);
    made.save(dir.resolve("recording"));
    Setup usual = Setup.defaults(SHAPE, true).withCaches(16 << 20, 0);

    long requests = requests(made, usual);

    assertThat(requests(Recording.load(dir.resolve("recording")), usual)).isEqualTo(requests);
    assertThat(requests(made, usual.forgettingAfter(0))).isGreaterThan(requests);
  }

  private static long requests(Recording recording, Setup setup) {
    return new Replay(recording, setup, 2)
        .until(SHAPE.lastFlush() * Shape.FLUSH_SECONDS)
        .total(Count.REQUESTS);
  }
}

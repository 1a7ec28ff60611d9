package dev.varve.relay;

import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.feed.CacheFile;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.feed.RelayProtocol.Heard;
import dev.varve.feed.RelayProtocol.News;
import dev.varve.model.Datom;
import dev.varve.peer.relayed.FileReader;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.SharedMemory;
import dev.varve.runtime.disk.SystemSharedMemory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/**
 * A process that reads a {@link ScriptWriter}'s file as a peer would, and checks all that it gets.
 * It prints its counts now and then, and ends at the first wrong answer.
 */
final class ScriptReader {
  private static final int ROUNDS_A_LINE = 500;

  private final Metrics metrics = new Metrics();
  private final Random random = new Random(2);
  private final BitSet topics = new BitSet();
  private final FileReader file;
  private long t = 1;
  private long dates;
  private long news;

  private ScriptReader(SharedMemory.Reader memory) {
    file = new FileReader(memory, new CacheFile(CacheFile.LEAST_BYTES), metrics);
    topics.set(Key.family(1).topic());
  }

  /** Takes the folder for shared memory, and the file's path and owner. */
  static void main(String[] args) throws IOException {
    SharedMemory.Handle handle = new SharedMemory.Handle(args[1], Integer.parseInt(args[2]));
    ScriptReader reader = new ScriptReader(new SystemSharedMemory(Path.of(args[0])).open(handle));
    try {
      while (!System.out.checkError()) {
        reader.readSome();
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      System.out.println("wrong: " + e);
    }
  }

  private void readSome() {
    for (int i = 0; i < ROUNDS_A_LINE; i++) {
      readNews();
      readDate();
      readFamily();
    }
    System.out.printf(
        "%d %d %d %d%n",
        metrics.counts().get("peer_shared_hits"),
        metrics.counts().get("peer_shared_doubts"),
        dates,
        news);
  }

  private void readNews() {
    News heard = file.news(new Heard(t, 0, topics), _ -> true);
    long nextT = heard == null ? Math.max(t, file.reach(0)) : heard.status().position().t();
    if (heard != null && heard.changed() != null && nextT > t) {
      require(heard.instants().length == nextT - t, "the count of instants");
      for (long each = t + 1; each <= nextT; each++) {
        long hash = Key.family(Script.family(each)).hash();
        require(Arrays.stream(heard.changed()).anyMatch(listed -> listed == hash), "changed keys");
        require(heard.instants()[(int) (each - t - 1)] == Script.instantMicros(each), "an instant");
      }
      news++;
    }
    t = nextT;
  }

  private void readDate() {
    long meant = Math.max(1, t - random.nextInt(1500));
    long found = file.tAt(Script.instantMicros(meant) + random.nextInt(10), t);
    require(found == -1 || found == meant, "a date");
    dates += found == meant ? 1 : 0;
  }

  private void readFamily() {
    long family = Script.family(Math.max(1, t - random.nextInt(100)));
    Key key = Key.family(family);
    long heldT = random.nextBoolean() ? -1 : t - random.nextInt(200);
    Found found = file.read(key, heldT, t);
    if (found != null) {
      require(found.coversT() >= t && found.afterT() <= Math.max(-1, heldT), "a history's span");
      History whole =
          History.EMPTY.plus(Script.history(family, found.afterT())).plus(found.history());
      List<Datom> datoms = new ArrayList<>(whole.changes(key.scan(), -1, Long.MAX_VALUE));
      datoms.sort(Comparator.comparingLong(Datom::t));
      require(datoms.equals(Script.history(family, found.coversT())), "a history");
    }
  }

  private void require(boolean right, String what) {
    if (!right) {
      throw new IllegalStateException(what + " at " + t);
    }
  }
}

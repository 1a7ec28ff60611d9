package dev.varve.relay;

import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.db.history.Key;
import dev.varve.feed.CacheFile;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.linux.MappedFile;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.Schema;
import dev.varve.runtime.Host;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Role;
import dev.varve.runtime.disk.SystemSharedMemory;
import dev.varve.simhost.SimWorld;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;

/**
 * A process that writes the {@link Script} into the smallest file, as a relay would and as fast as
 * it can. Its pages hold about half of an era, so they are reused all the time.
 */
final class ScriptWriter {
  /** It keeps all of them as novelty. */
  private static final long MOST_TRANSACTIONS = 5_000_000;

  private static final int PAGES = 160;

  private ScriptWriter() {}

  /** Takes the folder for shared memory, and prints the file's path and owner. */
  static void main(String[] args) throws IOException {
    MappedFile memory =
        MappedFile.Factory.in(new SystemSharedMemory(Path.of(args[0])))
            .create(0, UUID.randomUUID(), "relay", CacheFile.LEAST_BYTES, null);
    SharedCache file = new SharedCache(memory, () -> 0, new Metrics());
    Host host = new SimWorld(1).host("relay", Role.RELAY);
    Pages pages = new Pages(file.layout.pages() + PAGES * Pages.PAGE_BYTES, file);
    FamilyStore store = new FamilyStore(pages, 1 << 20, 1 << 20);
    store.shareIn(file.table);
    RelayDb db = new RelayDb(TieredDb.empty(host, DbConfig.defaults()), store, file, host);
    SharedDates dates = new SharedDates(file);
    BitSet topics = new BitSet();
    topics.set(Key.family(1).topic());
    file.news.follow(topics);
    System.out.println(memory.handle().path() + " " + memory.handle().owner());

    Random random = new Random(1);
    for (long t = 1; t <= MOST_TRANSACTIONS; t++) {
      db.append(Frame.of(t, Script.instantMicros(t), List.of(Script.datom(t)), Map.of(), 0));
      dates.add(t, Script.instantMicros(t));
      long family = Script.family(Math.max(1, t - random.nextInt(50)));
      if (!store.holds(family) && random.nextInt(4) == 0) {
        PackedDatoms history = PackedDatoms.byEntity(Script.history(family, t));
        db.offer(FamilyRecord.of(history, Schema.BUILT_IN), t, RelayDb.Reason.WRITTEN);
      }
      if (random.nextBoolean()) {
        db.publish(new Position(t, Script.instantMicros(t), true), null, true);
      }
    }
  }
}

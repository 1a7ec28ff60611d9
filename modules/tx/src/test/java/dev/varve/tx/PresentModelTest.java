package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.db.scan.NoRuns;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.runtime.Contents;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.cache.CurrentValueFile;
import dev.varve.tx.cache.Replay;
import dev.varve.tx.cache.Save;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Lists grow past what a summary keeps and shrink again, while families are evicted, loaded, saved
 * and restored. Whatever the summary claims to know must be what a plain database has.
 */
class PresentModelTest {
  private static final UUID DATABASE = new UUID(0, 1);
  private static final int FAMILIES = 6;
  private static final int MEMBERS = 3;

  private final Ledger plain = new Ledger(true, 0);
  private final List<Frame> log = new ArrayList<>();
  private final Random random = new Random(1);
  private CurrentValueCache present;

  @ParameterizedTest
  @ValueSource(longs = {16 << 10, 48 << 10, 1 << 20})
  void itNeverKnowsAWrongValue(long bytes) throws IOException {
    random.setSeed(bytes + Long.getLong("seed", 0));
    present = empty(bytes);
    commit(Ledger.CLAIMS);
    commit("{:claim/notes [{:note/body \"a\"} {:note/body \"b\"}]}".repeat(FAMILIES));
    int tags = plain.db().attribute("claim/tags").id();
    int body = plain.db().attribute("note/body").id();
    int takenBack = 0;
    for (int step = 0; step < 3000; step++) {
      long e = Ids.of(1 + random.nextInt(FAMILIES), random.nextInt(MEMBERS));
      String text = "\"" + random.nextInt(8) + "x".repeat(900) + "\"";
      switch (random.nextInt(20)) {
        case 0 -> commit("[:db/retract %s :claim/tags]".formatted(e));
        case 1, 2, 3 -> commit("[:db/retract %s :claim/tags %s]".formatted(e, text));
        case 4 -> commit("[:db/add %s :note/body %s]".formatted(e, text));
        case 5 -> plain.world.runFor(Duration.ofMillis(700));
        case 6 -> present.loadAll(List.of(Scan.entity(e, body)), _ -> {});
        case 7, 8, 9, 10 -> {
          boolean wasLeftOut = !present.knows(e, tags) && present.knows(e, body);
          present.load(e, tags);
          takenBack += wasLeftOut && present.knows(e, tags) ? 1 : 0;
        }
        case 11 -> present = random.nextInt(10) == 0 ? restored(bytes) : present;
        default -> commit("[:db/add %s :claim/tags %s]".formatted(e, text));
      }
      for (int i = 0; i < FAMILIES * MEMBERS; i++) {
        check(Ids.of(1 + i / MEMBERS, i % MEMBERS), tags);
        check(Ids.of(1 + i / MEMBERS, i % MEMBERS), body);
      }
    }
    assertThat(takenBack).isGreaterThan(5);
  }

  private void check(long e, int a) {
    List<Datom> known = present.facts(e, a);
    if (known != null) {
      assertThat(known.stream().map(Datom::v).toList())
          .isEqualTo(plain.db().facts(e, a).stream().map(Datom::v).toList());
    }
  }

  private void commit(String operations) {
    log.add(plain.commit(Ledger.request(operations)));
    present.append(log.getLast());
  }

  private CurrentValueCache empty(long bytes) {
    TieredDb tiered = TieredDb.empty(plain.host, DbConfig.defaults());
    return new CurrentValueCache(tiered, new NoRuns(), bytes, plain.host);
  }

  /** Saves the summary, and returns that of a writer which has started from its files. */
  private CurrentValueCache restored(long bytes) throws IOException {
    Files files = new Files();
    Save.write(present, DATABASE, random, files);
    commit("[:db/retract " + Ids.of(1, 0) + " :claim/tags]");
    CurrentValueCache next = empty(bytes);
    log.forEach(next::append);
    try (CurrentValueCache.Backlog backlog = next.backlog()) {
      Replay replay = CurrentValueFile.read(next, DATABASE, 0, files);
      log.subList((int) replay.afterT(), log.size()).forEach(replay::apply);
      backlog.install(replay);
    }
    return next;
  }

  private static final class Files implements CurrentValueFile.Sink, CurrentValueFile.Source {
    private final ByteWriter index = new ByteWriter();
    private final Map<String, ByteWriter> chunks = new HashMap<>();

    @Override
    public void index(ByteWriter bytes) {
      index.writeRaw(bytes.toArray());
    }

    @Override
    public byte[] index(long at, int length) {
      return Arrays.copyOfRange(index.buffer(), (int) at, (int) at + length);
    }

    @Override
    public void chunk(String name, ByteWriter bytes) {
      chunks.computeIfAbsent(name, _ -> new ByteWriter()).writeRaw(bytes.toArray());
    }

    @Override
    public Contents chunk(String name, int bytes) {
      return new Contents() {
        @Override
        public long size() {
          return bytes;
        }

        @Override
        public byte[] read(long at, int length) {
          return Arrays.copyOfRange(chunks.get(name).buffer(), (int) at, (int) at + length);
        }
      };
    }

    @Override
    public boolean has(String name) {
      return chunks.containsKey(name);
    }

    @Override
    public boolean isOwn() {
      return true;
    }
  }
}

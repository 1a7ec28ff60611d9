package dev.varve.db.novelty;

import dev.varve.index.run.Runs;
import dev.varve.model.Schema;

/**
 * What a {@code TieredDb} holds at one moment: runs for (0, {@code indexedT}] and novelty for
 * ({@code sweptT}, t], where {@code sweptT <= indexedT <= t}.
 *
 * @param era rises at each jump, since the frames that were jumped over never reached the cache
 * @param sweptT the cache has been extended from the frames of this era up to here
 */
public record Tiers(
    int era, long sweptT, long indexedT, long t, Schema schema, long lastFamily, Novelty novelty) {
  public Tiers appended(Schema nextSchema, long family, Novelty nextNovelty) {
    return new Tiers(
        era, sweptT, indexedT, t + 1, nextSchema, Math.max(lastFamily, family), nextNovelty);
  }

  public Tiers indexed(Runs runs) {
    return new Tiers(
        era, sweptT, runs.indexedT(), t, schema.sharing(runs.schema()), lastFamily, novelty);
  }

  public Tiers swept(long upToT) {
    return new Tiers(era, upToT, indexedT, t, schema, lastFamily, novelty.after(upToT));
  }

  public Tiers jumped(Runs runs) {
    long end = runs.indexedT();
    Novelty none = novelty.after(end).under(runs.schema(), 0);
    return new Tiers(
        era + 1, end, end, end, runs.schema(), Math.max(lastFamily, runs.lastFamily()), none);
  }

  public Tiers skippedTo(long family) {
    return new Tiers(era, sweptT, indexedT, t, schema, Math.max(lastFamily, family - 1), novelty);
  }
}

package dev.varve.index.run;

import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.storage.Block;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a run back in full, and holds each part of it against the others. */
final class RunVerifier {
  private final OpenRun run;
  private final Layout layout;
  private final Census census = new Census();
  private final Audit audit;
  private final @Nullable Audit keyed;

  private RunVerifier(OpenRun run, @Nullable KeyedDigest key) {
    this.run = run;
    this.layout = Layout.of(run.attributes());
    this.audit = new Audit(layout);
    this.keyed = key == null ? null : new Audit(layout, key.ofRows());
  }

  /** Returns the digest of the run's datoms under the key or, without one, the stored digest. */
  static long verify(Host host, OpenRun run, @Nullable KeyedDigest key) {
    List<Supplier<RunVerifier>> tasks = new ArrayList<>();
    for (Order order : Order.values()) {
      tasks.add(
          () -> new RunVerifier(run, key).read(order, order.live()).read(order, order.retired()));
    }
    RunVerifier all = new RunVerifier(run, key);
    for (RunVerifier part : Workers.run(host, host.cores(), tasks)) {
      all.audit.add(part.audit);
      all.census.add(part.census);
      if (all.keyed != null && part.keyed != null) {
        all.keyed.add(part.keyed);
      }
    }
    all.audit.check(run.ref.job(), run.ref.datoms(), run.ref.digest());
    all.checkManifest();
    Audit strongest = all.keyed == null ? all.audit : all.keyed;
    strongest.check(run.ref.job(), run.ref.datoms(), strongest.digestOfEavt());
    return strongest.digestOfEavt();
  }

  private RunVerifier read(Order order, int section) {
    BlockStream blocks = run.blocks(section, Key.LOWEST, Key.HIGHEST).bulk();
    ValueFilter filter = null;
    int filtered = Scan.ANY;
    for (Block block = blocks.next(); block != null; block = blocks.next()) {
      Rows rows = BlockDecoder.decode(block.payload());
      audit.see(order, section, rows);
      if (keyed != null) {
        keyed.see(order, section, rows);
      }
      census.see(order, section, rows);
      byte[] lastKey = Key.stored(section, order.key(rows, rows.size - 1));
      check(
          (Arrays.equals(Key.stored(section, order.key(rows, 0)), block.firstKey())
                  || (order == Order.EAVT
                      && Arrays.equals(
                          Key.stored(section, Key.beforeFamily(rows.e[0])), block.firstKey())))
              && Key.compare(lastKey, block.lastKey()) <= 0,
          "a block's keys");
      for (int i = 0; i < rows.size; i++) {
        check(run.overlaps(rows.t(i) - 1, rows.t(i)), "its stretch of time");
        AttributeStats stats = order == Order.AVET ? run.stats(rows.a[i]) : null;
        if (stats != null && stats.filterWords() > 0) {
          if (filter == null || filtered != stats.a()) {
            filter = ValueFilter.read(run, stats);
            filtered = stats.a();
          }
          check(filter.mayHold(Key.hash(rows, i)), "a filter");
        }
      }
    }
    return this;
  }

  /** Checks what reads rely on to pass over a run or a section. */
  private void checkManifest() {
    check(census.families.equals(run.families), "its bitmap of families");
    check(run.zones.isEmpty() || census.zones().equals(run.zones), "its ranges of entities");
    for (CommonValue common : run.commonValues) {
      Runs.Read history =
          CommonValue.history(common.a(), common.value(), layout.holds(Order.VAET, common.a()));
      List<Holding> eras =
          CommonValue.gather(history, List.of(run), run.ref.afterT(), run.ref.lastT());
      check(
          eras.equals(common.read(run, true).get())
              && List.of(Holding.joined(eras)).equals(common.read(run, false).get()),
          "the holders of a common value");
    }
    check(census.schemaDatoms().equals(run.schemaDatoms), "its schema");
    check(exact(census.stats(layout, Map.of())).equals(exact(run.attributes())), "its counts");
  }

  private static List<List<Object>> exact(List<AttributeStats> attributes) {
    return attributes.stream()
        .map(stats ->
            List.<Object>of(
                stats.a(), stats.datoms(), stats.pointers(), Arrays.toString(stats.retired())))
        .toList();
  }

  private void check(boolean agrees, String what) {
    if (!agrees) {
      throw VarveException.corrupt("the datoms of " + run + " disagree with " + what);
    }
  }
}

package dev.varve.index.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.verify.RunVerifier;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A run that format 1 wrote stays readable. The fixture is never written again. */
final class StoredFormatTest {
  record Fixture(RunRef run, SegmentId segment, List<Block> blocks) {}

  @Test
  void readsARunOfFormatOne() throws IOException {
    Fixture fixture;
    try (InputStream in = getClass().getResourceAsStream("format-1.run")) {
      fixture = Codec.of(Fixture.class).decode(in.readAllBytes());
    }
    MemorySegments store = new MemorySegments();
    store.put(fixture.segment(), fixture.blocks());
    Host host = new SimWorld(1).host("peer", Role.PEER);
    RunOpener opener = new RunOpener(host, store, RunConfig.defaults());
    RunVerifier.verify(opener, fixture.run());
    Runs runs = host.await(opener.open(List.of(fixture.run())));

    for (Index index : List.of(Index.EAVT, Index.AEVT)) {
      List<Datom> datoms =
          Shelf.scan(runs, new Runs.Read(Scan.all(index), 0, runs.indexedT(), false));
      assertThat(datoms.stream().mapToLong(DatomDigest::of).sum())
          .isEqualTo(fixture.run().digest());
    }
    assertThat(runs.schema().attributes().stream().map(Attribute::type).distinct()).hasSize(15);
    assertThat(host.await(runs.tAt(1_700_000_000_012_500L))).isEqualTo(12);
  }
}

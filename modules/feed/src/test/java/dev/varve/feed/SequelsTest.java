package dev.varve.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunOpener;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.RunWriter;
import dev.varve.index.run.Runs;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.SegmentId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SequelsTest {
  private static final int NUMBER = Ids.FIRST_USER_MEMBER;
  private static final int PARTY = NUMBER + 1;
  private static final long ANNE = Ids.of(1, 0);
  private static final long CLAIM = Ids.of(2, 0);

  private final SimWorld world = new SimWorld(1);
  private final Host host = world.host("r1", Role.RELAY, new Address("r1", 1));
  private final Datom name = new Datom(ANNE, NUMBER, "P1", 2, true);
  private final List<Datom> claim =
      List.of(new Datom(CLAIM, NUMBER, "C1", 2, true), new Datom(CLAIM, PARTY, ANNE, 2, true));

  @Test
  void aNumberBringsItsFamilyAndTheEntitiesThatItNames() {
    assertThat(sequels(Scan.value(NUMBER, "C1")))
        .isEqualTo(Map.of(family(CLAIM), claim, family(ANNE), List.of(name)));
  }

  @Test
  void anAbsentNumberOrPartOfAFamilyBringsNothing() {
    assertThat(sequels(Scan.value(NUMBER, "C2"))).isEmpty();
    assertThat(sequels(Scan.entity(CLAIM, PARTY))).isEmpty();
  }

  @Test
  void aSequelServesOnlyItsOwnReadOnceAndWithinTheLimit() {
    Foreseen foreseen = new Foreseen();
    RunsProtocol.Answer answer =
        new RunsProtocol.Answer(family(CLAIM), new Runs.Fetched(claim, true));
    foreseen.put(answer);
    assertThat(foreseen.take(List.of(new Runs.Read(Scan.family(2), 0, 3, false)), 9)).isEmpty();
    assertThat(foreseen.take(List.of(family(CLAIM)), 9).values()).containsExactly(answer.fetched());
    assertThat(foreseen.take(List.of(family(CLAIM)), 9)).isEmpty();
    foreseen.put(answer);
    assertThat(foreseen.take(List.of(family(CLAIM)), 1).values())
        .containsExactly(new Runs.Fetched(List.of(), false));
  }

  private static Runs.Read family(long e) {
    return new Runs.Read(Scan.family(Ids.family(e)), 0, 2, false);
  }

  private Map<Runs.Read, List<Datom>> sequels(Scan scan) {
    return world.run(() -> {
      Runs runs = runs();
      Runs.Read read = new Runs.Read(scan, 0, 2, false);
      Runs.Fetched fetched = host.await(runs.fetch(List.of(read), 100)).getFirst();
      Map<Runs.Read, List<Datom>> found = new HashMap<>();
      host.await(Sequels.of(runs, read, fetched))
          .forEach(answer -> found.put(answer.read(), answer.fetched().datoms()));
      return found;
    });
  }

  private Runs runs() {
    List<Datom> definitions = new ArrayList<>(define(NUMBER, "claim/number", ValueType.STRING));
    definitions.addAll(define(PARTY, "claim/party", ValueType.REF));
    definitions.add(new Datom(NUMBER, BuiltIns.UNIQUE, BuiltIns.UNIQUE_IDENTITY, 1, true));
    List<Frame> frames =
        List.of(frame(1, definitions), frame(2, List.of(name, claim.get(0), claim.get(1))));
    MemorySegments segments = new MemorySegments();
    RunRef run =
        new RunWriter(host, segments, RunConfig.defaults())
            .write(
                new SegmentId.Job(1, 1), frames, Schema.BUILT_IN.with(frames.getFirst().datoms()));
    return host.await(new RunOpener(host, segments, RunConfig.defaults()).open(List.of(run)));
  }

  private static List<Datom> define(long a, String ident, ValueType type) {
    return List.of(
        new Datom(a, BuiltIns.IDENT, new Keyword(ident), 1, true),
        new Datom(a, BuiltIns.VALUE_TYPE, BuiltIns.typeId(type), 1, true),
        new Datom(a, BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_ONE, 1, true));
  }

  private static Frame frame(long t, List<Datom> datoms) {
    List<Datom> all = new ArrayList<>(datoms);
    all.add(new Datom(Ids.transaction(t), BuiltIns.TX_INSTANT, Instants.ofMicros(t), t, true));
    return Frame.of(t, t, all, Map.of(), 0);
  }
}

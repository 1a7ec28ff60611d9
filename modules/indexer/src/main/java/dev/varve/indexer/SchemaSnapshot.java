package dev.varve.indexer;

import dev.varve.index.root.Root;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.read.RunOpener;
import dev.varve.model.Datom;
import dev.varve.model.Schema;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Host;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * A copy of the schema in refs, so that an indexer which has just started can flush while old runs
 * are out of reach. For one thread at a time, which it blocks.
 *
 * <p>Each value states something about indexed transactions, which stays true however old it is. So
 * the refs need not change at once with each other or with the catalog. A recovery changes the
 * database's identity, and so voids them.
 */
final class SchemaSnapshot {
  /**
   * The facts that lay out indexes, up to a transaction. Log members hold refs in memory, so it has
   * no names, and the limit on definitions bounds it.
   */
  private record Facts(UUID database, long t, List<Datom> datoms) {}

  /** No transaction in ({@code afterT}, {@code lastT}] had such a fact. */
  private record Unchanged(UUID database, long afterT, long lastT) {}

  private static final String FACTS_REF = "varve/indexer/layout";
  private static final String UNCHANGED_REF = "varve/indexer/layout-unchanged";
  private static final Codec<Facts> FACTS = Codec.of(Facts.class);
  private static final Codec<Unchanged> UNCHANGED = Codec.of(Unchanged.class);

  private final Host host;
  private final Refs refs;
  private final RunOpener opener;
  private Facts facts;
  private long knownT;

  /** Reads the copy, and hands it to the opener. */
  SchemaSnapshot(Host host, Refs refs, RunOpener opener, UUID database) {
    this.host = host;
    this.refs = refs;
    this.opener = opener;
    Facts none = new Facts(database, 0, List.of());
    Facts found = read(FACTS_REF, FACTS, none);
    facts = found.database.equals(database) ? found : none;
    Unchanged since = read(UNCHANGED_REF, UNCHANGED, new Unchanged(database, 0, 0));
    knownT = since.database.equals(database) && since.afterT == facts.t ? since.lastT : facts.t;
    opener.assumeSchema(Schema.ABRIDGED.with(facts.datoms), knownT);
  }

  /** Brings the copy up to a root that has been published. */
  void follow(Root root) {
    long t = root.indexed().t();
    if (t <= knownT) {
      return;
    }
    List<Datom> datoms = new ArrayList<>(facts.datoms);
    for (RunRef run : root.runs()) {
      if (run.lastT() > knownT) {
        for (Datom datom : host.await(opener.schemaDatoms(run))) {
          if (datom.t() > knownT && Schema.layOutIndexes(datom)) {
            datoms.add(datom);
          }
        }
      }
    }
    if (datoms.size() == facts.datoms.size()) {
      set(UNCHANGED_REF, UNCHANGED.encode(new Unchanged(facts.database, facts.t, t)));
    } else {
      Facts grown = new Facts(facts.database, t, datoms);
      if (!set(FACTS_REF, FACTS.encode(grown))) {
        return;
      }
      facts = grown;
    }
    knownT = t;
  }

  private <T> T read(String name, Codec<T> codec, T unset) {
    RefReader.Ref ref = host.await(refs.read(name));
    return ref.version() == 0 ? unset : codec.decode(ref.bytes());
  }

  private boolean set(String name, byte[] value) {
    return host.await(refs.compareAndSet(name, host.await(refs.read(name)).version(), value));
  }
}

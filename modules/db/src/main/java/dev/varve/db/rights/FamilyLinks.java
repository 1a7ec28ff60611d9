package dev.varve.db.rights;

import dev.varve.db.Db;
import dev.varve.db.Snapshot;
import dev.varve.db.history.Attributes;
import dev.varve.db.history.HeapSize;
import dev.varve.db.history.History;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The members of a family that simply follow their owner: each has one owner there, and no
 * attribute that starts a condition. It is only a short cut, and knows nothing of a giant family.
 * Immutable.
 */
final class FamilyLinks {
  static final FamilyLinks NONE = new FamilyLinks(-1, new BitSet(), new long[0], List.of());

  private static final long UNUSUAL = -1;
  private static final int MOST_KEPT_BYTES = 512;

  private final long family;
  private final BitSet starts;

  /** By member, the attribute of the ref to it and then its owner's member, if above 0. */
  private final long[] links;

  private final List<Datom> startsOfRoot;

  private FamilyLinks(long family, BitSet starts, long[] links, List<Datom> startsOfRoot) {
    this.startsOfRoot = List.copyOf(startsOfRoot);
    this.family = family;
    this.starts = starts;
    this.links = links;
  }

  /** Takes the attributes that start conditions, as one object for each policy and schema. */
  @SuppressWarnings("ReferenceEquality")
  static FamilyLinks of(Db db, long e, BitSet starts) {
    History history =
        db instanceof Snapshot snapshot && Ids.isOrdinary(e) ? snapshot.familyOf(e) : History.GIANT;
    long family = Ids.family(e);
    if (history.lastT() < 0) {
      return new FamilyLinks(family, starts, NONE.links, List.of());
    }
    boolean isCurrent = history.lastT() <= db.t();
    if (isCurrent && history.derived instanceof FamilyLinks known && known.starts == starts) {
      return known;
    }
    FamilyLinks links = read(db, history, family, starts);
    if (isCurrent) {
      history.derived = links;
    }
    return links;
  }

  private static FamilyLinks read(Db db, History history, long family, BitSet starts) {
    long last = history.lastEntity(db.t());
    long[] links = new long[last == Ids.NONE ? 0 : Ids.member(last) + 1];
    Attributes at = new Attributes(db.t(), db.schema());
    List<Datom> refs = new ArrayList<>();
    List<Datom> ofRoot = new ArrayList<>();
    for (int member = 0; member < links.length; member++) {
      at.open(history, Ids.of(family, member));
      for (Attribute attribute; (attribute = at.next()) != null; ) {
        if (starts.get(attribute.id())) {
          links[member] = UNUSUAL;
          if (member == 0) {
            at.addFacts(attribute, ofRoot);
          }
        }
        if (attribute.component()) {
          at.addFacts(attribute, refs);
        }
      }
    }
    for (Datom ref : refs) {
      long part = (Long) ref.v();
      int member = Ids.member(part);
      if (Ids.family(part) == family && member < links.length) {
        links[member] =
            links[member] == 0 ? (long) ref.a() << Integer.SIZE | Ids.member(ref.e()) : UNUSUAL;
      }
    }
    return new FamilyLinks(
        family, starts, links, HeapSize.ofDatoms(ofRoot) > MOST_KEPT_BYTES ? List.of() : ofRoot);
  }

  boolean isOf(long e) {
    return Ids.family(e) == family;
  }

  /** Returns a member's facts of an attribute that starts a condition. */
  List<Datom> start(Db db, long e, int a) {
    List<Datom> kept = new ArrayList<>(1);
    for (Datom fact : startsOfRoot) {
      if (fact.e() == e && fact.a() == a) {
        kept.add(fact);
      }
    }
    return kept.isEmpty() ? db.facts(e, a) : kept;
  }

  /** Returns the owner that a member follows, which has a lower id, or {@link Ids#NONE}. */
  long owner(long e) {
    int member = Ids.member(e);
    long link = member < links.length ? links[member] : UNUSUAL;
    return link > 0 && (int) link < member ? Ids.of(family, (int) link) : Ids.NONE;
  }

  /** Returns the attribute by which a member's {@link #owner} refers to it. */
  int via(long e) {
    return (int) (links[Ids.member(e)] >>> Integer.SIZE);
  }
}

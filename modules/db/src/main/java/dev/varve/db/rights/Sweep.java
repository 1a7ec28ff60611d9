package dev.varve.db.rights;

import dev.varve.db.Db;
import dev.varve.db.history.Datoms;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Judges rising families for a long scan, without fetching them. It reads beside that scan the refs
 * to their members, and each attribute that a condition tries. For one thread, and of no further
 * use once it has failed.
 */
final class Sweep {
  /** It is quicker to seek than to pass over more datoms, such as the refs to a shared party. */
  private static final int MOST_PASSED = 1 << 15;

  private final Rights rights;
  private final Db db;
  private final Stream refs = new Stream(Scan.ANY);
  private final List<Stream> tried = new ArrayList<>();

  Sweep(Rights rights) {
    this.rights = rights;
    this.db = rights.newest;
    rights.grants.tried.stream().forEach(a -> tried.add(new Stream(a)));
    rights.coverage.expectMany();
  }

  /** Takes an ordinary family that is above the last. One that has too much is left unjudged. */
  void judge(long family) {
    FamilyTree tree = new FamilyTree(family);
    boolean isWhole =
        refs.read(
            family,
            ref -> {
              if (rights.grants.owning.get(ref.a())) {
                tree.link(ref.e(), ref.a(), (Long) ref.v());
              }
            });
    for (Stream values : tried) {
      isWhole = isWhole && values.read(family, tree::tryBy);
    }
    if (isWhole) {
      rights.coverage.judge(tree);
    }
  }

  /** The history of an attribute by entity, or of all refs by their targets. */
  private final class Stream {
    private final int a;
    private @Nullable Iterator<Datom> rest;
    private @Nullable Datom head;

    Stream(int a) {
      this.a = a;
    }

    /** Gives a taker one family's datoms, and tells whether those were all. */
    boolean read(long family, Consumer<Datom> taker) {
      long first = Ids.of(family, 0);
      for (int passed = 0; rest != null && head != null && entityOf(head) < first; passed++) {
        head = Datoms.poll(rest);
        rest = passed < MOST_PASSED ? rest : null;
      }
      if (rest == null) {
        Scan scan =
            a == Scan.ANY
                ? Scan.refsBetween(first, Ids.LIMIT)
                : Scan.attribute(a).entities(first, Ids.LIMIT);
        rest = db.history(scan, -1);
        head = Datoms.poll(rest);
      }
      for (int given = 0; head != null && Ids.family(entityOf(head)) == family; given++) {
        if (given == MOST_PASSED) {
          rest = null;
          return false;
        }
        taker.accept(head);
        head = Datoms.poll(rest);
      }
      return true;
    }

    private long entityOf(Datom datom) {
      return a == Scan.ANY ? (Long) datom.v() : datom.e();
    }
  }
}

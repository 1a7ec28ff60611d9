package dev.varve.db.rights;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.varve.db.rights.Verdict.Trial;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Judges the members of one family in a single pass, as far as they hang in a plain tree: each has
 * had at most one owner, which is an earlier member. The others take an {@link Ancestry}. For one
 * thread, and for one family after another.
 */
final class FamilyTree {
  /** Later members are judged one by one, since a read of one should not pay for them all. */
  static final int MOST_MEMBERS = 4096;

  private static final long NO_OWNER = 0;
  private static final long TANGLED = -1;

  /** A family's verdicts, by member. */
  record Judged(long family, @Nullable Verdict[] verdicts) {
    @Nullable Verdict of(long e) {
      return Ids.member(e) < verdicts.length ? verdicts[Ids.member(e)] : null;
    }
  }

  private final long family;

  /** For each member, its owner's member and the attribute by which that holds it. */
  private long[] links = new long[64];

  private int members = 1;
  private @Nullable IntObjectHashMap<List<Datom>> tried;

  FamilyTree(long family) {
    this.family = family;
  }

  /** Takes a ref by a component's attribute, whether it still holds or not. */
  void link(long owner, int a, long part) {
    int member = Ids.member(part);
    if (Ids.family(part) != family || owner == part || !makeRoom(member)) {
      return;
    }
    long link =
        Ids.family(owner) == family && owner < part
            ? (long) a << Integer.SIZE | Ids.member(owner)
            : TANGLED;
    links[member] = links[member] == NO_OWNER || links[member] == link ? link : TANGLED;
  }

  /** Takes a member's datom of a condition's first attribute. A field's come in order of time. */
  void tryBy(Datom datom) {
    int member = Ids.member(datom.e());
    if (makeRoom(member)) {
      tried = tried == null ? new IntObjectHashMap<>() : tried;
      if (!tried.containsKey(member)) {
        tried.put(member, new ArrayList<>());
      }
      tried.get(member).add(datom);
    }
  }

  /** Judges all, once it has every ref to the members and all their datoms that conditions try. */
  Judged judge(Grants grants, Function<List<Datom>, Trial> conditions) {
    @Nullable Verdict[] verdicts = new Verdict[members];
    for (int member = 0; member < members; member++) {
      long link = links[member];
      List<Datom> own = tried == null ? null : tried.get(member);
      Verdict owner = link == NO_OWNER || link == TANGLED ? null : verdicts[(int) link];
      if (link == NO_OWNER || owner != null) {
        Trial trial = own == null ? Trial.NEITHER : conditions.apply(own);
        verdicts[member] =
            owner == null
                ? Verdict.ofTop(trial, grants)
                : owner.ofPart((int) (link >>> Integer.SIZE), trial, grants);
      }
    }
    return new Judged(family, verdicts);
  }

  private boolean makeRoom(int member) {
    if (member >= MOST_MEMBERS) {
      return false;
    }
    if (member >= links.length) {
      links = Arrays.copyOf(links, 2 * member);
    }
    members = Math.max(members, member + 1);
    return true;
  }
}

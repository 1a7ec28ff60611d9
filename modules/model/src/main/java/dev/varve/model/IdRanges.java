package dev.varve.model;

import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;

/**
 * The entity ids that a database may give out. A restored one starts far beyond its backup's, so
 * that an id which its parent gave after that backup names nothing. How far is partly chance, which
 * also keeps two restores of one backup apart.
 *
 * <p>The parent may have added members to any inherited family, so those take no more. Each
 * continues in an <em>annex</em>, one of the families just below the first new one.
 *
 * @param firstFamily the lowest family that a new entity may start
 * @param annexes how many families below that are annexes
 * @param firstNamed the lowest id for an entity that is created with an ident
 */
public record IdRanges(long firstFamily, long annexes, long firstNamed) {
  /** The ref that holds a restored database's ranges, as a format byte and then this record. */
  public static final String REF = "varve/writer/id-ranges";

  /** Those of a database that was created empty. */
  public static final IdRanges ALL = new IdRanges(0, 0, Ids.FIRST_USER_MEMBER);

  private static final int FORMAT = 1;

  /** A restore skips one or two such parts of the ids that are left. */
  private static final int FAMILY_PARTS = 64;

  private static final int NAMED_PARTS = 32;

  /** Draws the ranges that follow a backup with this last family and last member of family 0. */
  public static IdRanges after(long lastFamily, long lastNamed, RandomGenerator random) {
    return drawn(lastFamily, lastNamed, random::nextLong);
  }

  /** As {@link #after}, but skips no id of family 0. */
  public static IdRanges familiesAfter(long lastFamily, RandomGenerator random) {
    IdRanges drawn = after(lastFamily, 0, random);
    return new IdRanges(drawn.firstFamily, drawn.annexes, ALL.firstNamed);
  }

  /** Returns the highest ranges that {@link #after} can draw. */
  public static IdRanges highestAfter(long lastFamily, long lastNamed) {
    return drawn(lastFamily, lastNamed, bound -> bound - 1);
  }

  /** Tells whether a family lies so far past the last that only a fork can have led to it. */
  public static boolean isSkip(long lastFamily, long family) {
    return family - lastFamily
        > (Ids.family(Ids.FIRST_TRANSACTION) - lastFamily) / FAMILY_PARTS / 2;
  }

  private static IdRanges drawn(long lastFamily, long lastNamed, LongUnaryOperator below) {
    long families = (Ids.family(Ids.FIRST_TRANSACTION) - lastFamily) / FAMILY_PARTS + 1;
    long annexes = families / 4 + 1;
    long firstFree = Math.max(lastNamed + 1, Ids.FIRST_USER_MEMBER);
    long named = (Ids.MEMBERS_PER_FAMILY - firstFree) / NAMED_PARTS;
    return new IdRanges(
        lastFamily + 1 + families + below.applyAsLong(families) + annexes,
        annexes,
        firstFree + named + below.applyAsLong(Math.max(1, named)));
  }

  /** Reads the ref, which is empty if nothing has been skipped. */
  public static IdRanges decode(byte[] bytes) {
    if (bytes.length == 0) {
      return ALL;
    }
    ByteReader in = new ByteReader(bytes);
    long format = in.readSigned();
    if (format != FORMAT) {
      throw VarveException.invalid(
          "the ranges of ids have format " + format + ", which needs a later release");
    }
    IdRanges ranges = new IdRanges(in.readSigned(), in.readSigned(), in.readSigned());
    in.requireEnd();
    return ranges;
  }

  public byte[] encode() {
    return new ByteWriter()
        .writeSigned(FORMAT)
        .writeSigned(firstFamily)
        .writeSigned(annexes)
        .writeSigned(firstNamed)
        .toArray();
  }

  /** Returns the family that takes a family's new members. Several may share an annex. */
  public long growing(long family) {
    long firstAnnex = firstFamily - annexes;
    return family >= firstAnnex ? family : firstAnnex + family % annexes;
  }
}

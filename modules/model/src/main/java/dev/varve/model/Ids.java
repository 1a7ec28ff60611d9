package dev.varve.model;

/**
 * The layout of entity ids, all below 2^53.
 *
 * <p>An ordinary id is a 32-bit family followed by a 20-bit member. A new component joins its
 * parent's family, so a claim and all its parts are one range of EAVT. Family 0 holds the built-in
 * entities, the attributes, and every entity that is created with an ident. Transaction t is the
 * entity 2^52 + t, and belongs to no family.
 */
public final class Ids {
  /** Stands for "no entity". Never allocated. */
  public static final long NONE = -1;

  public static final int MEMBER_BITS = 20;
  public static final int MEMBERS_PER_FAMILY = 1 << MEMBER_BITS;
  public static final long SCHEMA_FAMILY = 0;

  /** Members of family 0 below this are reserved for built-in entities. */
  public static final int FIRST_USER_MEMBER = 128;

  public static final long FIRST_TRANSACTION = 1L << 52;
  public static final long LIMIT = 1L << 53;

  /** Transactions that are only tried take the last 16 million families. */
  public static final long FIRST_TRIED_FAMILY = (FIRST_TRANSACTION >>> MEMBER_BITS) - (1 << 24);

  private Ids() {}

  public static long of(long family, int member) {
    return (family << MEMBER_BITS) | member;
  }

  public static long family(long e) {
    return e >>> MEMBER_BITS;
  }

  public static int member(long e) {
    return (int) (e & (MEMBERS_PER_FAMILY - 1));
  }

  public static boolean isTransaction(long e) {
    return e >= FIRST_TRANSACTION;
  }

  /** Tells whether an id is of neither the schema's family nor a transaction. */
  public static boolean isOrdinary(long e) {
    return e >= MEMBERS_PER_FAMILY && !isTransaction(e);
  }

  /** Returns the entity of transaction t. */
  public static long transaction(long t) {
    return FIRST_TRANSACTION + t;
  }

  /** Reads a transaction that a caller gave by its number or by its entity, as its number. */
  public static long number(long transaction) {
    return isTransaction(transaction) && transaction < LIMIT ? t(transaction) : transaction;
  }

  /** Tells whether a transaction can have this number. Callers say "no end" with a larger one. */
  public static boolean isPossible(long t) {
    return t < FIRST_TRANSACTION;
  }

  /** Returns the number of the transaction whose entity this is. */
  public static long t(long transactionEntity) {
    return transactionEntity - FIRST_TRANSACTION;
  }
}

package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.model.BuiltIns;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.TimeZoneVersions;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.tx.Author;
import dev.varve.tx.Limits;
import java.util.List;
import java.util.Objects;

/**
 * Keeps changes to existing attributes and entity specs for admins. It judges what a transaction
 * would change and not what it says, so resending a schema passes, and a function gains no rights.
 */
final class SchemaRights {
  private SchemaRights() {}

  /** Takes the changes that {@link SchemaRules#covers}. */
  static void check(Db db, List<Change> changes, Author author) {
    if (author.admin()) {
      return;
    }
    for (Change change : changes) {
      long e = change.e();
      if (e >= Ids.FIRST_USER_MEMBER
          && !change.newEntity()
          && (db.schema().attribute(e) != null || isSpec(db, e))) {
        Object name = Objects.requireNonNullElse(db.schema().ident(e), "spec " + e);
        throw forbidden(
            change, "changing the %s of %s".formatted(change.attribute().ident(), name));
      }
      if (change.a() == BuiltIns.IDENT && TimeZoneVersions.records((Keyword) change.v())) {
        throw forbidden(change, "adopting time-zone rules");
      }
      if (change.a() == BuiltIns.IDENT && change.v().equals(ValueType.CONSTRAINT)) {
        throw forbidden(change, "enabling constraints");
      }
      if (change.constraintKind() != null
          && change.v() instanceof Keyword needed
          && db.schema().attribute(needed) != null) {
        throw forbidden(change, "a constraint that needs the existing attribute " + needed);
      }
      if (change.a() == BuiltIns.TUPLE_ATTRS) {
        // A composite can constrain its sources, and keeps them single-valued for good.
        for (Object source : (List<?>) change.v()) {
          if (source instanceof Keyword ident && db.schema().attribute(ident) != null) {
            throw forbidden(change, "a composite of the existing attribute " + ident);
          }
        }
      }
    }
  }

  /**
   * Keeps the last sixteenth of each of a schema's lifelong limits for admins.
   *
   * @param after the schema with these changes
   */
  static void checkShare(Schema before, Schema after, List<Change> changes, Author author) {
    if (author.admin()) {
      return;
    }
    Schema.Size was = before.size();
    Schema.Size size = after.size();
    long lastNamed =
        changes.stream()
            .filter(change -> change.newEntity() && Ids.family(change.e()) == Ids.SCHEMA_FAMILY)
            .mapToLong(Change::e)
            .max()
            .orElse(0);
    checkShare("entities with an ident", 0, lastNamed, Ids.MEMBERS_PER_FAMILY);
    checkShare(
        "attributes", before.attributes().size(), after.attributes().size(), Limits.ATTRIBUTES);
    checkShare(
        "idents given or retracted", was.identFacts(), size.identFacts(), Limits.IDENT_FACTS);
    checkShare(
        "attributes created or changed", was.definitions(), size.definitions(), Limits.DEFINITIONS);
    checkShare("bytes of names", was.nameBytes(), size.nameBytes(), Limits.NAME_BYTES);
  }

  private static void checkShare(String what, long before, long after, long limit) {
    long share = limit - limit / 16;
    if (after > Math.max(before, share)) {
      throw new VarveException(
          ErrorCode.FORBIDDEN,
          "going past "
              + share
              + " "
              + what
              + " in the history of the schema needs the admin role");
    }
  }

  private static VarveException forbidden(Change change, String what) {
    return change
        .place()
        .locate(
            new VarveException(
                ErrorCode.FORBIDDEN,
                what + " needs the admin role, which this caller does not have"));
  }

  private static boolean isSpec(Db db, long e) {
    return !db.facts(e, BuiltIns.ENTITY_ATTRS).isEmpty()
        || !db.facts(e, BuiltIns.ENTITY_PREDS).isEmpty();
  }
}

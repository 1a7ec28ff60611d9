package dev.varve.tx;

import dev.varve.model.Keyword;
import dev.varve.db.Db;
import dev.varve.model.BuiltIns;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.VarveException;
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
            change, "changing the %s of %s".formatted(change.attribute().ident(), name), author);
      }
      if (change.a() == BuiltIns.TUPLE_ATTRS) {
        // A composite can constrain its sources, and keeps them single-valued for good.
        for (Object source : (List<?>) change.v()) {
          if (source instanceof Keyword ident && db.schema().attribute(ident) != null) {
            throw forbidden(change, "a composite of the existing attribute " + ident, author);
          }
        }
      }
    }
  }

  private static VarveException forbidden(Change change, String what, Author author) {
    return change
        .place()
        .locate(
            new VarveException(
                ErrorCode.FORBIDDEN,
                what + " needs the admin role, which " + author.name() + " does not have"));
  }

  private static boolean isSpec(Db db, long e) {
    return !db.facts(e, BuiltIns.ENTITY_ATTRS).isEmpty()
        || !db.facts(e, BuiltIns.ENTITY_PREDS).isEmpty();
  }
}

package dev.varve.tx;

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
        throw change
            .place()
            .locate(
                new VarveException(
                    ErrorCode.FORBIDDEN,
                    "changing the %s of %s needs the admin role, which %s does not have"
                        .formatted(
                            change.attribute().ident(),
                            Objects.requireNonNullElse(db.schema().ident(e), "spec " + e),
                            author.name())));
      }
    }
  }

  private static boolean isSpec(Db db, long e) {
    return !db.facts(e, BuiltIns.ENTITY_ATTRS).isEmpty()
        || !db.facts(e, BuiltIns.ENTITY_PREDS).isEmpty();
  }
}

package dev.varve.extract;

import dev.varve.db.tables.SqlNames;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/**
 * A namespace's single-valued attributes with a row for each entity, or one many-valued attribute
 * with a row for each value.
 *
 * @param number its place among an extract's tables
 * @param columns in the order of their attributes' ids, as an entity's facts are
 */
record Table(int number, String name, List<Column> columns, boolean isList, boolean isHistory) {
  boolean hasNumbers() {
    return isHistory && SqlNames.startsTransactions(columns.getFirst().attribute);
  }

  MessageType schema() {
    List<Type> fields = new ArrayList<>();
    fields.add(Types.required(PrimitiveTypeName.INT64).named(SqlNames.ID));
    columns.forEach(column -> fields.add(column.type()));
    if (hasNumbers()) {
      fields.add(Types.optional(PrimitiveTypeName.INT64).named(SqlNames.NUMBER));
    }
    if (isHistory) {
      fields.add(Types.required(PrimitiveTypeName.INT64).named(SqlNames.FROM_T));
      fields.add(Types.optional(PrimitiveTypeName.INT64).named(SqlNames.TO_T));
    } else {
      fields.add(Types.required(PrimitiveTypeName.INT64).named(SqlNames.T));
      fields.add(Types.required(PrimitiveTypeName.BOOLEAN).named(SqlNames.DELETED));
    }
    return new MessageType(name, fields);
  }
}

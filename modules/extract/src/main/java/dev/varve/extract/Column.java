package dev.varve.extract;

import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.ValueType;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/**
 * An attribute's column. A tuple of one type is a list, and any other tuple a struct, with one of
 * Parquet's leaf columns for each slot.
 */
final class Column {
  private enum Shape {
    SCALAR,
    LIST,
    STRUCT
  }

  final String name;
  final Attribute attribute;
  private final Shape shape;
  private final List<ParquetType> leaves;

  Column(String name, Attribute attribute, Typing typing) {
    this.name = name;
    this.attribute = attribute;
    leaves =
        slotTypes(attribute).stream().map(type -> ParquetType.of(attribute, type, typing)).toList();
    Shape ofTuple = leaves.size() == 1 ? Shape.LIST : Shape.STRUCT;
    shape = attribute.type() == ValueType.TUPLE ? ofTuple : Shape.SCALAR;
  }

  static List<ValueType> slotTypes(Attribute attribute) {
    return attribute.type() == ValueType.TUPLE ? attribute.tupleTypes() : List.of(attribute.type());
  }

  int leafCount() {
    return leaves.size();
  }

  Type type() {
    return switch (shape) {
      case SCALAR -> leaves.getFirst().named(name);
      case LIST -> Types.optionalList().element(leaves.getFirst().named("element")).named(name);
      case STRUCT ->
          new GroupType(
              Type.Repetition.OPTIONAL,
              name,
              IntStream.range(0, leaves.size())
                  .mapToObj(slot -> leaves.get(slot).named("v" + (slot + 1)))
                  .toList());
    };
  }

  /**
   * Writes a fact's value to the writers of the leaves, and returns about how many bytes it took.
   */
  int write(ColumnWriter[] out, Datom fact) {
    try {
      return shape == Shape.SCALAR
          ? leaves.getFirst().encoder().write(out[0], fact.v(), 0, 1)
          : writeTuple(out, (List<?>) fact.v());
    } catch (ArithmeticException _) {
      throw Decimals.misfit(attribute, fact);
    }
  }

  private int writeTuple(ColumnWriter[] out, List<?> tuple) {
    boolean isList = shape == Shape.LIST;
    int defined = isList ? 3 : 2;
    int bytes = 0;
    for (int slot = 0; slot < tuple.size(); slot++) {
      int leaf = isList ? 0 : slot;
      int repetition = isList && slot > 0 ? 1 : 0;
      Object value = tuple.get(slot);
      if (value == null) {
        out[leaf].writeNull(repetition, defined - 1);
      } else {
        bytes += leaves.get(leaf).encoder().write(out[leaf], value, repetition, defined);
      }
    }
    return bytes;
  }
}

package dev.varve.db.rights;

import com.carrotsearch.hppc.IntLongHashMap;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.ErrorCode;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Which of a viewer's rules name each attribute of one schema, as masks. Immutable. */
final class Grants {
  /** The bit that stands for all the rules which cover every entity. */
  static final long EVERYWHERE = 1L << 63;

  private static final int MOST_NARROW = 63;

  /** The other rules, by their bits. */
  final List<Rule> narrow = new ArrayList<>();

  final IntLongHashMap readers = new IntLongHashMap();
  final IntLongHashMap writers = new IntLongHashMap();
  final IntLongHashMap readersOfWithheld = new IntLongHashMap();

  /** The rules that stop at each attribute of components. */
  final IntLongHashMap excepting = new IntLongHashMap();

  final long exceptingAny;

  /** The rules whose conditions start with each attribute. */
  final IntLongHashMap starting = new IntLongHashMap();

  final List<Attribute> components;

  /** The attributes that start the conditions of anybody's rules. */
  final BitSet allStarts;

  /** The rules that have no condition. */
  final long unconditional;

  final boolean readsAll;

  /** Whether every change is allowed, and none can gain a right. */
  final boolean writesAll;

  Grants(List<Rule> rules, Schema schema, BitSet allStarts) {
    this.allStarts = allStarts;
    components = schema.attributes().stream().filter(Attribute::component).toList();
    long plain = EVERYWHERE;
    for (Rule rule : rules) {
      long bit = bitOf(rule, schema);
      if (rule.condition() == null) {
        plain |= bit;
      } else {
        add(starting, rule.condition().path().getFirst(), bit, true);
      }
      for (Attribute attribute : schema.attributes()) {
        boolean reads = rule.reads(attribute, schema);
        add(readers, attribute, bit, reads);
        add(readersOfWithheld, attribute, bit, reads && rule.withheld());
        add(
            writers,
            attribute,
            isPublic(attribute.id()) ? bit & EVERYWHERE : bit,
            rule.writes(attribute, schema));
        add(excepting, attribute, bit, attribute.component() && rule.excepts(attribute, schema));
      }
    }
    schema.attributes().forEach(each -> add(readers, each, EVERYWHERE, isPublic(each.id())));

    unconditional = plain;
    exceptingAny =
        components.stream().mapToLong(each -> excepting.get(each.id())).reduce(0, (x, y) -> x | y);
    readsAll = schema.attributes().stream().allMatch(each -> isEverywhere(readers.get(each.id())));
    writesAll =
        narrow.stream().noneMatch(Rule::withheld)
            && schema.attributes().stream().allMatch(each -> isEverywhere(writers.get(each.id())));
  }

  static boolean isEverywhere(long rules) {
    return (rules & EVERYWHERE) != 0;
  }

  /** No read works without the schema, and the instants and authors of transactions. */
  static boolean isPublic(int a) {
    return a <= BuiltIns.TX_AUTHOR && a != BuiltIns.DOC;
  }

  private long bitOf(Rule rule, Schema schema) {
    if (rule.condition() == null
        && components.stream().noneMatch(attribute -> rule.excepts(attribute, schema))) {
      return EVERYWHERE;
    }
    if (narrow.size() == MOST_NARROW) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "more than %d rules that cover only some entities apply to this caller: join them with whereGroup"
              .formatted(MOST_NARROW));
    }
    narrow.add(rule);
    return 1L << (narrow.size() - 1);
  }

  private static void add(IntLongHashMap masks, Attribute attribute, long bit, boolean applies) {
    if (applies) {
      masks.put(attribute.id(), masks.get(attribute.id()) | bit);
    }
  }
}

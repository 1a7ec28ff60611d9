package dev.varve.api;

import dev.varve.model.Attribute;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;

/**
 * What a record needs to know of the names in a result.
 *
 * @param schema that of the basis, which names the entities that have idents
 * @param newest the one that knows every later name of an attribute
 */
record PulledNames(Schema schema, Schema newest) {
  /** For a result that came without its schema. */
  static final PulledNames UNKNOWN = new PulledNames(Schema.BUILT_IN, Schema.BUILT_IN);

  /** Tells whether a name may be an attribute's, forwards or backwards. */
  @SuppressWarnings("ReferenceEquality")
  boolean mayBeAttribute(Keyword name) {
    return this == UNKNOWN
        || name.equals(ComponentReader.ID)
        || schema.attribute(name) != null
        || newest.attribute(name) != null
        || (name.name().startsWith("_")
            && mayBeAttribute(new Keyword(name.text().replaceFirst("(^|/)_", "$1"))));
  }

  boolean isAttribute(Keyword name) {
    return schema.attribute(name) != null || newest.attribute(name) != null;
  }

  boolean isMany(Keyword name) {
    Attribute attribute = schema.attribute(name);
    return attribute != null && attribute.many();
  }

  boolean isOneTuple(Keyword name) {
    Attribute attribute = schema.attribute(atBasis(name));
    return attribute != null && !attribute.many() && attribute.type() == ValueType.TUPLE;
  }

  /** Returns the name under which a wildcard gave an attribute. */
  Keyword atBasis(Keyword name) {
    Attribute known = (schema.attribute(name) != null ? schema : newest).attribute(name);
    Attribute then = known == null ? null : schema.attribute(known.id());
    return then == null ? name : then.ident();
  }
}

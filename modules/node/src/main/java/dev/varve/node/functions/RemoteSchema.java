package dev.varve.node.functions;

import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.node.functions.Wire.SchemaMethod;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The schema of a {@link RemoteDb}, which may be too large to copy for a call. */
final class RemoteSchema extends Schema {
  private final Function<Wire.Question, Wire.Body> node;
  private final long asOf;

  /** A function that walks through facts may ask for the attribute of each. */
  private final Map<Long, Optional<Attribute>> known = new ConcurrentHashMap<>();

  RemoteSchema(Function<Wire.Question, Wire.Body> node, long asOf) {
    this.node = node;
    this.asOf = asOf;
  }

  static @Nullable Attribute attributeIn(Wire.Body answer) {
    return ((Wire.Attributes) answer).attributes().stream().findFirst().orElse(null);
  }

  @Override
  public long t() {
    return (Long) RemoteDb.valueIn(ask(SchemaMethod.T, 0));
  }

  @Override
  public Schema asOf(long basis) {
    return new RemoteSchema(node, Math.min(asOf, basis));
  }

  @Override
  public @Nullable Attribute attribute(long id) {
    return known
        .computeIfAbsent(id, _ -> Optional.ofNullable(attributeIn(ask(SchemaMethod.ATTRIBUTE, id))))
        .orElse(null);
  }

  @Override
  public @Nullable Attribute attribute(Keyword name) {
    return attributeIn(ask(SchemaMethod.ATTRIBUTE, name));
  }

  @Override
  public List<Attribute> attributes() {
    return ((Wire.Attributes) ask(SchemaMethod.ATTRIBUTES, 0)).attributes();
  }

  @Override
  public long entity(Keyword ident) {
    return (Long) RemoteDb.valueIn(ask(SchemaMethod.ENTITY, ident));
  }

  @Override
  public @Nullable Keyword ident(long e) {
    return (Keyword) ((Wire.Value) ask(SchemaMethod.IDENT, e)).value();
  }

  @Override
  public Set<Keyword> names(long e) {
    List<?> names = (List<?>) RemoteDb.valueIn(ask(SchemaMethod.NAMES, e));
    return names.stream()
        .map(Keyword.class::cast)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  @Override
  public boolean wasEverNamed(long e) {
    return (Boolean) RemoteDb.valueIn(ask(SchemaMethod.WAS_EVER_NAMED, e));
  }

  @Override
  public Schema with(Iterable<Datom> datoms) {
    throw new UnsupportedOperationException("a function can only read the schema");
  }

  @Override
  public Size size() {
    throw new UnsupportedOperationException("a function can only look names and ids up");
  }

  @Override
  public List<Attribute> attributeHistory() {
    throw new UnsupportedOperationException("a function can only look names and ids up");
  }

  private Wire.Body ask(SchemaMethod method, Object argument) {
    return node.apply(new Wire.OfSchema(asOf, method, argument));
  }
}

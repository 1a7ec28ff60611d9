package dev.varve.peer;

import dev.varve.api.Entity;
import dev.varve.db.Db;
import dev.varve.db.memory.Allowance;
import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An {@link Entity} that reads its database value on each call, with the rights of that moment. */
record PeerEntity(Supplier<Db> view, PeerDatabase.Lineage lineage, TimeLimit time, long id)
    implements Entity {
  /** With its place in a list. */
  private static final int HEAP_BYTES = 48;

  @Override
  public @Nullable Object get(Object attribute) {
    return time.<@Nullable Object>read(() -> {
      Db db = view.get();
      try (Allowance allowance = db.allowance()) {
        return read(db, attribute, allowance);
      }
    });
  }

  private @Nullable Object read(Db db, Object attribute, Allowance allowance) {
    Keyword name = (Keyword) Coercion.to(ValueType.KEYWORD, attribute);
    if (name.text().equals("db/id")) {
      return id;
    }
    boolean reverse = name.name().startsWith("_");
    Attribute known =
        db.attribute(reverse ? new Keyword(name.text().replaceFirst("(^|/)_", "$1")) : name);
    if (known == null) {
      return null;
    }
    Db counted = time.host().await(db.pinned(List.of(), allowance));
    List<Object> values = new ArrayList<>();
    if (reverse) {
      if (!known.isRef()) {
        throw VarveException.invalid(
            name + " follows " + known.ident() + " backwards, but that is not a ref");
      }
      counted
          .scan(Scan.refsTo(id, known.id()))
          .forEachRemaining(datom -> {
            allowance.take(HEAP_BYTES);
            values.add(new PeerEntity(view, lineage, time, datom.e()));
          });
    } else {
      counted
          .facts(id, known.id())
          .forEach(datom -> values.add(known.isRef() ? target(db, (Long) datom.v()) : datom.v()));
    }
    boolean several = reverse ? !known.component() : known.many();
    return values.isEmpty() ? null : several ? List.copyOf(values) : values.getFirst();
  }

  @Override
  public List<Keyword> attributes() {
    List<Integer> attributes = new ArrayList<>();
    return time.read(() -> {
      Db db = view.get();
      db.attributesOf(id).forEachRemaining(attributes::add);
      return attributes.stream().sorted().map(a -> db.schema().attributeOf(a).ident()).toList();
    });
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PeerEntity that && id == that.id && lineage.equals(that.lineage);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id);
  }

  @Override
  public String toString() {
    return "entity " + id + " as of " + lineage.end().t();
  }

  private Object target(Db db, long e) {
    Keyword ident = db.schema().ident(e);
    return ident == null ? new PeerEntity(view, lineage, time, e) : ident;
  }
}

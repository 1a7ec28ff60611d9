package dev.varve.tx;

import dev.varve.model.ConflictException;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A place in a request: a chain of list positions and map keys. Errors are made here. */
public final class Place {
  public static final Place DATA = new Place(null, "data", false);

  private final @Nullable Place parent;
  private final Object step;

  /** The innermost function call or swap that this place lies in, if any. */
  private final @Nullable Place reader;

  private Place(@Nullable Place parent, Object step, boolean reads) {
    this.reader = reads ? this : parent == null ? null : parent.reader;
    this.parent = parent;
    this.step = step;
  }

  public Place at(Object next) {
    return new Place(this, next, false);
  }

  /** Returns this place as a call or swap: an operation that depends on the state before. */
  public Place reading() {
    return new Place(parent, step, true);
  }

  public boolean isRead() {
    return reader != null;
  }

  @SuppressWarnings("ReferenceEquality")
  public boolean hasSameReader(Place other) {
    return reader == other.reader;
  }

  public VarveException invalid(String cause) {
    return VarveException.invalid(this + ": " + cause);
  }

  public ConflictException conflict(
      ConflictException.Reason reason,
      String cause,
      @Nullable Object expected,
      @Nullable Object actual) {
    return new ConflictException(
        this + ": " + cause, new ConflictException.Detail(reason, path(), expected, actual));
  }

  /** Adds this place to an error that names only its cause. */
  public VarveException locate(VarveException e) {
    return new VarveException(e.code(), this + ": " + e.getMessage(), e);
  }

  /** Returns the position in the request of the operation that holds this place. */
  public long operation() {
    return (Long) path().get(1);
  }

  private List<Object> path() {
    List<Object> path = new ArrayList<>();
    for (Place place = this; place != null; place = place.parent) {
      path.add(place.step instanceof Integer position ? (Object) position.longValue() : place.step);
    }
    return List.copyOf(path.reversed());
  }

  /** Returns the place as, for example, {@code data[0].claim/notes[2].note/body}. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    for (Object part : path()) {
      text.append(part instanceof Long ? "[" + part + "]" : text.isEmpty() ? part : "." + part);
    }
    return text.toString();
  }
}

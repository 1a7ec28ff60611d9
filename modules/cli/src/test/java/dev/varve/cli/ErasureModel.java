package dev.varve.cli;

import dev.varve.model.ErrorCode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What docs/guide/personal-data.md says of two stores that may each be restored. A grace is either
 * none, or longer than any test.
 */
final class ErasureModel {
  static final String OK = "ok";
  static final String ERASED = "[erased]";
  static final String UNAVAILABLE = "[unavailable]";

  /**
   * A step, or with no subject a grace, whose reference is "long" or "none". A repeat is a call
   * that succeeded and changed nothing. No earlier call may undo it, and an auditor does not see
   * it.
   */
  record Event(int order, UUID subject, String action, String reference, boolean isRepeat) {
    Event(int order, UUID subject, String action, String reference) {
      this(order, subject, action, reference, false);
    }
  }

  record Slot(UUID subject, String attribute) {}

  record KeyStore(Set<UUID> keys, Set<Event> events) {
    KeyStore copy() {
      return new KeyStore(new HashSet<>(keys), new HashSet<>(events));
    }
  }

  record Varve(Map<Slot, String> values, Set<Event> events) {
    Varve copy() {
      return new Varve(new HashMap<>(values), new HashSet<>(events));
    }
  }

  KeyStore store = new KeyStore(new HashSet<>(), new HashSet<>());
  Varve varve = new Varve(new HashMap<>(), new HashSet<>());
  private int order;

  void init(boolean isLong) {
    store.events.add(new Event(order++, null, "GRACE", isLong ? "long" : "none"));
    share(event -> event.subject == null);
  }

  /** Tells whether either store still has a trace of a subject. */
  boolean knows(UUID subject) {
    return store.keys.contains(subject)
        || !of(subject).isEmpty()
        || varve.values.keySet().stream().anyMatch(slot -> slot.subject.equals(subject));
  }

  String seal(UUID subject) {
    if (isErased(subject)) {
      return ErrorCode.FORBIDDEN.name();
    }
    if (knows(subject) && !store.keys.contains(subject)) {
      return ErrorCode.UNAVAILABLE.name();
    }
    store.keys.add(subject);
    return OK;
  }

  String open(Slot slot) {
    if (isErased(slot.subject)) {
      return ERASED;
    }
    return store.keys.contains(slot.subject) ? varve.values.get(slot) : UNAVAILABLE;
  }

  /** Returns null if a lost value may be the text. All texts are of one sealed length. */
  List<UUID> find(String attribute, String text) {
    List<Slot> slots =
        varve.values.keySet().stream().filter(slot -> slot.attribute.equals(attribute)).toList();
    return slots.stream().anyMatch(slot -> open(slot).equals(UNAVAILABLE))
        ? null
        : slots.stream()
            .filter(slot -> open(slot).equals(text))
            .map(Slot::subject)
            .sorted()
            .toList();
  }

  String step(String action, UUID subject, String reference) {
    if (action.equals("ERASE") && graces().anyMatch(grace -> !varve.events.contains(grace))) {
      share(event -> event.subject == null);
    }
    String outcome = stepInKeyStore(action, subject, reference);
    if (outcome.equals(OK)) {
      share(event -> subject.equals(event.subject));
    }
    return outcome;
  }

  /** Takes a step as a call does that fails before Varve has heard of it. */
  String stepInKeyStore(String action, UUID subject, String reference) {
    boolean ends = action.equals("LIFT") || action.equals("CANCEL");
    String began = action.equals("HOLD") || action.equals("LIFT") ? "HOLD" : "ERASE";
    boolean isForbidden =
        switch (action) {
          case "HOLD" -> isErased(subject);
          case "ERASE" -> !standing(subject, "HOLD").isEmpty();
          case "CANCEL" -> isDestroyed(subject);
          default -> false;
        };
    if (isForbidden) {
      return ErrorCode.FORBIDDEN.name();
    }
    if (ends
        && of(subject).stream()
            .noneMatch(event -> event.action.equals(began) && event.reference.equals(reference))) {
      return ErrorCode.INVALID.name();
    }
    boolean isRepeat = standing(subject, began).containsKey(reference) != ends;
    store.events.add(new Event(order++, subject, action, reference, isRepeat));
    store.events.addAll(of(subject));
    return OK;
  }

  void sweep() {
    for (UUID subject : all().map(Event::subject).distinct().toList()) {
      if (subject != null
          && !isDestroyed(subject)
          && standing(subject, "HOLD").isEmpty()
          && standing(subject, "ERASE").values().stream().anyMatch(this::isOver)) {
        store.events.add(new Event(order++, subject, "DESTROY", "sweep"));
      }
    }
    share(_ -> true);
  }

  boolean isDestroyed(UUID subject) {
    return of(subject).stream().anyMatch(event -> event.action.equals("DESTROY"));
  }

  /** Returns a subject's steps in both stores, oldest first. */
  List<Event> of(UUID subject) {
    return all().filter(event -> subject.equals(event.subject)).toList();
  }

  private boolean isOver(int erased) {
    int inForce = graces().mapToInt(Event::order).filter(at -> at < erased).max().orElseThrow();
    return graces().noneMatch(grace -> grace.order >= inForce && grace.reference.equals("long"));
  }

  private boolean isErased(UUID subject) {
    return isDestroyed(subject) || !standing(subject, "ERASE").isEmpty();
  }

  /** Returns the holds or the requests that have not been ended, each with its place in time. */
  private Map<String, Integer> standing(UUID subject, String began) {
    Map<String, Integer> standing = new HashMap<>();
    for (Event event : of(subject)) {
      if (event.action.equals(began)) {
        standing.merge(event.reference, event.order, (first, at) -> event.isRepeat ? first : at);
      } else if (event.action.equals(began.equals("HOLD") ? "LIFT" : "CANCEL")) {
        standing.remove(event.reference);
      }
    }
    return standing;
  }

  private Stream<Event> graces() {
    return all().filter(event -> event.subject == null);
  }

  private Stream<Event> all() {
    return Stream.concat(store.events.stream(), varve.events.stream())
        .distinct()
        .sorted(Comparator.comparingInt(Event::order));
  }

  private void share(Predicate<Event> which) {
    List<Event> shared = all().filter(which).toList();
    store.events.addAll(shared);
    varve.events.addAll(shared);
  }
}

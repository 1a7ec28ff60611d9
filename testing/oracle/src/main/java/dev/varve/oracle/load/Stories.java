package dev.varve.oracle.load;

import dev.varve.oracle.load.Step.Child;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** What each claim holds at each version, and the transactions that take it there. Thread-safe. */
public final class Stories {
  private final Scale scale;
  private final Schedule schedule;
  private final People people;

  Stories(Scale scale, Schedule schedule, People people) {
    this.scale = scale;
    this.schedule = schedule;
    this.people = people;
  }

  /** Returns the end user that every transaction of a claim names. */
  public String user(Claim claim) {
    return people.adjusterOf(claim).key();
  }

  /** Returns a write's transaction. It commits only straight after the version before. */
  public Tx transaction(Write write) {
    Step step = author(write.claim()).step(write.version());
    List<Object> data = new ArrayList<>();
    Map<String, Object> claim = new LinkedHashMap<>();
    Map<String, Object> values = step.values();
    if (write.version() > 1) {
      Object entity = write.claim().lookupRef();
      claim.put("db/id", entity);
      swap(data, entity, values, ClaimsSchema.VERSION, write.version() - 1L);
      swap(data, entity, values, ClaimsSchema.STATUS, ClaimsSchema.OPEN);
    }
    convert(values, Person::lookupRef, claim);
    step.created().forEach(child -> attach(claim, child, Person::lookupRef));
    if (claim.size() > 1) {
      data.add(claim);
    }
    for (Child child : step.revised()) {
      Object entity = List.of(child.part().key(), child.key());
      child.values().forEach((a, v) -> data.add(List.of("db/add", entity, a, v)));
    }
    return new Tx(data, write.key(), user(write.claim()));
  }

  /** Returns what {@link ClaimsSchema#WHOLE_CLAIM} pulls at a version, without entity ids. */
  public Map<String, Object> view(Claim claim, int version) {
    Author author = author(claim);
    Map<String, Object> view = new HashMap<>();
    Map<Object, Map<String, Object>> children = new HashMap<>();
    for (int v = 1; v <= version; v++) {
      Step step = author.step(v);
      convert(step.values(), Person::shown, view);
      step.created()
          .forEach(child -> children.put(child.key(), attach(view, child, Person::shown)));
      for (Child child : step.revised()) {
        Objects.requireNonNull(children.get(child.key())).putAll(child.values());
      }
    }
    return view;
  }

  /** Returns the facts of each transaction up to a version, oldest first. */
  public List<List<Row>> history(Claim claim, int version) {
    Author author = author(claim);
    Map<Object, Map<String, Object>> held = new HashMap<>();
    String number = claim.number();
    List<List<Row>> history = new ArrayList<>(version);
    for (int v = 1; v <= version; v++) {
      Step step = author.step(v);
      List<Row> rows = new ArrayList<>();
      set(held, number, step.values(), rows);
      for (Child child : step.created()) {
        rows.add(new Row(number, child.part().link(), child.key(), true));
        rows.add(new Row(child.key(), child.part().key(), child.key(), true));
      }
      for (List<Child> children : List.of(step.created(), step.revised())) {
        for (Child child : children) {
          set(held, child.key(), child.values(), rows);
        }
      }
      history.add(rows);
    }
    return history;
  }

  private Author author(Claim claim) {
    Instant opened = Past.instantOf(scale, schedule.roughOpeningTick(claim));
    return new Author(scale.seed(), claim, schedule.closingVersion(claim), opened, people);
  }

  private static void swap(
      List<Object> data, Object entity, Map<String, Object> values, String attribute, Object old) {
    Object value = values.remove(attribute);
    if (value != null) {
      data.add(List.of("db/cas", entity, attribute, old, value));
    }
  }

  @SuppressWarnings("unchecked") // Only this method puts anything under a link.
  private static Map<String, Object> attach(
      Map<String, Object> claim, Child child, Function<Person, Object> refs) {
    Map<String, Object> entity = new LinkedHashMap<>();
    entity.put(child.part().key(), child.key());
    convert(child.values(), refs, entity);
    ((List<Object>) claim.computeIfAbsent(child.part().link(), _ -> new ArrayList<>())).add(entity);
    return entity;
  }

  private static void convert(
      Map<String, Object> values, Function<Person, Object> refs, Map<String, Object> into) {
    values.forEach((attribute, value) ->
        into.put(
            attribute,
            switch (value) {
              case Person person -> refs.apply(person);
              case List<?> several -> several.stream().map(Person.class::cast).map(refs).toList();
              default -> value;
            }));
  }

  private static void set(
      Map<Object, Map<String, Object>> held,
      Object owner,
      Map<String, Object> values,
      List<Row> rows) {
    Map<String, Object> owned = held.computeIfAbsent(owner, _ -> new HashMap<>());
    values.forEach((attribute, value) -> {
      Object old = owned.put(attribute, value);
      if (old != null) {
        rows.add(new Row(owner, attribute, old, false));
      }
      for (Object one : value instanceof List<?> several ? several : List.of(value)) {
        rows.add(new Row(owner, attribute, one instanceof Person ? null : one, true));
      }
    });
  }
}

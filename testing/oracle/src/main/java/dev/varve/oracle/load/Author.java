package dev.varve.oracle.load;

import dev.varve.oracle.Dice;
import dev.varve.oracle.load.ClaimsSchema.Field;
import dev.varve.oracle.load.ClaimsSchema.Part;
import dev.varve.oracle.load.ClaimsSchema.Sort;
import dev.varve.oracle.load.Step.Child;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Invents the steps of one claim, each without replaying those before it. A step draws its number
 * of facts, and spends exactly that many on swaps, revisions and new components.
 */
final class Author {
  /** A link, a key and one field. */
  private static final int SMALLEST_CHILD = 3;

  private static final int LARGEST_CHILD = 9;

  /** An amount's cents end in its version, modulo this, so that a revision always changes it. */
  private static final int VERSION_LIMIT = 4096;

  private static final int SECONDS_PER_VERSION = 6 * 3600;

  private enum Draw {
    SIZE,
    CHILD,
    BODY
  }

  private final long seed;
  private final Claim claim;
  private final String number;
  private final int closingVersion;
  private final long openedSecond;
  private final Person adjuster;
  private final List<Person> parties;

  Author(long scaleSeed, Claim claim, int closingVersion, Instant opened, People people) {
    this.claim = claim;
    this.closingVersion = closingVersion;
    seed = new Dice(scaleSeed, claim.rank(), claim.generation()).bits();
    number = claim.number();
    openedSecond = opened.getEpochSecond();
    adjuster = people.adjusterOf(claim);
    parties = people.partiesOf(claim);
  }

  Step step(int version) {
    Dice dice = dice(Draw.BODY, version);
    Step step = new Step(new LinkedHashMap<>(), new ArrayList<>(), new ArrayList<>());
    step.values().put(ClaimsSchema.VERSION, (long) version);
    int left = facts(version);
    if (version == 1) {
      left -= open(step.values(), dice);
    } else {
      if (version == closingVersion) {
        step.values().put(ClaimsSchema.STATUS, ClaimsSchema.CLOSED);
      }
      left -= 2 * step.values().size();
      int revisions =
          createsChild(version) ? Math.min(dice.index(5), (left - SMALLEST_CHILD) / 2) : left / 2;
      revise(step, version, revisions, dice);
      left -= 2 * revisions;
    }
    while (left > 0) {
      int size = Math.min(left, dice.between(LARGEST_CHILD - 2, LARGEST_CHILD));
      if (size < left && left - size < SMALLEST_CHILD) {
        size = left <= LARGEST_CHILD ? left : left - SMALLEST_CHILD;
      }
      Child child = child(version, step.created().size());
      fill(child.values(), child.part().fields().subList(0, size - 2), version, dice);
      step.created().add(child);
      left -= size;
    }
    return step;
  }

  /** Draws 5 to 40 facts, with a mean of 22. */
  private int facts(int version) {
    Dice dice = dice(Draw.SIZE, version);
    if (version == 1) {
      return dice.between(19, 25);
    }
    int facts = dice.percent(100.0 / 35) ? 5 : dice.between(5, 40);
    return version == closingVersion ? Math.max(facts, 7) : facts;
  }

  private boolean createsChild(int version) {
    int facts = facts(version);
    return facts % 2 == 1 || facts > 2 + 2 * ClaimsSchema.REVISED.size();
  }

  /** Returns the number of facts. */
  private int open(Map<String, Object> values, Dice dice) {
    values.put(ClaimsSchema.NUMBER, claim.number());
    values.put(ClaimsSchema.STATUS, ClaimsSchema.OPEN);
    values.put(ClaimsSchema.ADJUSTER, adjuster);
    values.put(ClaimsSchema.PARTIES, parties);
    fill(values, ClaimsSchema.FIXED, 1, dice);
    fill(values, ClaimsSchema.REVISED, 1, dice);
    return values.size() - 1 + parties.size();
  }

  /** Revises up to two earlier components, and then the claim itself. */
  private void revise(Step step, int version, int revisions, Dice dice) {
    int firstEarlier = dice.index(version - 1);
    int firstField = dice.index(ClaimsSchema.REVISED.size());
    for (int i = 0; i < revisions; i++) {
      int earlier = 1 + (firstEarlier + i) % (version - 1);
      Child child =
          i < Math.min(2, version - 1) && createsChild(earlier) ? child(earlier, 0) : null;
      if (child != null && child.part().fields().getFirst().sort() == Sort.AMOUNT) {
        fill(child.values(), child.part().fields().subList(0, 1), version, dice);
        step.revised().add(child);
      } else {
        Field field = ClaimsSchema.REVISED.get((firstField + i) % ClaimsSchema.REVISED.size());
        fill(step.values(), List.of(field), version, dice);
      }
    }
  }

  /** Returns the kind and key of a step's component, with no values yet. */
  private Child child(int version, int index) {
    Dice dice = dice(Draw.CHILD, version * 16 + index);
    int draw = dice.index(100);
    for (Part part : ClaimsSchema.PARTS) {
      draw -= part.percent();
      if (draw < 0) {
        Object key = part.uuidKey() ? dice.uuid() : number + "." + version + "." + index;
        return new Child(part, key, new LinkedHashMap<>());
      }
    }
    throw new IllegalStateException("the shares of the components do not add up to 100");
  }

  private void fill(Map<String, Object> values, List<Field> fields, int version, Dice dice) {
    for (Field field : fields) {
      values.put(field.name(), value(field, version, dice));
    }
  }

  private Object value(Field field, int version, Dice dice) {
    return switch (field.sort()) {
      case AMOUNT ->
          BigDecimal.valueOf(
              dice.below(4L << dice.index(11)) * VERSION_LIMIT
                  + Math.floorMod(seed + version * 1531L, VERSION_LIMIT),
              2);
      case DATE ->
          Instant.ofEpochSecond(
              openedSecond
                  + (long) version * SECONDS_PER_VERSION
                  + dice.below(SECONDS_PER_VERSION));
      case CODE -> field.codes().get(dice.index(1 + dice.index(field.codes().size())));
      case COUNT -> dice.below(10_000_000);
      case FLAG -> dice.percent(10);
      case TEXT -> Words.text(dice);
      case PARTY -> dice.pick(parties);
      case ADJUSTER -> adjuster;
    };
  }

  private Dice dice(Draw draw, int index) {
    return new Dice(seed, draw.name().hashCode(), index);
  }
}

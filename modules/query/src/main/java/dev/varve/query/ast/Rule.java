package dev.varve.query.ast;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Alternative bodies with the same parameters. Its bodies are added after it exists, as they may
 * use it.
 */
public final class Rule {

  public final String name;
  public final List<Body> bodies = new ArrayList<>();

  /** The parameters that a caller must bind. */
  public final BitSet required = new BitSet();

  private final Obstacles obstacles;
  private volatile @Nullable Boolean recursive;

  /** Takes the obstacles of its program, which all of that program's rules share. */
  public Rule(String name, Obstacles obstacles) {
    this.name = name;
    this.obstacles = obstacles;
  }

  /** Says why this rule cannot run with only these parameters known, or returns null if it can. */
  public @Nullable String obstacle(BitSet known) {
    return obstacles.of(
        this,
        known,
        () ->
            bodies.stream().flatMap(body -> Stream.ofNullable(obstacle(body, known))).findFirst());
  }

  /** Tells whether it uses itself, at any depth. Ask only once every rule has its bodies. */
  public boolean isRecursive() {
    Boolean known = recursive;
    if (known == null) {
      known = bodies.stream().anyMatch(body -> reachableFrom(body.clauses()).contains(this));
      recursive = known;
    }
    return known;
  }

  /** Returns the slots of a body that are bound when these parameters are. */
  public static BitSet slots(Body body, BitSet known) {
    BitSet slots = new BitSet();
    for (int i = known.nextSetBit(0); i >= 0; i = known.nextSetBit(i + 1)) {
      slots.set(body.head().get(i).slot());
    }
    return slots;
  }

  /** Returns every rule that these clauses use, at any depth, in the order first met. */
  public static Set<Rule> reachableFrom(List<Clause> clauses) {
    Set<Rule> found = new LinkedHashSet<>();
    Deque<Clause> left = new ArrayDeque<>(clauses);
    while (!left.isEmpty()) {
      if (left.remove() instanceof Clause.Use use && found.add(use.rule())) {
        use.rule().bodies.forEach(body -> left.addAll(body.clauses()));
      }
    }
    return found;
  }

  private @Nullable String obstacle(Body body, BitSet known) {
    for (int i = required.nextSetBit(0); i >= 0; i = required.nextSetBit(i + 1)) {
      if (!known.get(i)) {
        return "it requires " + body.head().get(i).name() + " to be bound";
      }
    }
    return body.obstacle(slots(body, known));
  }
}

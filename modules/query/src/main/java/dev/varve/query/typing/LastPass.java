package dev.varve.query.typing;

import dev.varve.query.ast.Body;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Rule;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds a query, as it is about to run, to one rule: two values meet only if they can be of one
 * type. It converts nothing and can only refuse, so a conversion that the {@link TypeChecker} has
 * missed is an error and not an empty answer.
 *
 * <p>It reads the rewritten clauses, the converted inputs and the schema, and never a plan. Each
 * body is gone through again until the shapes of all rules' parameters have stopped growing. For
 * one thread.
 */
public final class LastPass {
  private static final int BODY_BYTES = 512;

  /** A shape that only grows, with the bodies that rest on it. */
  final class Growing {
    private final Set<BodyShapes> readers = new LinkedHashSet<>();
    private Shape shape = Shape.NOTHING;

    Shape readBy(BodyShapes reader) {
      readers.add(reader);
      return shape;
    }

    void add(Shape more) {
      Shape grown = shape.or(more);
      if (!grown.equals(shape)) {
        shape = grown;
        waiting.addAll(readers);
      }
    }
  }

  /**
   * One parameter of a rule.
   *
   * @param values what the callers pass, or else what the bodies answer
   * @param met what the bodies hold a caller's value against. It has to suit only one of them
   */
  record Parameter(Growing values, Growing met) {}

  /** Where two shapes meet, with the constant if a comparison has one. */
  record Site(String clause, @Nullable Term constant, Meeting.Kind kind, Shape one, Shape other) {}

  private record Way(Rule rule, BitSet known) {}

  final Context context;

  /** As in a {@link Meeting}. */
  final Set<Object> excused = new HashSet<>();

  private final Map<Way, List<Parameter>> rules = new HashMap<>();
  private final List<BodyShapes> bodies = new ArrayList<>();
  private final SequencedSet<BodyShapes> waiting = new LinkedHashSet<>();

  private LastPass(Context context) {
    this.context = context;
  }

  /** Throws an invalid error that names the first clause whose sides can never meet. */
  public static void run(Context context, Body query, Arguments arguments) {
    LastPass pass = new LastPass(context);
    pass.add(query, arguments.shapes(), List.of(), new BitSet());
    while (!pass.waiting.isEmpty()) {
      pass.waiting.removeFirst().find();
    }
    pass.verify();
    context.budget().hold(-(pass.bodies.size() - 1L) * BODY_BYTES);
  }

  /** A rule may be used for several types, so its constant has to suit only one of them. */
  private void verify() {
    List<Site> sites = new ArrayList<>();
    bodies.forEach(body -> sites.addAll(body.sites()));
    for (Site site : sites) {
      if (!meets(site)
          && (site.constant == null
              || sites.stream()
                  .noneMatch(twin ->
                      site.clause.equals(twin.clause)
                          && site.constant.equals(twin.constant)
                          && meets(twin)))) {
        String cause =
            site.kind == Meeting.Kind.ORDER
                ? "cannot compare " + site.one.label() + " with "
                : site.one.label() + " is never ";
        throw SharedVariable.mismatch(
            "%s: %s%s: convert one of them first, with a function such as str, keyword, bigdec or entid"
                .formatted(site.clause, cause, site.other.label()));
      }
    }
  }

  private boolean meets(Site site) {
    context.budget().tick();
    return new Meeting(site.kind, false, excused).allows(site.one, site.other);
  }

  List<Parameter> parameters(Rule rule, BitSet known) {
    return rules.computeIfAbsent(
        new Way(rule, known),
        unused -> {
          List<Parameter> parameters =
              Stream.generate(() -> new Parameter(new Growing(), new Growing()))
                  .limit(rule.bodies.getFirst().head().size())
                  .toList();
          context.budget().hold((long) BODY_BYTES * rule.bodies.size());
          rule.bodies.forEach(body -> add(body, Map.of(), parameters, known));
          return parameters;
        });
  }

  private void add(
      Body body, Map<Term, Shape> arguments, List<Parameter> parameters, BitSet known) {
    bodies.add(new BodyShapes(this, body, arguments, parameters, known));
    waiting.add(bodies.getLast());
  }
}

package dev.varve.query.typing;

import dev.varve.model.Symbol;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Find;
import dev.varve.query.ast.Rule;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A parsed query with its rules, which any number of threads may run.
 *
 * @param flat the body as it is run, from the {@code Inliner}
 * @param bound the variables that the arguments bind
 * @param rules every rule that the body uses, at any depth
 * @param typed the query as it was last typed, which is the one part that changes
 */
public record Program(
    Find find,
    List<Input> inputs,
    Body body,
    Body flat,
    BitSet bound,
    Set<Rule> rules,
    AtomicReference<@Nullable TypedQuery> typed) {
  /** One entry of {@code :in}. A source, the rules and a pull pattern have only a name. */
  public record Input(Symbol name, @Nullable Binding binding) {}
}

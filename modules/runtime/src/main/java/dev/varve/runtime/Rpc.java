package dev.varve.runtime;

import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import java.util.EnumSet;
import java.util.Set;

/**
 * A kind of call between nodes.
 *
 * @param callers the roles that may make it, besides {@link Role#ADMIN}
 * @param needsFooting whether a reply must state its {@link Footing} once the log group has changed
 */
public record Rpc<Q, R>(
    String name, Set<Role> callers, Codec<Q> request, Codec<R> reply, boolean needsFooting) {
  public Rpc(String name, Set<Role> callers, Codec<Q> request, Codec<R> reply) {
    this(name, callers, request, reply, false);
  }

  /** Defines a call that only some roles may make. See {@link Codec#of} for the message types. */
  public static <Q, R> Rpc<Q, R> restricted(
      String name, Class<Q> request, Class<R> reply, Role... callers) {
    return new Rpc<>(name, EnumSet.of(Role.ADMIN, callers), Codec.of(request), Codec.of(reply));
  }

  /** Defines a call that every authenticated node may make. */
  public static <Q, R> Rpc<Q, R> open(String name, Class<Q> request, Class<R> reply) {
    return restricted(name, request, reply, Role.values());
  }

  public Rpc<Q, R> needingFooting(boolean needed) {
    return new Rpc<>(name, callers, request, reply, needed);
  }

  /** Tells whether a call failed because the node lacks it, as one of an earlier release may. */
  public boolean isNotServed(Throwable failure) {
    return String.valueOf(VarveException.from(failure).getMessage())
        .endsWith(" is not serving " + name);
  }
}

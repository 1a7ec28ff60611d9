package dev.varve.runtime;

import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import java.util.EnumSet;
import java.util.Set;

/**
 * A kind of call between nodes.
 *
 * @param callers the roles that may make it, besides {@link Role#ADMIN}
 */
public record Rpc<Q, R>(String name, Set<Role> callers, Codec<Q> request, Codec<R> reply) {
  /** Defines a call that only some roles may make. See {@link Codec#of} for the message types. */
  public static <Q, R> Rpc<Q, R> restricted(
      String name, Class<Q> request, Class<R> reply, Role... callers) {
    return new Rpc<>(name, EnumSet.of(Role.ADMIN, callers), Codec.of(request), Codec.of(reply));
  }

  /** Defines a call that every authenticated node may make. */
  public static <Q, R> Rpc<Q, R> open(String name, Class<Q> request, Class<R> reply) {
    return restricted(name, request, reply, Role.values());
  }

  /** Tells whether a call failed because the node does not serve it. */
  public boolean isNotServed(Throwable failure) {
    return String.valueOf(VarveException.from(failure).getMessage())
        .endsWith(" is not serving " + name);
  }
}

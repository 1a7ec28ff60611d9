package dev.varve.sim;

import dev.varve.runtime.Host;
import dev.varve.runtime.Network;
import dev.varve.tx.protocol.TxProtocol;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Has today's peer make its offers by the calls of release 0.5.0, as during an upgrade. */
final class EarlierPeer {
  /** Every call by which a simulated peer offers a write. */
  static final List<String> OFFERS =
      List.of(TxProtocol.SEND.name(), TxProtocol.OFFER.name(), TxProtocol.FORWARDED.name());

  private EarlierPeer() {}

  static Host on(Host host) {
    Network network =
        proxy(
            Network.class,
            (_, method, given) -> {
              if (given != null && given.length == 4 && given[2] instanceof TxProtocol.Sent sent) {
                Long attempt = sent.attempt();
                given[1] = attempt == null ? TxProtocol.OFFER : TxProtocol.FORWARDED;
                given[2] =
                    attempt == null
                        ? sent.offer()
                        : new TxProtocol.Forwarded(
                            new TxProtocol.Relayed(sent.offer(), attempt, null), 0, null);
              }
              return passOn(method, host.network(), given);
            });
    return proxy(
        Host.class,
        (_, method, given) ->
            method.getName().equals("network") ? network : passOn(method, host, given));
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static @Nullable Object passOn(Method method, Object target, Object @Nullable [] given)
      throws Throwable {
    try {
      return method.invoke(target, given);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}

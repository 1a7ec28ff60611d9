package dev.varve.runtime.net;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * Looks host names up on threads of its own, since the system's resolver blocks for as long as it
 * likes. Thread-safe.
 *
 * <p>A name has one look-up at a time. If that is slow or fails, the name's last address is used.
 * An address that is out of date does no harm, because each connection proves whom it reached.
 */
final class NameResolver implements AutoCloseable {
  /** How long a name that has an earlier address waits for a fresh one. */
  private static final Duration PATIENCE = Duration.ofMillis(50);

  /** The blocking look-up. */
  interface Names {
    InetAddress lookUp(String host) throws UnknownHostException;
  }

  private final Names names;
  private final ExecutorService threads;

  // Guarded by this.
  private final Map<String, InetAddress> known = new HashMap<>();
  private final Map<String, CompletableFuture<InetAddress>> running = new HashMap<>();

  NameResolver(Names names, ThreadFactory threads) {
    this.names = names;
    this.threads = Executors.newCachedThreadPool(threads);
  }

  synchronized CompletableFuture<InetAddress> resolve(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      return CompletableFuture.completedFuture(literal);
    }
    if (threads.isShutdown()) {
      return CompletableFuture.failedFuture(new UnknownHostException("the node has stopped"));
    }
    return running.computeIfAbsent(host, this::start);
  }

  @Override
  public synchronized void close() {
    threads.shutdownNow();
  }

  private CompletableFuture<InetAddress> start(String host) {
    CompletableFuture<InetAddress> lookUp = new CompletableFuture<>();
    threads.execute(() -> {
      try {
        InetAddress found = names.lookUp(host);
        synchronized (this) {
          known.put(host, found);
          running.remove(host);
        }
        lookUp.complete(found);
      } catch (UnknownHostException | RuntimeException e) {
        synchronized (this) {
          running.remove(host);
        }
        lookUp.completeExceptionally(e);
      }
    });
    InetAddress last = known.get(host);
    return last == null
        ? lookUp
        : lookUp
            .exceptionally(unused -> last)
            .completeOnTimeout(last, PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
  }
}

package dev.varve.simhost;

import dev.varve.model.ByteReader;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Address;
import dev.varve.runtime.Dispatcher;
import dev.varve.runtime.Era;
import dev.varve.runtime.Network;
import dev.varve.runtime.Refusal;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The links between hosts, and their faults. A message that is lost or cut off shows only as a
 * time-out. Messages on a link keep their order unless {@link #reorder} is set.
 */
public final class SimNetwork {
  /** A request, or the reply to one, between two named hosts. */
  public record Message(String from, String to, String rpc, boolean reply) {}

  /** Sees calls of one kind as they leave their sender, whether or not they arrive. */
  public interface Watcher {
    /** Takes a request, and then the request again with its reply, if that is no error. */
    void saw(Message message, Object request, @Nullable Object reply);
  }

  /** Catches chosen messages as they are sent, until it is closed. */
  public final class Trap implements AutoCloseable {
    private final Predicate<Message> chosen;
    private final boolean keep;
    private final List<Runnable> held = new ArrayList<>();
    private int caught;

    private Trap(Predicate<Message> chosen, boolean keep) {
      this.chosen = chosen;
      this.keep = keep;
      traps.add(this);
    }

    public int caught() {
      return caught;
    }

    /** Catches no more, but keeps holding what it has. */
    public void disarm() {
      traps.remove(this);
    }

    /** Catches no more, and sends on whatever was held, even if its sender has since died. */
    @Override
    public void close() {
      disarm();
      held.forEach(Runnable::run);
      held.clear();
    }
  }

  private static final class Link {
    boolean cut;
    long freeNs = Long.MIN_VALUE;
    long lastArrivalNs;
  }

  /** Holds a process to an era, which it can then end. The network does not enforce it. */
  public static void holdTo(SimHost host, Era era) {
    ((Endpoint) host.network()).era = era;
  }

  /** A host's view of the network. */
  final class Endpoint implements Network {
    private final SimHost host;
    private final Dispatcher dispatcher;
    private final Set<Runnable> unanswered = new LinkedHashSet<>();
    private boolean silent;
    private Era era = Era.ANY;

    private Endpoint(SimHost host) {
      this.host = host;
      dispatcher = new Dispatcher(host);
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
      dispatcher.serve(rpc, handler);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, Rpc<Q, R> rpc, Q request, Duration timeout) {
      byte[] bytes = rpc.request().encode(request);
      if (bytes.length > MAX_MESSAGE) {
        return CompletableFuture.failedFuture(
            new VarveException(ErrorCode.TOO_LARGE, rpc.name() + " would take " + bytes.length));
      }
      Call<R> call = new Call<>(this, to, rpc, bytes, timeout);
      if (host.alive()) {
        call.watch(request);
        call.send();
      }
      return call.result;
    }

    @Override
    public Era era() {
      return era;
    }

    /** Nodes whose names end alike share a machine, though they fail apart. */
    @Override
    public boolean isLocal(Address address) {
      return address.host().endsWith(host.name().substring(host.name().length() - 1));
    }

    void detach(boolean closeConnections) {
      silent = !closeConnections;
      if (closeConnections) {
        unanswered.forEach(Runnable::run);
      }
      unanswered.clear();
    }
  }

  private final class Call<R> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    private final SimHost caller;
    private final Dispatcher replies;
    private final long accessVersion;
    private final Address to;
    private final Rpc<?, R> rpc;
    private final byte[] request;
    private final Timer timer;
    private BiConsumer<Endpoint, byte[]> onReply = (_, _) -> {};

    Call(Endpoint from, Address to, Rpc<?, R> rpc, byte[] request, Duration timeout) {
      this.caller = from.host;
      this.replies = from.dispatcher;
      this.accessVersion = AccessVersion.of(caller).heard();
      this.to = to;
      this.rpc = rpc;
      this.request = request;
      timer = caller.schedule(timeout, () -> fail(ErrorCode.UNKNOWN_OUTCOME, "timed out"));
    }

    private void fail(ErrorCode code, String why) {
      result.completeExceptionally(new VarveException(code, rpc.name() + " to " + to + " " + why));
    }

    void watch(Object sent) {
      Watcher watcher = watchers.get(rpc.name());
      if (watcher != null) {
        watcher.saw(new Message(caller.name(), to.toString(), rpc.name(), false), sent, null);
        onReply =
            (callee, outcome) -> {
              CompletableFuture<R> reply = new CompletableFuture<>();
              callee.dispatcher.complete(reply, rpc, new ByteReader(outcome));
              if (!reply.isCompletedExceptionally()) {
                watcher.saw(
                    new Message(callee.host.name(), caller.name(), rpc.name(), true),
                    sent,
                    reply.join());
              }
            };
      }
    }

    void send() {
      Endpoint callee = listeners.get(to.place());
      String name = callee == null ? to.toString() : callee.host.name();
      transmit(new Message(caller.name(), name, rpc.name(), false), request, () -> arrive(name));
    }

    private void arrive(String name) {
      Endpoint callee = listeners.get(to.place());
      if (callee == null || (!callee.host.alive() && !callee.silent)) {
        answer(
            name,
            NOTHING,
            () ->
                result.completeExceptionally(
                    Refusal.failure(rpc.name() + " to " + to + " was refused")));
      } else if (callee.host.alive()) {
        try {
          to.checkReached(callee.host.identity);
        } catch (VarveException e) {
          answer(name, NOTHING, () -> result.completeExceptionally(e));
          return;
        }
        Runnable hangUp =
            () -> answer(name, NOTHING, () -> fail(ErrorCode.UNKNOWN_OUTCOME, "was cut short"));
        callee.unanswered.add(hangUp);
        scheduler.after(0, callee.host, () -> handle(callee, hangUp));
      }
    }

    private void handle(Endpoint callee, Runnable hangUp) {
      callee.dispatcher.tell(caller.identity, accessVersion);
      callee
          .dispatcher
          .dispatch(caller.identity, rpc.name(), request)
          .thenAccept(outcome -> {
            if (callee.unanswered.remove(hangUp)) {
              onReply.accept(callee, outcome);
              answer(
                  callee.host.name(),
                  outcome,
                  () -> replies.complete(result, rpc, new ByteReader(outcome)));
            }
          });
    }

    private void answer(String from, byte[] bytes, Runnable deliver) {
      transmit(
          new Message(from, caller.name(), rpc.name(), true),
          bytes,
          () ->
              scheduler.after(
                  0,
                  caller,
                  () -> {
                    timer.cancel();
                    deliver.run();
                  }));
    }
  }

  private static final byte[] NOTHING = {};

  private final Scheduler scheduler;
  private final Map<Address, Endpoint> listeners = new HashMap<>();
  private final Map<String, Map<String, Link>> links = new HashMap<>();
  private final Set<String> isolated = new HashSet<>();
  private final List<Trap> traps = new ArrayList<>();
  private final Map<String, Long> calls = new HashMap<>();
  private final Map<String, Watcher> watchers = new HashMap<>();
  private long minDelayNs = 300_000;
  private long maxDelayNs = 900_000;
  private BiFunction<String, String, Duration> distance = (_, _) -> Duration.ZERO;
  private final Map<String, Long> limits = new HashMap<>();
  private double loss;
  private boolean reorder;

  SimNetwork(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Sets the range of one-way delays. It starts as 0.3 to 0.9 ms. */
  public void delay(Duration min, Duration max) {
    minDelayNs = min.toNanos();
    maxDelayNs = max.toNanos();
  }

  /** Adds to each message's delay a fixed time, which its sender and its receiver decide. */
  public void distance(BiFunction<String, String, Duration> oneWay) {
    distance = oneWay;
  }

  /** Limits what a host can send to each of the others. */
  public void limit(String name, long bytesPerSecond) {
    limits.put(name, bytesPerSecond);
  }

  /** Sets the chance that each message is lost. */
  public void loss(double chance) {
    loss = chance;
  }

  /** Sets whether a message may overtake another on the same link. */
  public void reorder(boolean allowed) {
    reorder = allowed;
  }

  /** Loses everything that one host sends to another. */
  public void cut(String from, String to) {
    link(from, to).cut = true;
  }

  /** Cuts both ways between two groups of hosts. */
  public void partition(Collection<String> side, Collection<String> otherSide) {
    for (String a : side) {
      for (String b : otherSide) {
        cut(a, b);
        cut(b, a);
      }
    }
  }

  /** Cuts both ways between a host and every other. */
  public void isolate(String name) {
    isolated.add(name);
  }

  /** Mends every cut. Loss, delay and traps stay as they are. */
  public void heal() {
    isolated.clear();
    links.values().forEach(from -> from.values().forEach(link -> link.cut = false));
  }

  public Trap hold(Predicate<Message> chosen) {
    return new Trap(chosen, true);
  }

  public Trap drop(Predicate<Message> chosen) {
    return new Trap(chosen, false);
  }

  /** Sets the one watcher of a kind of call. */
  public void watch(String rpc, Watcher watcher) {
    watchers.put(rpc, watcher);
  }

  /** Chooses the requests of one kind of call. */
  public static Predicate<Message> requests(String rpc) {
    return message -> !message.reply() && message.rpc().equals(rpc);
  }

  /** Chooses the replies to one kind of call. */
  public static Predicate<Message> replies(String rpc) {
    return message -> message.reply() && message.rpc().equals(rpc);
  }

  /** Returns how many requests of each kind have been sent. */
  public Map<String, Long> calls() {
    return new TreeMap<>(calls);
  }

  Endpoint attach(SimHost host, @Nullable Address address) {
    Endpoint endpoint = new Endpoint(host);
    if (address != null) {
      listeners.put(address.place(), endpoint);
    }
    return endpoint;
  }

  private Link link(String from, String to) {
    return links.computeIfAbsent(from, _ -> new HashMap<>()).computeIfAbsent(to, _ -> new Link());
  }

  private void transmit(Message message, byte[] bytes, Runnable arrive) {
    scheduler.record(31L * message.rpc().hashCode() + Arrays.hashCode(bytes));
    if (!message.reply()) {
      calls.merge(message.rpc(), 1L, Long::sum);
    }
    for (Trap trap : traps) {
      if (trap.chosen.test(message)) {
        trap.caught++;
        if (trap.keep) {
          trap.held.add(() -> carry(message, bytes.length, arrive));
        }
        return;
      }
    }
    carry(message, bytes.length, arrive);
  }

  private void carry(Message message, int size, Runnable arrive) {
    Link link = link(message.from(), message.to());
    boolean cut = link.cut || isolated.contains(message.from()) || isolated.contains(message.to());
    boolean lost = cut || (loss > 0 && scheduler.random.nextDouble() < loss);
    if (lost && !message.from().equals(message.to())) {
      return;
    }
    long sentNs = scheduler.nowNs();
    Long bytesPerSecond = limits.get(message.from());
    if (bytesPerSecond != null) {
      sentNs = Math.max(sentNs, link.freeNs) + size * 1_000_000_000L / bytesPerSecond;
      link.freeNs = sentNs;
    }
    long arrivalNs = sentNs + scheduler.random.nextLong(minDelayNs, maxDelayNs + 1);
    arrivalNs += distance.apply(message.from(), message.to()).toNanos();
    if (!reorder) {
      arrivalNs = Math.max(arrivalNs, link.lastArrivalNs);
      link.lastArrivalNs = arrivalNs;
    }
    scheduler.after(arrivalNs - scheduler.nowNs(), null, arrive);
  }
}

package dev.varve.simhost;

import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import dev.varve.runtime.Timer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Hosts, their network and their disks, in virtual time, all decided by one seed.
 *
 * <p>Everything runs on the test's thread, one event at a time, and only inside {@link #await},
 * {@link #run}, {@link #runFor}, {@link #runUntil} or a host's own {@code await}. Computing takes
 * no virtual time. Fibers share that thread's {@code ThreadLocal}s.
 *
 * <p>Those methods throw an {@link AssertionError} that names the seed if a handler or timer blocks
 * or throws, a loop's task throws, a spawned task throws an {@link Error}, or a wait never ends.
 */
public final class SimWorld {
  private final Scheduler scheduler;
  private final SimNetwork network;
  private final RandomGenerator random;
  private final Map<String, SimHost> hosts = new HashMap<>();
  private final Map<String, SimDisk> disks = new HashMap<>();
  private final SimHost tester;

  public SimWorld(long seed) {
    scheduler = new Scheduler(seed);
    network = new SimNetwork(scheduler);
    random = scheduler.random.split();
    tester = host("(test)", Role.ADMIN);
  }

  /** Starts a process, on the disk of any earlier one of that name, which is killed if need be. */
  public SimHost host(String name, Role role, @Nullable Address address) {
    return host(new Network.Caller(name, role), address);
  }

  /** As {@link #host(String, Role, Address)}, for a process that others see as this caller. */
  public SimHost host(Network.Caller self, @Nullable Address address) {
    String name = self.name();
    SimHost earlier = hosts.get(name);
    if (earlier != null) {
      earlier.kill();
    }
    SimHost host = new SimHost(scheduler, network, disk(name), self, address);
    hosts.put(name, host);
    return host;
  }

  /** Starts a process that listens nowhere. */
  public SimHost host(String name, Role role) {
    return host(name, role, null);
  }

  public SimHost host(Cluster.Node node) {
    return host(node.name(), node.role(), node.address());
  }

  public SimNetwork network() {
    return network;
  }

  public SimDisk disk(String hostName) {
    return disks.computeIfAbsent(hostName, _ -> new SimDisk(scheduler));
  }

  /** Returns a generator for the test's own choices. */
  public RandomGenerator random() {
    return random;
  }

  /** Waits for a future as {@link Host#await} does, from the test's thread or a fiber. */
  public <T> T await(CompletableFuture<T> future) {
    return tester.await(future);
  }

  /** Starts blocking code on a fiber that no fault touches. */
  public <T> CompletableFuture<T> spawn(Callable<T> task) {
    return tester.spawn(task);
  }

  /** Runs blocking code on a fiber, and the world until that is done. */
  public <T> T run(Callable<T> task) {
    return await(spawn(task));
  }

  public void runFor(Duration time) {
    scheduler.advance(() -> false, time);
  }

  /** Runs until a condition holds, which is checked after every event and must not block. */
  public void runUntil(BooleanSupplier done, Duration limit) {
    scheduler.runUntil(done, limit);
  }

  public void runUntil(BooleanSupplier done) {
    runUntil(done, scheduler.patience);
  }

  /** Sets how long a wait with no limit of its own may take. It starts as ten minutes. */
  public void patience(Duration limit) {
    scheduler.patience = limit;
  }

  /** Makes a thread that is woken wait, now and then, while the rest of its process goes on. */
  public void stalls(double chance, Duration longest) {
    scheduler.stallChance = chance;
    scheduler.maxStallNs = longest.toNanos();
  }

  /** Schedules an action, such as a fault, that belongs to no host and must not block. */
  public Timer schedule(Duration delay, Runnable action) {
    return scheduler.after(delay.toNanos(), null, action);
  }

  /** Adds a check that runs after every event and must not block. */
  public void afterEachStep(Runnable invariant) {
    scheduler.hooks.add(invariant);
  }

  public Duration elapsed() {
    return Duration.ofNanos(scheduler.nowNs());
  }

  public long steps() {
    return scheduler.steps();
  }

  /** Returns a hash of when every event ran and of every message. A replay gives the same. */
  public long traceHash() {
    return scheduler.trace();
  }
}

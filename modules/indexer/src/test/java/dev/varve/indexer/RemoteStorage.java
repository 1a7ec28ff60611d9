package dev.varve.indexer;

import dev.varve.index.root.Catalog;
import dev.varve.model.Batch;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.LogStore;
import dev.varve.storage.LogWriter;
import dev.varve.storage.Refs;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** A host's view of in-memory storage through the simulated network, a named call a method. */
final class RemoteStorage implements LogStore, Refs, SegmentStore {
  private static final Address ADDRESS = new Address("storage", 1);
  private static final Codec<Long> NUMBER = Codec.of(Long.class);

  private final Rig rig;
  private final Host host;

  RemoteStorage(Rig rig, Host host) {
    this.rig = rig;
    this.host = host;
  }

  static SimHost server(SimWorld world) {
    return world.host("storage", Role.STORAGE, ADDRESS);
  }

  /** Only the call's number travels. The server looks up what to do. */
  private <T> CompletableFuture<T> call(String name, Supplier<CompletableFuture<T>> action) {
    Rpc<Long, Long> rpc = new Rpc<>(name, Set.of(Role.values()), NUMBER, NUMBER);
    AtomicReference<T> result = new AtomicReference<>();
    rig.calls.add(() -> action.get().thenAccept(result::set));
    rig.server
        .network()
        .serve(
            rpc,
            (_, number) -> rig.calls.set(number.intValue(), null).get().thenApply(_ -> number));
    return host.network()
        .call(ADDRESS, rpc, rig.calls.size() - 1L, Duration.ofMillis(200))
        .thenApply(_ -> result.get());
  }

  @Override
  public CompletableFuture<LogWriter> acquire(String writer, boolean force) {
    throw new AssertionError("an indexer never writes to the log");
  }

  @Override
  public CompletableFuture<Unit> trim(long t) {
    return call("trim", () -> rig.changing(() -> rig.log.trim(t)));
  }

  @Override
  public CompletableFuture<Batch> read(long afterT, int maxBytes) {
    return call("tail", () -> rig.log.read(afterT, maxBytes));
  }

  @Override
  public CompletableFuture<Ref> read(String name) {
    return call("ref", () -> rig.refs.read(name));
  }

  @Override
  public CompletableFuture<List<BlockRequest.Reply>> read(
      List<BlockRequest> requests, Priority priority) {
    requests.forEach(request -> rig.jobsRead.add(request.segment().job()));
    return call("blocks", () -> rig.segments.read(requests, priority));
  }

  @Override
  public CompletableFuture<Ref> peek(String name) {
    return call(
        "peek",
        () ->
            rig.staleRef == null
                ? rig.refs.peek(name)
                : CompletableFuture.completedFuture(rig.staleRef));
  }

  @Override
  public CompletableFuture<Boolean> replace(String name, Ref expected, byte[] bytes) {
    return call("set", () -> rig.refs.replace(name, expected, bytes));
  }

  @Override
  public CompletableFuture<Boolean> compareAndSet(String name, long version, byte[] bytes) {
    if (!name.equals(Catalog.REF)) {
      return call("set", () -> rig.refs.compareAndSet(name, version, bytes));
    }
    long t = Catalog.decode(new Ref(version, bytes)).log().lastT();
    return call(
        t > rig.catalog().log().lastT() ? "publish" : "swap",
        () -> rig.changing(() -> rig.refs.compareAndSet(name, version, bytes)));
  }

  @Override
  public CompletableFuture<Unit> put(SegmentId id, List<Block> blocks) {
    return host.delay(
            rig.putTime.get().plus(rig.extraPutTime.getOrDefault(host.name(), Duration.ZERO)))
        .thenCompose(_ -> call("put", () -> rig.segments.put(id, rig.damage.apply(id, blocks))));
  }

  @Override
  public CompletableFuture<Boolean> fullyCopied(List<SegmentId> ids) {
    return call(
        "copied", () -> rig.segments.fullyCopied(ids).thenApply(found -> found && rig.copying));
  }

  @Override
  public CompletableFuture<Boolean> mustDoWithTwoCopies(List<SegmentId> ids) {
    return CompletableFuture.completedFuture(rig.filling);
  }

  @Override
  public CompletableFuture<Boolean> checkCopies(List<SegmentId> ids) {
    rig.checked.addAll(ids);
    return CompletableFuture.completedFuture(rig.sound);
  }

  @Override
  public CompletableFuture<List<SegmentId>> unseen(List<SegmentId> ids) {
    return call("unseen", () -> rig.segments.unseen(ids));
  }

  @Override
  public CompletableFuture<List<SegmentId.Job>> jobs() {
    return call("jobs", rig.segments::jobs);
  }

  @Override
  public CompletableFuture<Unit> delete(List<SegmentId.Job> jobs) {
    return call("delete", () -> rig.changing(() -> rig.segments.delete(jobs)));
  }
}

import dev.varve.api.*;
import dev.varve.model.*;
import dev.varve.peer.Varve;

/**
 * java -cp varve.jar Storm.java D SECONDS SWAPPERS RATE PID...
 *
 * <p>Writes RATE keyed transactions a second, as over HTTP, while SWAPPERS clients race to swap one
 * value, each time under a new key. Prints outcomes, latencies and the processes' processor time.
 */
void main(String[] args) throws Exception {
  int seconds = Integer.parseInt(args[1]);
  int rate = Integer.parseInt(args[3]);
  Connection varve = Varve.connect(Path.of(args[0]));
  varve.transact(
      "[{:db/ident :r/k :db/valueType :long :db/cardinality :one :db/unique :identity}"
          + " {:db/ident :r/v :db/valueType :long :db/cardinality :one}]");
  varve.transact("[{:r/k -1 :r/v 0}]");
  Sender sender = new Sender(null, null, null, Duration.ZERO, 0L);
  Function<Object, CompletableFuture<TxResult>> send =
      operation ->
          varve.transactFor(
              sender,
              TxRequest.of(List.of(operation)).withKey("k" + ThreadLocalRandom.current().nextLong()),
              Duration.ofSeconds(10));
  Map<String, LongAdder> outcomes = new ConcurrentSkipListMap<>();
  BiConsumer<String, Throwable> count =
      (kind, e) ->
          outcomes
              .computeIfAbsent(
                  kind + (e == null ? " saved" : " " + VarveException.from(e).code()),
                  _ -> new LongAdder())
              .increment();
  AtomicLong value = new AtomicLong();
  for (int i = Integer.parseInt(args[2]); i > 0; i--) {
    Thread.startVirtualThread(() -> {
      while (true) {
        long old = value.get();
        Throwable failure =
            send.apply(List.of("db/cas", List.of("r/k", -1L), "r/v", old, old + 1))
                .handle((_, e) -> e)
                .join();
        value.accumulateAndGet(failure == null ? old + 1 : 0, Math::max);
        count.accept("swap", failure);
      }
    });
  }
  List<ProcessHandle> nodes =
      Stream.of(args).skip(4).map(pid -> ProcessHandle.of(Long.parseLong(pid)).get()).toList();
  Supplier<long[]> cpu =
      () -> nodes.stream().mapToLong(n -> n.info().totalCpuDuration().get().toMillis()).toArray();
  for (String half : List.of("warm-up", "measured")) {
    outcomes.clear();
    long[] before = cpu.get();
    long[] waits = new long[rate * seconds];
    CountDownLatch left = new CountDownLatch(waits.length);
    long start = System.nanoTime();
    for (int i = 0; i < waits.length; i++) {
      int n = i;
      long due = start + i * 1_000_000_000L / rate;
      LockSupport.parkNanos(due - System.nanoTime());
      send.apply(Map.of("r/k", i % 1000L, "r/v", due))
          .whenComplete((_, e) -> {
            waits[n] = (System.nanoTime() - due) / 1000;
            count.accept("other", e);
            left.countDown();
          });
    }
    left.await();
    long[] used = cpu.get();
    Arrays.setAll(used, i -> used[i] - before[i]);
    Arrays.sort(waits);
    System.out.printf(
        "%s: %s p50 %.1f ms, p99 %.1f ms, cpu ms %s%n",
        half,
        outcomes,
        waits[waits.length / 2] / 1e3,
        waits[waits.length * 99 / 100] / 1e3,
        Arrays.toString(used));
  }
  System.exit(0);
}

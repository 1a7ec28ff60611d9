# C360. A simulated fiber took a monitor away, and the tests' JVM crashed

**Found by** two whole runs of the `audit` lane. Temurin 25.0.3 ended with SIGSEGV in the optimized code of `RunOpener.keep`, as it left that method's monitor with an empty lock stack.

**Cause.** `keep` fetched manifests with its monitor held, and a backup's reader blocks. When the test's own thread blocks, it runs the simulated world, and so its fibers.
Since JDK 24, a continuation that yields takes its thread's whole lock stack along. That is right for a virtual thread, whose carrier holds nothing. Here it took the test's monitor.
The interpreter let that pass, and the optimized code crashed. So the failure came only late in a long run.

Twenty lines with no Varve in them crash in the same way: a synchronized method runs a bare `Continuation` that yields now and then. Nodes use no bare continuation, so none could meet it.

The same change of the JDK had silently ended the simulation's check that no fiber blocks with a monitor held. That check had no test. Once it was back, it found one more place: `verify` announced a stage with a lock held.

**Fix.** `RunOpener` fetches outside its lock. The modules that test on the simulated host, and `bin/simulate`, run with `-XX:LockingMode=1`, in which monitors stay with their frames, and two cases of `SimWorldTest` hold both properties.
The flag also pins virtual threads, which failed `LogMemoryTest`, so the tests of real servers do without it. It is deprecated. On a JDK without it those two fail, and fibers will then need threads of their own.

**Wrong guesses.** The first crash was taken for chance, and the second for a fault of the compiler.

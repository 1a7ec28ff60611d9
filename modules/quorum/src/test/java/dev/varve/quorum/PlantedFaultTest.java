package dev.varve.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.VarveException;
import dev.varve.quorum.protocol.Damage;
import dev.varve.quorum.protocol.Mark;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.quorum.protocol.Protocol.Report;
import dev.varve.quorum.protocol.Protocol.Vote;
import dev.varve.quorum.protocol.Stamp;
import dev.varve.runtime.Address;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Network;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Subverts one safety check from outside, and expects the simulation to name a broken invariant.
 */
class PlantedFaultTest {
  private interface Tamper {
    @Nullable Object apply(Object[] arguments, Callable<@Nullable Object> real) throws Exception;
  }

  @Test
  void syncsThatNeverDoAnything() {
    caught(host -> syncingFor(0, host));
  }

  @Test
  void syncsThatSoonDoNothing() {
    caught(host -> syncingFor(500_000_000, host));
  }

  private static Host syncingFor(long ns, Host host) {
    long fromNs = host.nowNs() + ns;
    Tamper skip = (_, real) -> host.nowNs() - fromNs < 0 ? real.call() : null;
    return after(
        Host.class,
        host,
        "disk",
        disk ->
            after(
                Disk.class,
                (Disk) disk,
                "create",
                file -> around(Disk.OpenFile.class, (Disk.OpenFile) file, "sync", skip)));
  }

  @Test
  void fencedAppendsThatPassForAccepted() {
    caught(
        rewritingVotes((request, vote) -> {
          if (request instanceof Protocol.Append(var beat, var record)
              && vote.verdict() == Protocol.Verdict.FENCED) {
            return new Vote(
                vote.stamp(), Protocol.Verdict.GRANTED, beat.claim().epoch(), record.mark());
          }
          return new Vote(vote.stamp(), vote.verdict(), 0, vote.mark());
        }));
  }

  @Test
  void votesThatHideRestarts() {
    caught(
        rewritingVotes((_, vote) -> {
          Stamp stamp = vote.stamp();
          Stamp blank = new Stamp(stamp.node(), stamp.voting(), stamp.group(), Map.of());
          return new Vote(blank, vote.verdict(), vote.promised(), vote.mark());
        }));
  }

  @Test
  void membersThatVoteOnAnOldDisk() {
    caught(host ->
        calls(
            host,
            (arguments, real) -> {
              if (!(arguments[2] instanceof Stamp own) || own.voting()) {
                return real.call();
              }
              String asked = ((Address) arguments[0]).host();
              Stamp forged = new Stamp(asked, true, own.group(), own.incarnations());
              return CompletableFuture.completedFuture(
                  new Report(
                      forged,
                      0,
                      Mark.ORIGIN,
                      Mark.ORIGIN,
                      0,
                      Map.of(),
                      Damage.NONE,
                      false,
                      null,
                      host.wallMicros(),
                      null));
            }));
  }

  /** Every sixth seed is a fixed group of three, which is the quickest to run. */
  private static void caught(UnaryOperator<Host> plant) {
    OptionalLong seed =
        LongStream.range(0, 100)
            .map(n -> 6 * n)
            .filter(n -> breaksAnInvariant(n, plant))
            .findFirst();
    assertThat(seed).isPresent();
    // Without the plant the same seed must pass, or something else was caught.
    SimulationTest.simulate(seed.getAsLong(), UnaryOperator.identity());
  }

  /** A run that only fails to make progress does not count. */
  private static boolean breaksAnInvariant(long seed, UnaryOperator<Host> plant) {
    try {
      SimulationTest.simulate(seed, plant);
      return false;
    } catch (AssertionError | VarveException e) {
      return String.valueOf(e.getMessage()).contains(" is broken at ");
    }
  }

  private static UnaryOperator<Host> rewritingVotes(BiFunction<Object, Vote, Vote> rewrite) {
    return host ->
        calls(
            host,
            (arguments, real) ->
                ((CompletableFuture<?>) Objects.requireNonNull(real.call()))
                    .thenApply(reply ->
                        reply instanceof Vote vote ? rewrite.apply(arguments[2], vote) : reply));
  }

  private static Host calls(Host host, Tamper tamper) {
    return after(
        Host.class,
        host,
        "network",
        network -> around(Network.class, (Network) network, "call", tamper));
  }

  private static <T> T after(Class<T> type, T real, String name, UnaryOperator<Object> wrap) {
    return around(type, real, name, (_, call) -> wrap.apply(Objects.requireNonNull(call.call())));
  }

  private static <T> T around(Class<T> type, T real, String name, Tamper tamper) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              try {
                return method.getName().equals(name)
                    ? tamper.apply(arguments, () -> method.invoke(real, arguments))
                    : method.invoke(real, arguments);
              } catch (InvocationTargetException e) {
                throw Objects.requireNonNull(e.getCause());
              }
            }));
  }
}

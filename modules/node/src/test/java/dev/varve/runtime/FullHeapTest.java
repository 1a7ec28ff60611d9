package dev.varve.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.codec.Codec;
import dev.varve.node.CertificateAuthority;
import dev.varve.runtime.flow.Polling;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.runtime.system.SystemHost;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An application may outlast its full heap, and so must the threads of the peer inside it. */
@Timeout(120)
class FullHeapTest {
  private static final Rpc<Unit, String> ASK = Rpc.open("ask", Unit.class, String.class);
  private static final Duration PATIENT = Duration.ofSeconds(30);
  private static final Address NOWHERE = new Address("peer", 1);

  private final Cluster cluster = new Cluster(UUID.randomUUID(), List.of());

  @Test
  void callsGoOnAfterTheirNetworkThreadRanOutOfMemory() throws IOException {
    CertificateAuthority authority = CertificateAuthority.create();
    Address address;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", free.getLocalPort(), "server");
    }
    Credentials serving = authority.issue("server", Role.STORAGE, List.of());
    Credentials calling = authority.issue("client", Role.PEER, List.of());
    try (Host server = SystemHost.start("server", cluster, address, null, serving);
        Host client = SystemHost.start("client", cluster, null, null, calling)) {
      CompletableFuture<EventExecutor> loop = new CompletableFuture<>();
      server
          .network()
          .serve(
              ASK,
              (_, _) -> {
                loop.complete(ThreadExecutorMap.currentExecutor());
                return CompletableFuture.completedFuture("here");
              });
      Codec<String> tooLarge =
          Codec.of(
              ASK.reply()::write,
              _ -> {
                throw new OutOfMemoryError() {
                  @Override
                  public String getMessage() {
                    throw this;
                  }
                };
              });
      Rpc<Unit, String> askTooMuch = new Rpc<>(ASK.name(), ASK.callers(), ASK.request(), tooLarge);

      assertThat(client.network().call(address, askTooMuch, Unit.UNIT, Duration.ofDays(1)))
          .failsWithin(PATIENT)
          .withThrowableThat()
          .withMessageContaining("the heap was full");
      failOnce((IoEventLoop) client.await(loop));

      for (int i = 0; i < 3; i++) {
        assertThat(client.network().call(address, ASK, Unit.UNIT, PATIENT))
            .succeedsWithin(PATIENT)
            .isEqualTo("here");
      }
      // The calls would also succeed over a new connection, on another loop.
      assertThat(client.await(loop).submit(() -> "alive")).succeedsWithin(PATIENT);
      assertThat(client.await(loop).isShuttingDown()).isFalse();
    }
  }

  @Test
  void pollingGoesOnAfterAQuestionRanOutOfMemory() {
    try (Host host = new LocalNetwork().host("peer", Role.PEER, NOWHERE, null)) {
      AtomicInteger asked = new AtomicInteger();
      CompletableFuture<Unit> third = new CompletableFuture<>();
      Polling.start(
          host,
          () -> Duration.ofMillis(1),
          () -> !third.isDone(),
          () -> {
            switch (asked.incrementAndGet()) {
              case 1 -> throw new OutOfMemoryError("as if");
              case 3 -> third.complete(Unit.UNIT);
              default -> {}
            }
            return Unit.done();
          });

      assertThat(third).succeedsWithin(PATIENT);
    }
  }

  @Test
  void aRepeatedTaskGoesOnThoughItsErrorCannotEvenBeLogged() throws InterruptedException {
    try (Host host = new LocalNetwork().host("peer", Role.PEER, NOWHERE, null);
        Loop loop = host.newLoop("steps")) {
      CountDownLatch steps = new CountDownLatch(3);
      loop.repeat(() -> {
        steps.countDown();
        if (steps.getCount() > 0) {
          throw new OutOfMemoryError() {
            @Override
            public String getMessage() {
              throw new OutOfMemoryError("as if");
            }
          };
        }
      });

      assertThat(steps.await(PATIENT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    }
  }

  /** Has the error thrown where the loop handles its sockets, outside of any task. */
  private static void failOnce(IoEventLoop loop) throws IOException {
    CompletableFuture<Unit> thrown = new CompletableFuture<>();
    FileDescriptor writable = Native.newEventFd();
    try {
      loop.register(
              new EpollIoHandle() {
                @Override
                public FileDescriptor fd() {
                  return writable;
                }

                @Override
                public void handle(IoRegistration registration, IoEvent event) {
                  registration.cancel();
                  thrown.complete(Unit.UNIT);
                  throw new OutOfMemoryError("as if");
                }

                @Override
                public void close() {}
              })
          .syncUninterruptibly()
          .getNow()
          .submit(EpollIoOps.EPOLLOUT);
      thrown.join();
    } finally {
      writable.close();
    }
  }
}

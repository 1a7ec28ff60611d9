package dev.varve.runtime.net;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/**
 * Netty's loops, made to outlast a full heap. Netty ends a loop for good at any {@link Error}, but
 * the application around a peer may catch its own and go on.
 */
final class NetworkLoops extends MultiThreadIoEventLoopGroup {
  /** Takes what each thread does first. */
  NetworkLoops(int count, String name, Runnable first) {
    super(count, threads(name, first), EpollIoHandler.newFactory());
  }

  /** Netty pools buffers and small objects without locks only on its own kind of thread. */
  private static ThreadFactory threads(String name, Runnable first) {
    return task -> {
      Thread thread =
          new FastThreadLocalThread(
              () -> {
                first.run();
                task.run();
              },
              name);
      thread.setDaemon(true);
      return thread;
    };
  }

  @Override
  protected IoEventLoop newChild(Executor executor, IoHandlerFactory io, Object... args) {
    return new SingleThreadIoEventLoop(this, executor, io) {
      @Override
      protected void run() {
        while (true) {
          try {
            super.run();
            return;
          } catch (OutOfMemoryError ignored) {
            // Its channels, tasks and timers are still there. To log this would take memory.
          }
        }
      }
    };
  }
}

package dev.varve.faults;

import dev.varve.runtime.Address;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * All the connections of one process, passed through this one so that they can be cut. A cut is
 * silent, like a pulled cable: bytes wait, and neither side is told.
 */
final class Link implements Closeable {
  private final List<ServerSocket> entrances = new ArrayList<>();
  private volatile CompletableFuture<Boolean> passable = CompletableFuture.completedFuture(true);

  /** Returns an address on loopback that leads to another. */
  Address leadingTo(Address target) throws IOException {
    ServerSocket entrance = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
    entrances.add(entrance);
    spawn(() -> {
      while (!entrance.isClosed()) {
        Socket caller = entrance.accept();
        spawn(() -> join(caller, target));
      }
    });
    return new Address(entrance.getInetAddress().getHostAddress(), entrance.getLocalPort());
  }

  void cut() {
    passable = new CompletableFuture<>();
  }

  void heal() {
    passable.complete(true);
  }

  @Override
  public void close() throws IOException {
    heal();
    for (ServerSocket entrance : entrances) {
      entrance.close();
    }
  }

  private void join(Socket caller, Address target) throws IOException {
    try (caller;
        Socket callee = new Socket(target.host(), target.port())) {
      spawn(() -> copy(callee, caller));
      copy(caller, callee);
    }
  }

  private void copy(Socket from, Socket to) throws IOException {
    try (InputStream in = from.getInputStream();
        OutputStream out = to.getOutputStream()) {
      to.setTcpNoDelay(true);
      byte[] buffer = new byte[64 << 10];
      for (int count = in.read(buffer); passable.join() && count >= 0; count = in.read(buffer)) {
        out.write(buffer, 0, count);
      }
    }
  }

  private interface Traffic {
    void run() throws IOException;
  }

  private static void spawn(Traffic traffic) {
    Thread.startVirtualThread(() -> {
      try {
        traffic.run();
      } catch (IOException _) {
        // One side has gone, and the other sees its socket close.
      }
    });
  }
}

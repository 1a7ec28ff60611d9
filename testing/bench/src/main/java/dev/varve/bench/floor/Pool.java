package dev.varve.bench.floor;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** Blocking calls to one node on the caller's own thread, over kept connections. Thread-safe. */
public final class Pool {
  static final int LIMIT_MS = 10_000;

  private final SSLContext tls;
  private final InetSocketAddress address;
  private final Deque<Link> idle = new ConcurrentLinkedDeque<>();
  private final LongAdder calls = new LongAdder();
  private final LongAdder bytesIn = new LongAdder();

  /** A backlog would otherwise make a connection for each call, and never catch up. */
  private final Semaphore room = new Semaphore(32);

  Pool(SSLContext tls, InetSocketAddress address) {
    this.tls = tls;
    this.address = address;
  }

  public byte[] call(Link.Verb verb, long number, byte[] bytes) {
    return call(verb, number, bytes, LIMIT_MS);
  }

  /** The limit holds for each wait: for a turn, a connection and the reply. */
  byte[] call(Link.Verb verb, long number, byte[] bytes, int limitMs) {
    try {
      if (!room.tryAcquire(limitMs, TimeUnit.MILLISECONDS)) {
        throw new VarveException(ErrorCode.UNAVAILABLE, address + " is behind");
      }
      try {
        return finish(begin(verb, number, bytes, limitMs));
      } finally {
        room.release();
      }
    } catch (IOException | InterruptedException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, address + " did not answer", e);
    }
  }

  public long calls() {
    return calls.sum();
  }

  public long bytesIn() {
    return bytesIn.sum();
  }

  Link begin(Link.Verb verb, long number, byte[] bytes, int limitMs) throws IOException {
    Link link = idle.pollFirst();
    if (link == null) {
      link = connect(limitMs);
    }
    link.ask(verb, number, bytes, limitMs);
    return link;
  }

  /** Returns a new connection, whose reads have no limit yet. */
  Link connect(int limitMs) throws IOException {
    SSLSocket socket = (SSLSocket) tls.getSocketFactory().createSocket();
    try {
      socket.connect(address, limitMs);
      Link link = new Link(socket);
      socket.setSoTimeout(limitMs);
      socket.startHandshake();
      socket.setSoTimeout(0);
      return link;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  byte[] finish(Link link) throws IOException {
    byte[] reply;
    try {
      reply = link.receive();
    } catch (IOException e) {
      link.close();
      throw e;
    }
    idle.addFirst(link);
    calls.increment();
    bytesIn.add(reply.length);
    return reply;
  }
}

package dev.varve.bench.floor;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import javax.net.ssl.SSLContext;

/** Blocking calls to one node on the caller's own thread, over kept connections. Thread-safe. */
public final class Pool {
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
    room.acquireUninterruptibly();
    try {
      return finish(begin(verb, number, bytes));
    } catch (IOException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, address + " did not answer", e);
    } finally {
      room.release();
    }
  }

  public long calls() {
    return calls.sum();
  }

  public long bytesIn() {
    return bytesIn.sum();
  }

  Link begin(Link.Verb verb, long number, byte[] bytes) throws IOException {
    Link link = idle.pollFirst();
    if (link == null) {
      link = new Link(tls.getSocketFactory().createSocket(address.getAddress(), address.getPort()));
    }
    link.ask(verb, number, bytes);
    return link;
  }

  byte[] finish(Link link) throws IOException {
    byte[] reply = link.receive();
    idle.addFirst(link);
    calls.increment();
    bytesIn.add(reply.length);
    return reply;
  }
}

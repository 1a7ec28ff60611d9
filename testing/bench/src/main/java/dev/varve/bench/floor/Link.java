package dev.varve.bench.floor;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One connection, which carries one call at a time, or any number of commits.
 *
 * <pre>
 * request = verb number length bytes
 * reply   = length bytes
 * </pre>
 */
public final class Link implements AutoCloseable {
  /** What a request asks for. */
  public enum Verb {
    /** The claim of that number. The bytes are a t that the relay must have, and a fact's size. */
    OPEN,
    /** The same, from storage. */
    CLOSED,
    /** The t of a new transaction, once it is saved. */
    COMMIT,
    /** Nothing, once the bytes are synced. */
    APPEND,
    /** The newest t and the transactions after that number, once there are some. */
    FEED
  }

  private static final List<Verb> VERBS = List.of(Verb.values());

  private final Socket socket;
  private final DataInputStream in;

  Link(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    in = new DataInputStream(socket.getInputStream());
  }

  void ask(Verb verb, long number, byte[] bytes, int limitMs) throws IOException {
    socket.setSoTimeout(limitMs);
    send(
        ByteBuffer.allocate(13 + bytes.length).put((byte) VERBS.indexOf(verb)).putLong(number),
        bytes);
  }

  byte[] receive() throws IOException {
    byte[] bytes = new byte[in.readInt()];
    in.readFully(bytes);
    return bytes;
  }

  void answerNext(FloorNode node) throws IOException, InterruptedException {
    Verb verb = VERBS.get(in.readByte());
    long number = in.readLong();
    byte[] bytes = receive();
    if (verb == Verb.COMMIT && node instanceof FloorNode.Writer writer) {
      writer.commit(this);
    } else {
      reply(node.answer(verb, number, bytes));
    }
  }

  void reply(byte[] reply) throws IOException {
    send(ByteBuffer.allocate(4 + reply.length), reply);
  }

  @Override
  public void close() throws IOException {
    // Or TLS would wait for a silent node's farewell.
    socket.setSoTimeout(1);
    socket.close();
  }

  private void send(ByteBuffer head, byte[] bytes) throws IOException {
    head.putInt(bytes.length).put(bytes);
    socket.getOutputStream().write(head.array(), head.arrayOffset(), head.position());
  }
}

package dev.varve.sql.wire;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.StringJoiner;

/** Sends the protocol's messages one by one, and gives the replies in brief. */
final class RawClient implements AutoCloseable {
  final Socket socket;
  private final DataInputStream in;

  RawClient(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(120_000);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  static RawClient signedIn(int port, String token) throws IOException {
    RawClient client = new RawClient(port);
    client.start().send('p', token).replies();
    return client;
  }

  RawClient start() throws IOException {
    return send('\0', 3 << 16, "user", "x", "database", "varve", "");
  }

  /** The kind 0 is none. A string gets its ending, and a character is one byte. */
  RawClient send(char kind, Object... fields) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream body = new DataOutputStream(bytes);
    for (Object field : fields) {
      switch (field) {
        case String text -> body.write((text + '\0').getBytes(StandardCharsets.UTF_8));
        case Integer number -> body.writeInt(number);
        case Short number -> body.writeShort(number);
        case Character letter -> body.write(letter);
        default -> body.write((byte[]) field);
      }
    }
    ByteBuffer message = ByteBuffer.allocate(5 + bytes.size());
    message.put((byte) kind).putInt(4 + bytes.size()).put(bytes.toByteArray());
    int from = kind == 0 ? 1 : 0;
    socket.getOutputStream().write(message.array(), from, message.capacity() - from);
    return this;
  }

  String query(String sql) throws IOException {
    return send('Q', sql).replies();
  }

  /** Parses a statement without parameters, and binds it to a portal of the same name. */
  RawClient bind(String name, String sql) throws IOException {
    short none = 0;
    return send('P', name, sql, none).send('B', name, name, none, none, none);
  }

  /** Reads up to ReadyForQuery or the end, and leaves out what signing in brings. */
  String replies() throws IOException {
    return repliesUpTo('Z');
  }

  String repliesUpTo(char last) throws IOException {
    StringJoiner seen = new StringJoiner(" ");
    for (int kind = in.read(); kind >= 0; kind = in.read()) {
      String body = new String(in.readNBytes(in.readInt() - 4), StandardCharsets.ISO_8859_1);
      switch (kind) {
        case 'R', 'K', 'S' -> {}
        case 'Z' -> {
          return seen.add("Z" + body).toString();
        }
        case 'D' -> seen.add("[" + body.substring(6) + "]");
        case 'C' -> seen.add(body.substring(0, body.length() - 1));
        case 'E', 'N' -> seen.add((char) kind + body.split("\0", -1)[2].substring(1));
        default -> seen.add(Character.toString(kind));
      }
      if (kind == last) {
        return seen.toString();
      }
    }
    return seen.add("closed").toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}

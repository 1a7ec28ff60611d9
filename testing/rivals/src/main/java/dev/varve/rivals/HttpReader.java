package dev.varve.rivals;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads from a peer over one blocking socket, as PostgreSQL's driver does, and parses each reply
 * into maps and lists. The JDK's client would add thread hand-offs that take longer than the call.
 */
final class HttpReader implements Store.Reader {
  static final JsonMapper JSON = new JsonMapper();

  private static final String LENGTH = "content-length: ";
  private static final String WORKLIST = JSON.writeValueAsString(FactModel.WORKLIST);

  private final Socket socket;
  private final InputStream in;
  private final String headers;
  private final Store store;
  private final byte[] line = new byte[256];

  HttpReader(URI peer, String token, Store store) throws IOException {
    this.store = store;
    socket = new Socket(peer.getHost(), peer.getPort());
    socket.setTcpNoDelay(true);
    in = new BufferedInputStream(socket.getInputStream(), 1 << 16);
    headers =
        " HTTP/1.1\r\nHost: "
            + peer.getAuthority()
            + "\r\nAuthorization: Bearer "
            + token
            + "\r\n"
            + LENGTH;
  }

  @Override
  public Object claim(String number, int basis) throws IOException {
    return call(
        "pull", "\"pattern\":\"[*]\",\"entity\":[\"claim/number\",\"" + number + "\"]", basis);
  }

  @Override
  public List<List<?>> entities(Object claim) {
    return FactModel.entities(claim);
  }

  @Override
  @SuppressWarnings("unchecked")
  public List<List<?>> worklist(long adjuster, int basis) throws IOException {
    return (List<List<?>>)
        call("query", "\"query\":" + WORKLIST + ",\"args\":[" + adjuster + "]", basis);
  }

  private Object call(String name, String fields, int basis) throws IOException {
    String body =
        "{" + fields + (basis == Store.NOW ? "" : ",\"asOf\":" + store.position(basis)) + "}";
    String request = "POST /v1/" + name + headers + body.length() + "\r\n\r\n" + body;
    socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
    int length = 0;
    for (String header = readLine(); !header.isEmpty(); header = readLine()) {
      length =
          header.startsWith(LENGTH) ? Integer.parseInt(header.substring(LENGTH.length())) : length;
    }
    byte[] bytes = new byte[length];
    in.readNBytes(bytes, 0, length);
    Map<?, ?> reply = JSON.readValue(bytes, Map.class);
    return Objects.requireNonNull(reply.get("result"), reply::toString);
  }

  private String readLine() throws IOException {
    int length = 0;
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException("the peer hung up");
      }
      line[length++] = (byte) next;
    }
    return new String(line, 0, length - 1, StandardCharsets.US_ASCII);
  }
}

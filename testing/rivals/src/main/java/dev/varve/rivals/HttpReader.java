package dev.varve.rivals;

import com.alibaba.fastjson2.JSON;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.http.message.BasicHeader;

/**
 * Reads from a peer over one blocking connection, as PostgreSQL's driver does, and parses each
 * reply into maps and lists. The JDK's client would add thread hand-offs that take longer than the
 * call.
 */
final class HttpReader implements Store.Reader {
  private static final String WORKLIST = JSON.toJSONString(FactModel.WORKLIST);

  private final DefaultBHttpClientConnection connection =
      new DefaultBHttpClientConnection(Http1Config.custom().setBufferSize(64 << 10).build());
  private final Header[] headers;
  private final Store store;

  HttpReader(URI peer, String token, Store store) throws IOException {
    this.store = store;
    Socket socket = new Socket(peer.getHost(), peer.getPort());
    socket.setTcpNoDelay(true);
    connection.bind(socket);
    headers =
        new Header[] {
          new BasicHeader(HttpHeaders.HOST, peer.getAuthority()),
          new BasicHeader(HttpHeaders.AUTHORIZATION, "Bearer " + token)
        };
  }

  @Override
  public Object claim(String number, int basis) throws IOException, HttpException {
    return call(
        "/v1/pull", "\"pattern\":\"[*]\",\"entity\":[\"claim/number\",\"" + number + "\"]", basis);
  }

  @Override
  public List<List<?>> entities(Object claim) {
    return FactModel.entities(claim);
  }

  @Override
  @SuppressWarnings("unchecked")
  public List<List<?>> worklist(long adjuster, int basis) throws IOException, HttpException {
    return (List<List<?>>)
        call("/v1/query", "\"query\":" + WORKLIST + ",\"args\":[" + adjuster + "]", basis);
  }

  private Object call(String path, String fields, int basis) throws IOException, HttpException {
    byte[] body =
        ("{" + fields + (basis == Store.NOW ? "" : ",\"asOf\":" + store.position(basis)) + "}")
            .getBytes(StandardCharsets.UTF_8);
    ClassicHttpRequest request = new BasicClassicHttpRequest("POST", null, null, path);
    request.setHeaders(headers);
    request.addHeader(HttpHeaders.CONTENT_LENGTH, body.length);
    request.setEntity(new ByteArrayEntity(body, ContentType.APPLICATION_JSON));
    connection.sendRequestHeader(request);
    connection.sendRequestEntity(request);
    connection.flush();
    ClassicHttpResponse response = connection.receiveResponseHeader();
    connection.receiveResponseEntity(response);
    byte[] bytes = new byte[(int) response.getEntity().getContentLength()];
    response.getEntity().getContent().readNBytes(bytes, 0, bytes.length);
    Map<?, ?> reply = JSON.parseObject(bytes);
    return Objects.requireNonNull(reply.get("result"), reply::toString);
  }
}

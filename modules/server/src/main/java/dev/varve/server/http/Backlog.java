package dev.varve.server.http;

import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;

/** The parts of one connection's requests that wait their turn, and the memory that they take. */
final class Backlog {
  private static final int REQUEST_BYTES = 512;
  private static final int OBJECT_BYTES = 128;

  private final Queue<HttpObject> parts = new ArrayDeque<>();
  private long bytes;

  void add(HttpObject part) {
    parts.add(part);
    bytes += weigh(part);
  }

  HttpObject remove() {
    HttpObject part = parts.remove();
    bytes -= weigh(part);
    return part;
  }

  boolean isEmpty() {
    return parts.isEmpty();
  }

  long bytes() {
    return bytes;
  }

  void clear() {
    while (!isEmpty()) {
      ReferenceCountUtil.release(remove());
    }
  }

  private static long weigh(HttpObject part) {
    return switch (part) {
      case HttpRequest head -> REQUEST_BYTES + head.uri().length() + weigh(head.headers());
      case LastHttpContent last -> last.content().readableBytes() + weigh(last.trailingHeaders());
      case HttpContent content -> OBJECT_BYTES + content.content().readableBytes();
      default -> OBJECT_BYTES;
    };
  }

  private static long weigh(HttpHeaders headers) {
    long bytes = 0;
    for (var all = headers.iteratorCharSequence(); all.hasNext(); ) {
      var header = all.next();
      bytes += OBJECT_BYTES + header.getKey().length() + header.getValue().length();
    }
    return bytes;
  }
}

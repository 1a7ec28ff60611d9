package dev.varve.server;

import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** One admitted request: its body as it arrives, and then its fields. */
final class Call {
  private static final int BYTES_PER_VALUE = 8;

  final Route route;
  final Format replyFormat;

  private final QueryStringDecoder uri;
  private final Format bodyFormat;
  private final @Nullable String client;
  private final Semaphore budget;
  private final int maxBodyBytes;
  private byte[] body = new byte[0];
  private int bodyBytes;
  private volatile @Nullable Request request;

  Call(
      Route route,
      QueryStringDecoder uri,
      Format bodyFormat,
      Format replyFormat,
      @Nullable String client,
      Semaphore budget,
      int maxBodyBytes) {
    this.route = route;
    this.uri = uri;
    this.bodyFormat = bodyFormat;
    this.replyFormat = replyFormat;
    this.client = client;
    this.budget = budget;
    this.maxBodyBytes = maxBodyBytes;
  }

  void checkSize(long bytes) {
    if (bytes > maxBodyBytes) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "the body is larger than the limit of " + maxBodyBytes + " bytes");
    }
  }

  void append(ByteBuf content) {
    int length = content.readableBytes();
    checkSize((long) bodyBytes + length);
    if (!budget.tryAcquire(length)) {
      throw new VarveException(
          ErrorCode.OVERLOADED, "this peer is working on too many large requests: try again");
    }
    bodyBytes += length;
    if (bodyBytes > body.length) {
      body = Arrays.copyOf(body, Math.clamp(2L * body.length, bodyBytes, maxBodyBytes));
    }
    content.readBytes(body, bodyBytes - length, length);
  }

  /** Gives back the body's share of the budget, which also stands for the data read from it. */
  void release() {
    budget.release(bodyBytes);
    bodyBytes = 0;
  }

  /** Reads the fields. */
  Request parse(long startNs) {
    Map<?, ?> fields = Map.of();
    if (route.method().equals("POST")) {
      fields = bodyFields();
    } else if (route.kind() != Route.Kind.MONITOR) {
      fields = queryFields();
    }
    Request parsed = new Request(route, fields, client, startNs);
    request = parsed;
    return parsed;
  }

  /** Returns the fields, if they have been read. */
  @Nullable Request request() {
    return request;
  }

  private Map<?, ?> bodyFields() {
    if (!uri.rawQuery().isEmpty()) {
      throw VarveException.invalid(route.path() + " takes its fields in the body, not in the URL");
    }
    byte[] bytes = bodyBytes == body.length ? body : Arrays.copyOf(body, bodyBytes);
    body = new byte[0];
    List<Object> values = bodyFormat.read(bytes, maxBodyBytes / BYTES_PER_VALUE);
    if (values.size() == 1 && values.getFirst() instanceof Map<?, ?> fields) {
      return fields;
    }
    throw VarveException.invalid(
        "the body must be one object with fields such as %s, and it %s"
            .formatted(
                route.fields().getFirst(),
                switch (values.size()) {
                  case 0 -> "is empty";
                  case 1 -> "is " + Coercion.describe(values.getFirst());
                  default -> "holds " + values.size() + " values";
                }));
  }

  private Map<?, ?> queryFields() {
    if (bodyBytes > 0) {
      throw VarveException.invalid(route.path() + " takes its fields in the URL, not in a body");
    }
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    try {
      uri.parameters()
          .forEach((name, values) -> {
            if (values.size() > 1) {
              throw VarveException.invalid("the field " + name + " is given twice");
            }
            fields.put(name, typed(values.getFirst()));
          });
    } catch (IllegalArgumentException e) {
      throw new VarveException(ErrorCode.INVALID, "the URL is malformed: " + e.getMessage(), e);
    }
    return fields;
  }

  private static @Nullable Object typed(String text) {
    return switch (text) {
      case "" -> null;
      case "true", "false" -> Boolean.valueOf(text);
      default -> text.matches("-?\\d+") ? (Object) Long.valueOf(text) : text;
    };
  }
}

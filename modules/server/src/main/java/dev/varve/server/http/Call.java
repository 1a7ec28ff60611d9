package dev.varve.server.http;

import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.HeapPool;
import dev.varve.runtime.Unit;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Caller;
import dev.varve.server.auth.WriteRole;
import dev.varve.server.format.Format;
import dev.varve.server.route.Request;
import dev.varve.server.route.Route;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One admitted request: its body as it arrives, and then its fields. */
final class Call {
  // What a body costs on the heap: each byte is held raw, as text and in a value, and each value
  // is an object or two, however short it is.
  private static final int COPIES = 3;
  private static final int HEAP_PER_VALUE = 64;
  private static final int VALUES_PER_CHARGE = 64;
  private static final int BODY_BYTES_PER_VALUE = 16;
  private static final int MAX_HURRIED_BODY_BYTES = 4096;

  final Route route;
  final Format replyFormat;
  final boolean takesChunks;
  boolean takesPulse;

  private final QueryStringDecoder uri;
  private final Format bodyFormat;
  private final @Nullable Caller client;
  private final @Nullable String traceparent;
  private final HeapPool budget;
  private final int maxBodyBytes;
  private byte[] body = new byte[0];
  private int bodyBytes;
  private int values;
  private int charged;
  private volatile @Nullable Request request;

  Call(
      Route route,
      QueryStringDecoder uri,
      Format bodyFormat,
      Format replyFormat,
      boolean takesChunks,
      @Nullable Caller client,
      @Nullable String traceparent,
      HeapPool budget,
      int maxBodyBytes) {
    this.route = route;
    this.uri = uri;
    this.bodyFormat = bodyFormat;
    this.replyFormat = replyFormat;
    this.takesChunks = takesChunks;
    this.client = client;
    this.traceparent = traceparent;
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
    charge(length * COPIES);
    bodyBytes += length;
    if (bodyBytes > body.length) {
      body = Arrays.copyOf(body, Math.clamp(2L * body.length, bodyBytes, maxBodyBytes));
    }
    content.readBytes(body, bodyBytes - length, length);
  }

  /** Gives back what the body and its values took of the budget. */
  void release() {
    budget.release(charged);
    charged = 0;
  }

  /** Throws if the call's token has been revoked since the call was admitted. */
  void checkToken() {
    if (client != null) {
      client.standing().run();
    }
  }

  boolean isWorthHurrying() {
    return route.hurried() && bodyBytes <= MAX_HURRIED_BODY_BYTES;
  }

  /** Reads the fields, once. */
  Request parse(long startNs) {
    Request known = request;
    if (known != null) {
      return known;
    }
    Map<?, ?> fields = Map.of();
    if (route.method().equals("POST")) {
      fields = bodyFields();
    } else if (route.kind() != Route.Kind.MONITOR) {
      fields = queryFields();
    }
    Request parsed = new Request(route, fields, client, startNs, traceparent);
    parsed.takesPulse = takesPulse;
    if (route.kind() == Route.Kind.WRITE) {
      requireRole(parsed);
    }
    request = parsed;
    return parsed;
  }

  /** Returns the fields, if they have been read. */
  @Nullable Request request() {
    return request;
  }

  /** Completes once the reply may be sent. */
  CompletableFuture<Unit> mayReply() {
    Request known = request;
    return known == null ? Unit.done() : known.mayReply();
  }

  private void requireRole(Request write) {
    Access needed = Objects.requireNonNull(route.access());
    if (!write.client().access().includes(needed)) {
      VarveException refusal = write.client().lacks(needed);
      throw write.optional("key") == null ? refusal : WriteRole.unsettled(refusal);
    }
  }

  private void countValue() {
    if (++values > maxBodyBytes / BODY_BYTES_PER_VALUE) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "the body holds more than " + (values - 1) + " values");
    }
    if (values % VALUES_PER_CHARGE == 0) {
      charge(VALUES_PER_CHARGE * HEAP_PER_VALUE);
    }
  }

  private void charge(int heapBytes) {
    if (!budget.tryAcquire(heapBytes)) {
      throw new VarveException(
          ErrorCode.OVERLOADED, "this peer is working on too many large requests: try again");
    }
    charged += heapBytes;
  }

  private Map<?, ?> bodyFields() {
    if (!uri.rawQuery().isEmpty()) {
      throw VarveException.invalid(route.path() + " takes its fields in the body, not in the URL");
    }
    byte[] bytes = bodyBytes == body.length ? body : Arrays.copyOf(body, bodyBytes);
    body = new byte[0];
    List<Object> values = bodyFormat.read(bytes, this::countValue);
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
            if (values.getFirst().isEmpty()) {
              throw VarveException.invalid(
                  "the field " + name + " is empty: give it a value, or leave it out");
            }
            fields.put(name, typed(values.getFirst()));
          });
    } catch (IllegalArgumentException e) {
      throw new VarveException(ErrorCode.INVALID, "the URL is malformed: " + e.getMessage(), e);
    }
    return fields;
  }

  private static Object typed(String text) {
    return switch (text) {
      case "true", "false" -> Boolean.valueOf(text);
      default -> text.matches("-?\\d+") ? (Object) Long.valueOf(text) : text;
    };
  }
}

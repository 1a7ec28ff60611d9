package dev.varve.server.reply;

import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.server.auth.WriteRole;
import dev.varve.server.format.Format;
import dev.varve.server.format.Reply;
import dev.varve.server.format.ReplyBuffer;
import dev.varve.server.route.Route;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;

/**
 * An encoded reply, or the next part of a streamed one. Whoever ends up with it closes its body.
 */
public record Response(
    HttpResponseStatus status, String contentType, ReplyBuffer body, Map<String, String> headers) {
  Response(HttpResponseStatus status, String contentType, ReplyBuffer body) {
    this(status, contentType, body, Map.of());
  }

  public static Response of(
      HttpResponseStatus status, Format format, Object data, ReplyBuffer body) {
    try {
      if (data instanceof Route.Unavailable unavailable) {
        format.write(unavailable.data(), body);
        return new Response(HttpResponseStatus.SERVICE_UNAVAILABLE, format.mediaType(), body);
      }
      if (data instanceof Route.Document document) {
        body.write(document.bytes(), 0, document.bytes().length);
        return new Response(status, document.contentType(), body, document.headers());
      }
      if (data instanceof StreamedReply rows) {
        rows.fill(body, format);
        return new Response(status, rows.mediaType(format), body, rows.headers());
      }
      format.write(data, body);
      return new Response(status, format.mediaType(), body);
    } catch (RuntimeException | Error e) {
      body.close();
      throw e;
    }
  }

  public static Response error(Format format, VarveException e) {
    return error(status(e.code()), format, e);
  }

  public static Response error(HttpResponseStatus status, Format format, VarveException e) {
    Reply error = new Reply().with("code", e.code().label()).with("message", e.getMessage());
    if (e instanceof ConflictException conflict) {
      error
          .with("reason", conflict.detail().reason().label())
          .with("path", conflict.detail().path())
          .with("expected", conflict.detail().expected())
          .with("actual", conflict.detail().actual());
      ConflictException.Age age = conflict.age();
      if (age != null) {
        error.with("minAgeMicros", age.minMicros()).withOptional("maxAgeMicros", age.maxMicros());
      }
    } else if (WriteRole.isLacking(e)) {
      error.with("reason", WriteRole.REASON);
    }
    return of(
        status, format, new Reply().with("error", error.build()).build(), new ReplyBuffer(null, 0));
  }

  private static HttpResponseStatus status(ErrorCode code) {
    return switch (code) {
      case INVALID -> HttpResponseStatus.BAD_REQUEST;
      case UNAUTHORIZED -> HttpResponseStatus.UNAUTHORIZED;
      case FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
      case CONFLICT -> HttpResponseStatus.CONFLICT;
      case LOST_HISTORY -> HttpResponseStatus.GONE;
      case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
      case NOT_READY, UNAVAILABLE, OVERLOADED -> HttpResponseStatus.SERVICE_UNAVAILABLE;
      case UNKNOWN_OUTCOME, TIMEOUT -> HttpResponseStatus.GATEWAY_TIMEOUT;
      case CORRUPT, GONE, FENCED, INTERNAL -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
    };
  }
}

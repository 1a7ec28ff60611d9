package dev.varve.server.reply;

import dev.varve.server.format.Format;
import dev.varve.server.format.ReplyBuffer;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.OutputStream;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One value that may be too large to hold encoded, and that cannot be cut into pages. The client
 * gets the same text as for any other reply, but in chunks, as fast as it reads them.
 *
 * @param only the one format that it has, or null if the client chooses
 * @param release frees what it holds, whether or not all was sent
 */
public record LongReply(
    BiConsumer<Format, OutputStream> writer, @Nullable Format only, Runnable release)
    implements AutoCloseable {
  private static final int PART_BYTES = 60 << 10;

  public LongReply(Object data, Runnable release) {
    this((format, out) -> format.write(data, out), null, release);
  }

  @Override
  public void close() {
    release.run();
  }

  /** Sends all parts but the last, which it returns. */
  public Response send(Format wanted, Supplier<ReplyBuffer> buffers, Consumer<Response> outlet) {
    Format format = only == null ? wanted : only;
    Parts parts = new Parts(format, buffers, outlet);
    try {
      writer.accept(format, parts);
      return parts.current();
    } catch (RuntimeException | Error e) {
      parts.body.close();
      throw e;
    }
  }

  private static final class Parts extends OutputStream {
    private final Format format;
    private final Supplier<ReplyBuffer> buffers;
    private final Consumer<Response> outlet;
    private ReplyBuffer body;

    Parts(Format format, Supplier<ReplyBuffer> buffers, Consumer<Response> outlet) {
      this.format = format;
      this.buffers = buffers;
      this.outlet = outlet;
      this.body = buffers.get();
    }

    @Override
    public void write(int b) {
      write(new byte[] {(byte) b}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      if (body.size() >= PART_BYTES) {
        Response full = current();
        body = buffers.get();
        outlet.accept(full);
      }
      body.write(bytes, offset, length);
    }

    Response current() {
      return new Response(HttpResponseStatus.OK, format.mediaType(), body);
    }
  }
}

package dev.varve.node.functions;

import dev.varve.model.Bytes;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.tx.AttributePredicate;
import dev.varve.tx.EntityPredicate;
import dev.varve.tx.TxFunction;
import dev.varve.tx.Verdicts;
import dev.varve.tx.protocol.EncodedRequest;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The process in which a node's functions and predicates run. It ends when the node does. */
public final class Worker {
  /** One call, which has one read under way at a time. */
  final class Call {
    private final long number;
    private volatile CompletableFuture<Wire.Body> answer = new CompletableFuture<>();
    private final Map<ByteBuffer, byte[]> foreseen = new HashMap<>();
    private boolean over;
    private volatile boolean hasFailedToRead;

    private Call(long number, List<Wire.Foreseen> reads) {
      this.number = number;
      reads.forEach(known -> foreseen.put(ByteBuffer.wrap(known.read()), known.answer()));
    }

    synchronized Wire.Body ask(Wire.Read read) {
      if (over) {
        throw new VarveException(ErrorCode.TIMEOUT, "nobody waits for this call any more");
      }
      // Each serves once, so that a loop still comes to the node, which can end it.
      byte[] known =
          foreseen.isEmpty() ? null : foreseen.remove(ByteBuffer.wrap(Wire.BODIES.encode(read)));
      if (known != null) {
        return Wire.BODIES.decode(known);
      }
      answer = new CompletableFuture<>();
      wire.send(number, read);
      Wire.Body body = answer.join();
      if (body instanceof Wire.Failed failed) {
        VarveException failure = failed.refusal().toException("");
        if (!Verdicts.isVerdict(failure)) {
          hasFailedToRead = true;
        }
        throw failure;
      }
      return body;
    }

    private synchronized void end(Wire.Body outcome) {
      over = true;
      calls.remove(number);
      wire.send(number, outcome);
    }
  }

  private final Map<String, TxFunction> functions = load(TxFunction.class, TxFunction::name);
  private final Map<String, EntityPredicate> entityPredicates =
      load(EntityPredicate.class, EntityPredicate::name);
  private final Map<String, AttributePredicate> attributePredicates =
      load(AttributePredicate.class, AttributePredicate::name);
  private final Map<Long, Call> calls = new ConcurrentHashMap<>();
  private final Wire wire;

  private Worker(Wire wire) {
    this.wire = wire;
  }

  /** Takes the limit of its heap, in bytes. */
  @SuppressWarnings("SystemOut") // What a function prints goes to the node's log.
  public static void main(String[] arguments) throws IOException {
    Wire wire = new Wire(new FileInputStream("/dev/stdin"), new FileOutputStream("/dev/stdout"));
    // The JVM puts /dev/null in their place, so no child process or native code meets the wire.
    System.in.close();
    System.out.close();
    System.setIn(InputStream.nullInputStream());
    System.setOut(System.err);
    long heapBytes = Long.parseLong(arguments[0]);
    Thread.ofPlatform().name("beat").daemon().start(() -> beat(wire, new WorkerHeap(heapBytes)));
    try {
      new Worker(wire).serve();
    } catch (IOException _) {
      // The node has ended.
    } catch (RuntimeException | Error e) {
      System.err.println("The process for transaction functions has failed: " + e);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private static void beat(Wire wire, WorkerHeap heap) {
    while (!heap.isFull()) {
      wire.send(0, new Wire.Value(null));
      LockSupport.parkNanos(Wire.BEAT.toNanos());
    }
    Runtime.getRuntime().halt(WorkerProcess.OUT_OF_MEMORY);
  }

  private void serve() throws IOException {
    ExecutorService threads = Executors.newCachedThreadPool();
    while (true) {
      Wire.Message message = wire.receive();
      if (message.body() instanceof Wire.Start start) {
        Call call = new Call(message.call(), start.reads());
        calls.put(call.number, call);
        threads.execute(() -> run(call, start));
      } else {
        Objects.requireNonNull(calls.get(message.call())).answer.complete(message.body());
      }
    }
  }

  private void run(Call call, Wire.Start start) {
    try {
      call.end(new Wire.Value(apply(new RemoteDb(call, List.of()), start.request())));
    } catch (Throwable e) {
      fail(call, e);
    }
  }

  private static void fail(Call call, Throwable thrown) {
    try {
      // The node would take such a code for a fault of its own, and have the call made again.
      boolean isMisleading =
          thrown instanceof VarveException e
              && !Verdicts.isVerdict(e)
              && !call.hasFailedToRead
              && !(e.getCause() instanceof ClassNotFoundException);
      call.end(
          isMisleading
              ? Wire.Failed.of(new IllegalStateException(thrown))
              : Wire.Failed.of(thrown));
    } catch (Throwable _) {
      try {
        // Its particulars are no values.
        call.end(Wire.Failed.inWords(thrown.toString()));
      } catch (Throwable _) {
        call.end(Wire.Failed.inWords(thrown.getClass().getName()));
      }
    }
  }

  private Object apply(RemoteDb db, Wire.Request request) {
    Object argument = request.argument();
    return switch (request.kind()) {
      case FUNCTION -> {
        Object given =
            new EncodedRequest(null, ((Bytes) argument).toArray()).decode().data().getFirst();
        yield EncodedRequest.of(TxRequest.of(find(functions, request).apply(db, (List<?>) given)))
            .body();
      }
      case ENTITY_PREDICATE -> find(entityPredicates, request).test(db, (Long) argument);
      case ATTRIBUTE_PREDICATE -> find(attributePredicates, request).test(argument);
      case PASSING_VALUES -> passing(find(attributePredicates, request), (List<?>) argument);
    };
  }

  private static long passing(AttributePredicate predicate, List<?> values) {
    int count = 0;
    try {
      while (count < values.size() && predicate.test(values.get(count))) {
        count++;
      }
    } catch (Exception | Error _) {
      // The node asks about that value by itself.
    }
    return count;
  }

  private static <T> T find(Map<String, T> loaded, Wire.Request request) {
    T found = loaded.get(request.name());
    if (found == null) {
      throw new VarveException(
          ErrorCode.INTERNAL,
          "it has left the class path since the node started",
          new ClassNotFoundException(request.name()));
    }
    return found;
  }

  private static <T> Map<String, T> load(Class<T> kind, Function<T, String> name) {
    return ServiceLoader.load(kind).stream()
        .map(ServiceLoader.Provider::get)
        .collect(Collectors.toMap(name, extension -> extension));
  }
}

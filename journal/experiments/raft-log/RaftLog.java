import dev.varve.bench.log.Contender;
import dev.varve.model.*;
import dev.varve.model.codec.*;
import dev.varve.runtime.*;
import dev.varve.storage.*;
import io.microraft.*;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.*;
import io.microraft.persistence.*;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.io.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A LogStore on MicroRaft, as far as the benchmark needs one. Fencing is a check in the state
 * machine. It has no lease, checksums, snapshots or restart, and serves reads from the heap, all of
 * which favours it.
 */
public final class RaftLog implements Contender {
  record Node(String name) implements RaftEndpoint, Serializable {
    @Override
    public Object getId() {
      return name;
    }
  }

  /** With no batch, it raises the epoch. */
  record Command(long epoch, long afterT, long toT, byte[] batch) {}

  record Applied(long epoch, long t) {}

  record Entry(long index, int term, byte[] operation) {}

  /** The two frequent messages are encoded by hand, and the rest by Java serialization. */
  sealed interface Wire {}

  record Entries(String from, int term, int lastTerm, long lastIndex, long commit,
      List<Entry> entries, long query, long flow) implements Wire {}

  record Stored(String from, int term, long lastIndex, long query, long flow) implements Wire {}

  record Other(byte[] bytes) implements Wire {}

  static final Rpc<Wire, Unit> RAFT = Rpc.open("raft", Wire.class, Unit.class);
  static final Rpc<byte[], Applied> APPLY = Rpc.open("apply", byte[].class, Applied.class);
  static final Rpc<Long, Batch> READ = Rpc.open("read", Long.class, Batch.class);
  static final Codec<Command> COMMAND = Codec.of(Command.class);
  static final Codec<Batch> BATCH = Codec.of(Batch.class);
  static final RaftModelFactory MODELS = new DefaultRaftModelFactory();
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** The shortest timeouts that whole seconds allow with a heartbeat to spare. */
  static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setLeaderElectionTimeoutMillis(300)
          .setLeaderHeartbeatPeriodSecs(1)
          .setLeaderHeartbeatTimeoutSecs(2)
          .setCommitCountToTakeSnapshot(1_000_000)
          .setAppendEntriesRequestBatchSize(16)
          .build();

  private volatile String leader = "s1";

  @Override
  public String weakestPoint() {
    return leader;
  }

  @Override
  public void serve(Host host, Cluster cluster) {
    Machine machine = new Machine();
    RaftNode raft =
        RaftNode.newBuilder()
            .setGroupId("log")
            .setLocalEndpoint(new Node(host.name()))
            .setInitialGroupMembers(
                cluster.nodes().stream().<RaftEndpoint>map(n -> new Node(n.name())).toList())
            .setConfig(CONFIG)
            .setStateMachine(machine)
            .setStore(new FileStore(host))
            .setTransport(
                new Transport() {
                  public void send(RaftEndpoint to, RaftMessage message) {
                    Address address = cluster.node((String) to.getId()).address();
                    host.network().call(address, RAFT, encode(message), TIMEOUT);
                  }

                  public boolean isReachable(RaftEndpoint endpoint) {
                    return true;
                  }
                })
            .build();
    host.network().serve(RAFT, (_, wire) -> {
      raft.handle(decode(wire));
      return Unit.done();
    });
    host.network().serve(APPLY, (_, command) ->
        raft.<Applied>replicate(command).handle((done, failure) -> {
          if (failure != null) {
            throw new VarveException(ErrorCode.UNAVAILABLE, failure.toString());
          }
          return done.getResult();
        }));
    host.network().serve(READ, (_, afterT) -> host.spawn(() -> machine.read(afterT)));
    raft.start();
  }

  static final class Machine implements StateMachine {
    private final TreeMap<Long, byte[]> log = new TreeMap<>();
    private long epoch;
    private long t;

    public synchronized Object runOperation(long index, Object operation) {
      if (((byte[]) operation).length > 0) {
        Command command = COMMAND.decode((byte[]) operation);
        if (command.batch.length == 0) {
          epoch++;
        } else if (command.epoch == epoch && command.afterT == t) {
          log.put(t, (byte[]) operation);
          t = command.toT;
        }
      }
      return new Applied(epoch, t);
    }

    synchronized Batch read(long afterT) {
      return BATCH.decode(COMMAND.decode(log.get(afterT)).batch);
    }

    public void takeSnapshot(long index, Consumer<Object> chunks) {
      throw new UnsupportedOperationException();
    }

    public void installSnapshot(long index, List<Object> chunks) {
      throw new UnsupportedOperationException();
    }

    public Object getNewTermOperation() {
      return new byte[0];
    }
  }

  /** Writes and syncs what a real store would, and never reads it back. */
  static final class FileStore extends NopRaftStore {
    private final Disk.OpenFile file;
    private final ByteWriter buffer = new ByteWriter();
    private long size;

    FileStore(Host host) {
      try {
        file = host.disk().create("raft");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
      entries.forEach(e ->
          buffer.writeLong(e.getIndex()).writeInt(e.getTerm()).writeBytes((byte[]) e.getOperation()));
    }

    @Override
    public void flush() {
      try {
        file.write(size, buffer.buffer(), 0, buffer.size());
        file.sync();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      size += buffer.size();
      buffer.truncate(0);
    }
  }

  static Wire encode(RaftMessage message) {
    String from = (String) message.getSender().getId();
    if (message instanceof AppendEntriesRequest m) {
      return new Entries(from, m.getTerm(), m.getPreviousLogTerm(), m.getPreviousLogIndex(),
          m.getCommitIndex(),
          m.getLogEntries().stream()
              .map(e -> new Entry(e.getIndex(), e.getTerm(), (byte[]) e.getOperation())).toList(),
          m.getQuerySequenceNumber(), m.getFlowControlSequenceNumber());
    }
    if (message instanceof AppendEntriesSuccessResponse m) {
      return new Stored(from, m.getTerm(), m.getLastLogIndex(), m.getQuerySequenceNumber(),
          m.getFlowControlSequenceNumber());
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
      out.writeObject(message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Other(bytes.toByteArray());
  }

  static RaftMessage decode(Wire wire) {
    return switch (wire) {
      case Entries m -> MODELS.createAppendEntriesRequestBuilder().setGroupId("log")
          .setSender(new Node(m.from)).setTerm(m.term).setPreviousLogTerm(m.lastTerm)
          .setPreviousLogIndex(m.lastIndex).setCommitIndex(m.commit)
          .setLogEntries(m.entries.stream().map(e -> MODELS.createLogEntryBuilder()
              .setIndex(e.index).setTerm(e.term).setOperation(e.operation).build()).toList())
          .setQuerySequenceNumber(m.query).setFlowControlSequenceNumber(m.flow).build();
      case Stored m -> MODELS.createAppendEntriesSuccessResponseBuilder().setGroupId("log")
          .setSender(new Node(m.from)).setTerm(m.term).setLastLogIndex(m.lastIndex)
          .setQuerySequenceNumber(m.query).setFlowControlSequenceNumber(m.flow).build();
      case Other m -> {
        try (ObjectInputStream in = new ObjectInputStream(new ByteArrayInputStream(m.bytes))) {
          yield (RaftMessage) in.readObject();
        } catch (IOException | ClassNotFoundException e) {
          throw new IllegalStateException(e);
        }
      }
    };
  }

  @Override
  public LogStore connect(Host host, Cluster cluster) {
    return new LogStore() {
      /** Resends until the command has been applied, trying the next node after each failure. */
      private CompletableFuture<Applied> apply(Command command) {
        String target = leader;
        return host.network()
            .call(cluster.node(target).address(), APPLY, COMMAND.encode(command), TIMEOUT)
            .exceptionally(_ -> {
              leader = "s" + ((target.charAt(1) - '0') % 3 + 1);
              return new Applied(-1, -1);
            })
            .thenCompose(done -> done.t >= command.toT
                ? CompletableFuture.completedFuture(done)
                : host.delay(Duration.ofMillis(10)).thenCompose(_ -> apply(command)));
      }

      public CompletableFuture<LogWriter> acquire(String writer, boolean force) {
        return apply(new Command(0, 0, 0, new byte[0])).thenApply(start -> new LogWriter() {
          public long epoch() {
            return start.epoch;
          }

          public Position start() {
            return new Position(start.t, start.t, true);
          }

          public CompletableFuture<Unit> append(Batch batch) {
            return apply(new Command(start.epoch, batch.afterT(), batch.end().t(), BATCH.encode(batch)))
                .thenApply(_ -> Unit.UNIT);
          }

          public CompletableFuture<Unit> confirm() {
            throw new UnsupportedOperationException();
          }

          public CompletableFuture<VarveException> ended() {
            return new CompletableFuture<>();
          }

          public void close() {}
        });
      }

      public CompletableFuture<Batch> read(long afterT, int maxBytes) {
        return host.network().call(cluster.node(leader).address(), READ, afterT, TIMEOUT);
      }

      public CompletableFuture<Unit> trim(long t) {
        throw new UnsupportedOperationException();
      }
    };
  }
}

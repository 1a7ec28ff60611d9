package dev.varve.audit.source;

import dev.varve.model.Batch;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.peer.write.WriterClient;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.admin.LogStatus;
import dev.varve.quorum.journal.Holdings;
import dev.varve.quorum.journal.LogFiles;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.runtime.flow.Pace;
import dev.varve.segments.SegmentFolder;
import dev.varve.storage.Block;
import dev.varve.storage.LogTail;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.Recall;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.SegmentClient;
import dev.varve.storage.tail.GroupView;
import dev.varve.storage.tail.TailProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A cluster whose storage nodes are running. Each checks its own files. It is read at a bounded
 * rate, since applications are reading too.
 */
public final class RunningSource extends DatabaseSource {
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration INSPECT_TIMEOUT = Duration.ofMinutes(5);

  private final Cluster cluster;
  private final QuorumClient quorum;
  private final SegmentClient client;
  private final long bytesPerSecond;
  private final Pace fetches;
  private final Recall recall;
  private final AtomicReference<AccessList> recalled = new AtomicReference<>(AccessList.EMPTY);

  /**
   * Takes a host with an operator's credentials.
   *
   * @param bytesPerSecond bounds what is fetched in all, and what each node reads of its own files
   */
  public static RunningSource of(Host admin, Cluster cluster, long bytesPerSecond) {
    QuorumClient quorum = new QuorumClient(admin, cluster, LogConfig.defaults());
    return new RunningSource(
        admin,
        cluster,
        quorum,
        new SegmentClient(admin, cluster, quorum.refs()),
        bytesPerSecond,
        new Pace(admin, bytesPerSecond));
  }

  private RunningSource(
      Host host,
      Cluster cluster,
      QuorumClient quorum,
      SegmentClient client,
      long bytesPerSecond,
      Pace fetches) {
    super(host, quorum.log(), quorum.refs(), paced(client, fetches));
    this.bytesPerSecond = bytesPerSecond;
    this.fetches = fetches;
    this.cluster = cluster;
    this.quorum = quorum;
    this.client = client;
    this.recall =
        new Recall(host, cluster, true, list -> recalled.accumulateAndGet(list, AccessList::merge));
  }

  private static SegmentReader paced(SegmentReader reader, Pace pace) {
    return (requests, priority) ->
        reader
            .read(requests, priority)
            .thenCompose(replies ->
                pace.turn(replies.stream().mapToLong(reply -> bytes(reply.blocks())).sum())
                    .thenApply(_ -> replies));
  }

  @Override
  public DatabaseSource withOwnRate() {
    return new RunningSource(
        host, cluster, quorum, client, bytesPerSecond, new Pace(host, bytesPerSecond));
  }

  @Override
  public long lastT() {
    LogStatus status = host.await(quorum.status());
    if (status.nodes().stream().allMatch(node -> node.state() == LogStatus.State.UNREACHABLE)) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "no log node said how far the log has got");
    }
    return status.committedT();
  }

  @Override
  public Position acknowledged() {
    return host.await(new WriterClient(host, cluster).sync(SYNC_TIMEOUT));
  }

  @Override
  public long clockMicros() {
    return host.await(quorum.clockMicros());
  }

  @Override
  public AccessList remembered(long listVersion) {
    if (!host.await(recall.after(listVersion))) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "too few log nodes said what is revoked");
    }
    return Objects.requireNonNull(recalled.get());
  }

  @Override
  public List<Holder> holders() {
    LogStatus status = host.await(quorum.status());
    GroupView view = GroupView.of(host, cluster);
    Map<String, Address> addresses = new TreeMap<>();
    status.group().everyone().forEach(member -> addresses.put(member.name(), view.address(member)));
    keepers().all().forEach(keeper -> addresses.put(keeper.name(), keeper.address()));
    List<Holder> holders = new ArrayList<>();
    addresses.forEach((name, address) -> holders.add(new Node(name, address, status)));
    return holders;
  }

  @Override
  public List<String> disagreements() {
    return Holdings.problems(host, cluster, host.await(quorum.status()).group());
  }

  @Override
  public int copies() {
    return keepers().copies();
  }

  @Override
  public Map<String, String> zones() {
    return keepers().zones();
  }

  @Override
  public List<String> zoneProblems() {
    return ZoneCheck.problems(cluster, GroupView.of(host, cluster).group(), keepers());
  }

  @Override
  public List<Block> readAll(SegmentId id) {
    List<Block> blocks = host.await(client.readAll(id));
    host.await(fetches.turn(bytes(blocks)));
    return blocks;
  }

  @Override
  public boolean isRunning() {
    return true;
  }

  private Keepers keepers() {
    return Keepers.of(cluster, host.await(quorum.refs().peek(Keepers.REF)));
  }

  private final class Node implements Holder {
    private final String name;
    private final Address address;
    private final LogStatus status;
    private final Pace disk = new Pace(host, bytesPerSecond);

    Node(String name, Address address, LogStatus status) {
      this.name = name;
      this.address = address;
      this.status = status;
    }

    @Override
    public String name() {
      return name;
    }

    @Override
    public List<String> damage() {
      List<String> damage =
          new ArrayList<>(call(LogFiles.INSPECT, Unit.UNIT, INSPECT_TIMEOUT).files());
      damage.addAll(call(SegmentFolder.INSPECT_DELETED, Unit.UNIT, ANSWER_TIMEOUT).files());
      damage.addAll(call(NodeMemo.INSPECT, Unit.UNIT, ANSWER_TIMEOUT).files());
      for (LogStatus.Node node : status.nodes()) {
        if (node.name().equals(name)
            && (node.state() == LogStatus.State.DAMAGED
                || node.state() == LogStatus.State.DISK_FAILED)) {
          damage.add("its log is out of service: " + node.detail());
        }
      }
      return damage;
    }

    @Override
    public @Nullable LogTail tail() {
      return status.group().includes(name) ? this::read : null;
    }

    private CompletableFuture<Batch> read(long afterT, int maxBytes) {
      return host.network()
          .call(address, TailProtocol.READ, new TailProtocol.Read(afterT, maxBytes), ANSWER_TIMEOUT)
          .thenApply(frames -> {
            Batch batch = frames.batch();
            if (batch == null) {
              throw new VarveException(ErrorCode.GONE, "it has been trimmed");
            }
            return batch;
          });
    }

    @Override
    public List<SegmentId> segments() {
      return call(SegmentFolder.LIST, Unit.UNIT, ANSWER_TIMEOUT).ids();
    }

    @Override
    public List<SegmentFolder.Copy> inspect(List<SegmentId> ids) {
      List<SegmentFolder.Copy> copies =
          call(SegmentFolder.INSPECT, new SegmentFolder.Ids(ids), INSPECT_TIMEOUT).copies();
      host.await(disk.turn(copies.stream().mapToLong(SegmentFolder.Copy::bytes).sum()));
      return copies;
    }

    private <Q, R> R call(Rpc<Q, R> rpc, Q request, Duration timeout) {
      return host.await(host.network().call(address, rpc, request, timeout));
    }
  }
}

import io.microraft.*;
import io.microraft.model.log.*;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.*;
import io.microraft.persistence.*;
import io.microraft.transport.Transport;
import java.util.*;
import java.util.concurrent.*;

/** What MicroRaft does with a follower that comes back on an old copy of its disk. */
public final class OldDisk {
  static final class Memory extends NopRaftStore {
    RaftEndpointPersistentState self;
    RaftGroupMembersView members;
    RaftTermPersistentState term;
    final List<LogEntry> entries = new CopyOnWriteArrayList<>();

    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) { self = state; }
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView view) { members = view; }
    public void persistAndFlushTerm(RaftTermPersistentState state) { term = state; }
    public void persistLogEntries(List<LogEntry> more) { entries.addAll(more); }

    RestoredRaftState copy() {
      return new RestoredRaftState(self, members, term, null, new ArrayList<>(entries));
    }
  }

  final List<RaftEndpoint> all =
      List.of(new RaftLog.Node("a"), new RaftLog.Node("b"), new RaftLog.Node("c"));
  final Map<RaftEndpoint, RaftNode> nodes = new ConcurrentHashMap<>();
  final Map<RaftEndpoint, Memory> disks = new HashMap<>();
  volatile RaftEndpoint cutOff;

  public static void main(String[] args) throws Exception {
    new OldDisk().run(false);
    new OldDisk().run(true);
    System.exit(0);
  }

  void run(boolean leaderDies) throws Exception {
    all.forEach(endpoint -> start(endpoint, null));
    RaftEndpoint leader = leader();
    List<RaftEndpoint> followers = all.stream().filter(e -> !e.equals(leader)).toList();
    RaftEndpoint victim = followers.getFirst();
    apply(leader, 0);
    Thread.sleep(300);
    RestoredRaftState old = disks.get(victim).copy();
    cutOff = leaderDies ? followers.getLast() : null;
    long acknowledged = 0;
    for (long t = 1; t <= 10; t++) {
      acknowledged = apply(leader, t).t();
    }
    Thread.sleep(300);
    nodes.remove(victim).terminate().join();
    if (leaderDies) {
      nodes.remove(leader).terminate().join();
    }
    start(victim, old);
    cutOff = null;
    Thread.sleep(10_000);
    if (leaderDies) {
      System.out.printf("old disk, then the leader dies: %d acknowledged, the new leader has %d%n",
          acknowledged, apply(leader(), 0).t());
    } else {
      System.out.printf("old disk, leader alive: after 10 s the follower has %d entries of %d%n",
          nodes.get(victim).getReport().join().getResult().getLog().getLastLogOrSnapshotIndex(),
          nodes.get(leader).getReport().join().getResult().getLog().getLastLogOrSnapshotIndex());
    }
    nodes.values().forEach(RaftNode::terminate);
  }

  /** Appends transaction t, or for 0 raises the epoch. */
  RaftLog.Applied apply(RaftEndpoint leader, long t) {
    var command = new RaftLog.Command(1, t - 1, t, new byte[t == 0 ? 0 : 1]);
    return nodes.get(leader).<RaftLog.Applied>replicate(RaftLog.COMMAND.encode(command)).join().getResult();
  }

  RaftEndpoint leader() throws InterruptedException {
    while (true) {
      for (RaftNode node : nodes.values()) {
        if (node.getLocalEndpoint().equals(node.getTerm().getLeaderEndpoint())) {
          return node.getLocalEndpoint();
        }
      }
      Thread.sleep(50);
    }
  }

  void start(RaftEndpoint self, RestoredRaftState restored) {
    disks.put(self, new Memory());
    var builder = RaftNode.newBuilder().setGroupId("log").setConfig(RaftLog.CONFIG)
        .setStore(disks.get(self)).setStateMachine(new RaftLog.Machine())
        .setTransport(new Transport() {
          public void send(RaftEndpoint to, RaftMessage message) {
            RaftNode node = nodes.get(to);
            if (node != null && !to.equals(cutOff) && !self.equals(cutOff)) {
              node.handle(message);
            }
          }

          public boolean isReachable(RaftEndpoint endpoint) { return true; }
        });
    RaftNode node = (restored == null
        ? builder.setLocalEndpoint(self).setInitialGroupMembers(all)
        : builder.setRestoredState(restored)).build();
    nodes.put(self, node);
    node.start().join();
  }
}

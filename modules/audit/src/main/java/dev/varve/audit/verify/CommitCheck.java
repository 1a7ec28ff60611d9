package dev.varve.audit.verify;

import dev.varve.model.VarveException;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.storage.fitness.Fitness;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.Keepers.Keeper;
import dev.varve.storage.segment.SegmentClient;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.GroupView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says whether the nodes that stay could go on writing, with the disks and links that they have
 * now. Each is asked to try its own.
 */
public final class CommitCheck {
  private final Host host;
  private final Cluster cluster;
  private final QuorumClient quorum;
  private final SegmentClient segments;

  /**
   * What a node said.
   *
   * @param leadMicros how far its clock is ahead of this one
   */
  private record Said(Fitness fitness, long leadMicros) {}

  /** Takes a host with an operator's credentials. */
  public CommitCheck(Host admin, Cluster cluster) {
    this.host = admin;
    this.cluster = cluster;
    quorum = new QuorumClient(admin, cluster, LogConfig.defaults());
    segments = new SegmentClient(admin, cluster, quorum.refs());
  }

  /** Returns a sentence for each reason why writes need one of these nodes, or none. Blocks. */
  public List<String> objections(Set<String> going) {
    try {
      Keepers keepers = Keepers.of(cluster, host.await(quorum.refs().read(Keepers.REF)));
      return new Survey(going, host.await(quorum.status()).group(), keepers).objections();
    } catch (VarveException e) {
      return List.of("the nodes that stay cannot be asked: " + e.getMessage());
    }
  }

  private final class Survey {
    private final Set<String> going;
    private final Group group;
    private final Keepers keepers;
    private final Fitness.Targets storage;
    private final Map<String, CompletableFuture<Optional<Said>>> answers = new TreeMap<>();

    Survey(Set<String> going, Group group, Keepers keepers) {
      this.going = going;
      this.group = group;
      this.keepers = keepers;
      this.storage =
          new Fitness.Targets(
              Fitness.Targets.of(group, keepers).nodes().stream()
                  .filter(node -> !going.contains(node.name()))
                  .toList());
    }

    List<String> objections() {
      GroupView view = GroupView.of(host, cluster);
      storage.nodes().forEach(node -> ask(node.name(), view.address(node)));
      Stream.of(Role.TRANSACTOR, Role.INDEXER)
          .flatMap(role -> cluster.nodes(role).stream())
          .forEach(node -> ask(node.name(), node.address()));

      List<String> causes = new ArrayList<>(List.of("the log would have no quorum"));
      Set<String> members = fitMembers(causes);
      if (!group.isQuorum(members::contains)) {
        return List.of(String.join("; ", causes));
      }
      Set<String> takers = new TreeSet<>(host.await(segments.takers(keepers)));
      takers.removeIf(name -> diskTrouble(name) != null);
      if (!canStore(takers::contains)) {
        return List.of(
            "new segments could not be stored, since only " + takers + " would take them");
      }
      return Stream.of(Role.TRANSACTOR, Role.INDEXER)
          .flatMap(role -> lackOf(role, members, takers).stream())
          .toList();
    }

    private void ask(String name, Address address) {
      boolean onlyKeeps = keepers.named(name).isPresent() && !group.includes(name);
      answers.put(
          name,
          host.network()
              .call(
                  address,
                  Fitness.TRY,
                  onlyKeeps ? new Fitness.Targets(List.of()) : storage,
                  Fitness.TIMEOUT)
              .thenApply(fitness ->
                  Optional.of(new Said(fitness, fitness.wallMicros() - host.wallMicros())))
              .exceptionally(_ -> Optional.empty()));
    }

    private Optional<Said> said(String name) {
      CompletableFuture<Optional<Said>> answer = answers.get(name);
      return answer == null ? Optional.empty() : host.await(answer);
    }

    private @Nullable String diskTrouble(String name) {
      Optional<Said> said = said(name);
      return said.isEmpty() ? "it does not answer" : said.get().fitness.diskTrouble();
    }

    private boolean reaches(String from, String to) {
      return said(from).filter(said -> said.fitness.reached().contains(to)).isPresent();
    }

    private boolean reachesQuorum(String from, Set<String> members) {
      return group.isQuorum(to -> members.contains(to) && (to.equals(from) || reaches(from, to)));
    }

    private Set<String> fitMembers(List<String> causes) {
      Set<String> saving = new TreeSet<>();
      for (Group.Member member : group.everyone()) {
        if (going.contains(member.name())) {
          continue;
        }
        String trouble = diskTrouble(member.name());
        if (trouble == null && host.await(quorum.votesDurably(member))) {
          saving.add(member.name());
        } else {
          causes.add(
              member.name() + ": " + Objects.requireNonNullElse(trouble, "it saves no votes"));
        }
      }
      Set<String> fit = new TreeSet<>();
      for (String member : saving) {
        if (reachesQuorum(member, saving)) {
          fit.add(member);
        } else if (group.isQuorum(saving::contains)) {
          causes.add(member + " reaches too few of the members that stay");
        }
      }
      return fit;
    }

    /** Of two keepers either may go, or neither could ever be restarted. */
    private boolean canStore(Predicate<String> takes) {
      List<Keeper> staying =
          keepers.all().stream().filter(k -> !k.draining() && !going.contains(k.name())).toList();
      return keepers.domainsOf(staying.stream().filter(k -> takes.test(k.name())).toList())
          >= Math.min(keepers.safeDomains(), keepers.domainsOf(staying));
    }

    /** If none of a role is running, nothing that goes now can stop it. */
    private Optional<String> lackOf(Role role, Set<String> members, Set<String> takers) {
      List<String> causes = new ArrayList<>();
      for (Cluster.Node node : cluster.nodes(role)) {
        String name = node.name();
        if (going.contains(name) || said(name).isEmpty()) {
          continue;
        }
        if (!reachesQuorum(name, members)) {
          causes.add(name + " reaches no quorum of the log");
        } else if (!canStore(to -> takers.contains(to) && reaches(name, to))
            || !keepers.canDoWith(to -> reaches(name, to), 1)) {
          causes.add(name + " reaches too few keepers");
        } else if (role == Role.TRANSACTOR
            && !group.isQuorum(member -> members.contains(member) && takesDatesOf(name, member))) {
          causes.add(
              "the clock of " + name + " is too far ahead of those of the members that stay");
        } else {
          return Optional.empty();
        }
      }
      return causes.isEmpty()
          ? Optional.empty()
          : Optional.of("no " + role.label() + " could go on; " + String.join("; ", causes));
    }

    private boolean takesDatesOf(String writer, String member) {
      return said(writer).orElseThrow().leadMicros - said(member).orElseThrow().leadMicros
          <= LogConfig.defaults().maxClockLead().toNanos() / 1000;
    }
  }
}

package dev.varve.quorum.member;

import dev.varve.model.codec.Codec;
import dev.varve.quorum.journal.Store;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.storage.RefReader;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.tail.Group.Member;
import dev.varve.storage.tail.GroupView;
import dev.varve.storage.tail.Growth;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Storage nodes outside a group, which may have joined it since its members' disks were copied.
 *
 * <p>If every member is on such a disk, they agree with each other, and only these nodes know
 * better. So members that start together hear from those that they know of ({@link Standing}), and
 * a client hears from any that it alone knows of ({@link GrowthGuard}).
 */
public record Outsiders(List<Member> nodes) {

  private static final Codec<Outsiders> CODEC = Codec.of(Outsiders.class);

  public static Outsiders listedIn(RefReader.Ref ref) {
    return ref.version() == 0 ? new Outsiders(List.of()) : CODEC.decode(ref.bytes());
  }

  /** Returns those that a member's cluster file or disk names. */
  public static Outsiders knownTo(GroupView view, Store store) {
    Map<String, Member> known = new LinkedHashMap<>();
    listedIn(store.refs().accepted(Protocol.LISTED_NODES))
        .nodes
        .forEach(node -> known.put(node.name(), node));
    RefReader.Ref keepers = store.refs().accepted(Keepers.REF);
    if (keepers.version() > 0) {
      Keepers.of(view.cluster(), keepers)
          .all()
          .forEach(keeper -> known.put(keeper.name(), new Member(keeper.name(), keeper.address())));
    }
    view.outsiders(store.group()).forEach(node -> known.put(node.name(), node));
    known.keySet().removeIf(store.group()::includes);
    return new Outsiders(List.copyOf(known.values()));
  }

  /** Answers {@link Growth#KNOWN}, with former members too. */
  public static Growth.Known namesKnownTo(GroupView view, Store store) {
    return new Growth.Known(
        store.group(),
        Stream.concat(
                knownTo(view, store).nodes.stream().map(Member::name),
                store.incarnations().keySet().stream())
            .toList());
  }

  public byte[] encode() {
    return CODEC.encode(this);
  }
}

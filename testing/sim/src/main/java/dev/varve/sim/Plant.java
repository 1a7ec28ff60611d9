package dev.varve.sim;

import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A fault put into the system's classes as they are loaded, to show that the checks catch it. */
public enum Plant {
  NONE,
  /** Storage elects writers as usual, but goes on taking appends from those it has replaced. */
  FENCING_OFF,
  /** Storage votes for what it has written, without waiting for the sync. */
  ACKNOWLEDGING_BEFORE_SYNC,
  /** The transactor puts a batch on the feed as it sends it to storage. */
  PUBLISHING_BEFORE_COMMIT,
  /** A restarted storage node votes at once. */
  VOTING_ON_AN_OLD_DISK,
  /** Clients do not ask whether the group has grown. */
  WRITING_TO_A_FORMER_GROUP,
  /** Nobody asks that of a group of two or more. */
  GUARDING_ONLY_A_LONE_MEMBER,
  /** A member of a former group that ran by itself brings its journal into the present one. */
  KEEPING_A_FORMER_JOURNAL,
  /** The check behind can-lose takes any answer for proof of a disk. */
  BELIEVING_A_HUNG_MEMBER,
  /** The keepers are never told of the zones. */
  IGNORING_ZONES,
  /** A peer answers from whatever basis it has. */
  IGNORING_MIN_T,
  /** A peer answers for a date without waiting for it to be settled. */
  NO_WATERMARK,
  /** The writer lets an attempt commit after its key has been told of a conflict. */
  FORGETTING_CONFLICTS,
  /** The writer forgets a refusal once it has moved from refs to segments. */
  IGNORING_STORED_REFUSALS,
  /** A keeper counts no missing copy, and waits for its next pass to repair one. */
  RECOVERED_TOO_SOON,
  /** A peer answers from a cached history that stops short of the read's t. */
  TRUSTING_A_SHORT_HISTORY,
  /** A relay stores a family as it was fetched, without the transactions that came since. */
  STORING_A_LATE_FETCH,
  /** A relay starts from a file or a copy, without the transactions that came since. */
  RESTORING_WITHOUT_THE_LOG;

  List<Patch> patches() {
    ClassDesc feed = ClassDesc.of("dev.varve.feed.FeedServer");
    ClassDesc committer = ClassDesc.of("dev.varve.transactor.pipeline.Committer");
    return switch (this) {
      case NONE -> List.of();
      case WRITING_TO_A_FORMER_GROUP ->
          List.of(
              new Patch(
                  "dev.varve.storage.tail.Growth",
                  "Growth.isCleared",
                  (code, _) -> code.pop().iconst_1()));
      case GUARDING_ONLY_A_LONE_MEMBER ->
          List.of(
              new Patch(
                  "dev.varve.storage.tail.Growth",
                  "mayBeHiddenBy"::equals,
                  "Stream.count",
                  (code, call) ->
                      code.with(call)
                          .aload(1)
                          .invokevirtual(
                              ClassDesc.of("dev.varve.storage.tail.Group"),
                              "isLone",
                              MethodTypeDesc.ofDescriptor("()Z"))
                          .i2l()
                          .lmul()));
      case KEEPING_A_FORMER_JOURNAL ->
          List.of(
              new Patch("dev.varve.quorum.member.Standing", "Store.hide", (code, _) -> code.pop()));
      case BELIEVING_A_HUNG_MEMBER ->
          List.of(
              new Patch(
                  "dev.varve.audit.verify.RedundancyCheck",
                  "ofTail"::equals,
                  "Stream.noneMatch",
                  (code, _) -> code.pop2().iconst_1()),
              new Patch(
                  "dev.varve.quorum.journal.Store",
                  "Journal.hasWaited",
                  (code, _) -> code.pop2().iconst_0()),
              new Patch(
                  "dev.varve.audit.verify.CommitCheck$Survey",
                  "Fitness.diskTrouble",
                  (code, _) -> code.pop().aconst_null()),
              new Patch(
                  "dev.varve.audit.verify.CommitCheck$Survey",
                  "fitMembers"::equals,
                  "Boolean.booleanValue",
                  (code, _) -> code.pop().iconst_1()));
      case IGNORING_ZONES ->
          List.of(
              new Patch(
                  "dev.varve.node.Nodes", "Cluster.hasZones", (code, _) -> code.pop().iconst_0()));
      case FENCING_OFF ->
          List.of(
              new Patch(
                  "dev.varve.quorum.member.Acceptor",
                  Set.of("take", "hear", "vote")::contains,
                  "Store.promised",
                  (code, _) -> code.pop().lconst_0()));
      case ACKNOWLEDGING_BEFORE_SYNC ->
          List.of(
              new Patch(
                  "dev.varve.quorum.member.Acceptor",
                  "Store.saved",
                  (code, call) ->
                      code.pop()
                          .invokestatic(
                              ClassDesc.of("dev.varve.runtime.Unit"), "done", call.typeSymbol())));
      case PUBLISHING_BEFORE_COMMIT ->
          List.of(
              new Patch(
                  "dev.varve.transactor.pipeline.Committer",
                  "FeedServer.publish",
                  (code, _) -> code.pop2()),
              new Patch(
                  "dev.varve.transactor.pipeline.Committer",
                  "LogWriter.append",
                  (code, call) ->
                      code.dup()
                          .aload(0)
                          .getfield(committer, "feed", feed)
                          .swap()
                          .invokevirtual(
                              feed,
                              "publish",
                              MethodTypeDesc.ofDescriptor("(Ldev/varve/model/Batch;)V"))
                          .with(call)));
      case VOTING_ON_AN_OLD_DISK ->
          List.of(
              new Patch(
                  "dev.varve.quorum.member.Standing",
                  "RestartRule.isMet",
                  (code, _) -> code.pop2().pop().iconst_1()));
      case IGNORING_MIN_T ->
          List.of(
              new Patch("dev.varve.peer.Bases", "Basis.minT", (code, _) -> code.pop().lconst_0()));
      case FORGETTING_CONFLICTS ->
          List.of(
              new Patch(
                  "dev.varve.transactor.pipeline.Applier",
                  "RefusalGuard.refuse",
                  (code, _) -> code.swap().pop().swap().pop()));
      case IGNORING_STORED_REFUSALS ->
          List.of(
              new Patch(
                  "dev.varve.transactor.refusals.Refusals",
                  "RefusalTables.level",
                  (code, _) -> code.pop2().loadConstant(-1L)));
      case RECOVERED_TOO_SOON ->
          List.of(
              new Patch(
                  "dev.varve.segments.Balancer",
                  "Neighbours.lacking",
                  (code, _) -> code.pop2().iconst_0()),
              new Patch(
                  "dev.varve.segments.Balancer",
                  "Shortfall.size",
                  (code, _) -> code.pop().iconst_0()),
              new Patch("dev.varve.segments.Balancer", "Shortfall.doubt", (code, _) -> code.pop()));
      case TRUSTING_A_SHORT_HISTORY ->
          List.of(
              new Patch(
                  "dev.varve.peer.relayed.RelayedDb",
                  "RelayedDb.isShared",
                  (code, _) -> code.pop().iconst_1()));
      case STORING_A_LATE_FETCH ->
          List.of(
              new Patch(
                  "dev.varve.relay.store.RelayDb",
                  "TieredDb.caughtUp",
                  (code, _) -> code.pop2().swap().pop().swap().pop()));
      case RESTORING_WITHOUT_THE_LOG ->
          List.of(
              new Patch(
                  "dev.varve.relay.load.CacheRestore",
                  "CacheRestore.runAll",
                  (code, _) -> code.pop2()));
      case NO_WATERMARK ->
          Stream.of("dev.varve.peer.Bases", "dev.varve.peer.PeerDatabase")
              .map(name ->
                  new Patch(
                      name,
                      "Position.settledMicros",
                      (code, _) -> code.pop().loadConstant(Long.MAX_VALUE)))
              .toList();
    };
  }
}

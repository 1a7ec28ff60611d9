/**
 * The replicated log tail and refs.
 *
 * <p>There is no leader among the storage nodes. Each is an {@code Acceptor} that checks epochs and
 * ballots, and clients write straight to a quorum: {@code QuorumLog} elects an {@code EpochWriter},
 * and {@code QuorumRefs} runs CASPaxos. Every reply carries a {@code Stamp}, which decides whether
 * it may be counted with the others.
 *
 * <p>Acceptors also poll each other ({@code Gossip}). From the reports they copy what they lack
 * ({@code CatchUp}), prove commits that the writer never announced, take the median clock, and
 * apply the {@code RestartRule}, which also hands the group over to new members.
 *
 * <p>An acceptor's state ({@code Store}) belongs to one loop that never blocks. Changes go to one
 * {@code Journal}, and a vote leaves only once everything that it speaks of has been synced.
 */
@NullMarked
package dev.varve.quorum;

import org.jspecify.annotations.NullMarked;

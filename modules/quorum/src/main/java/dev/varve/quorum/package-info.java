/**
 * The replicated log tail and refs.
 *
 * <p>There is no leader among the storage nodes. Each is an {@code Acceptor} that checks epochs and
 * ballots, and clients write straight to a quorum: {@code QuorumLog} elects an {@code EpochWriter},
 * and {@code QuorumRefs} runs CASPaxos. Every reply carries a {@code Stamp}, which decides whether
 * it may be counted with the others.
 */
@NullMarked
package dev.varve.quorum;

import org.jspecify.annotations.NullMarked;

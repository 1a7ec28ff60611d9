/**
 * A member of the log group, which votes on appends and refs.
 *
 * <p>Acceptors also poll each other ({@code Gossip}). From the reports they copy what they lack
 * ({@code CatchUp}), prove commits that the writer never announced, take the median clock, and
 * apply the {@code RestartRule}, which also hands the group over to new members.
 */
@NullMarked
package dev.varve.quorum.member;

import org.jspecify.annotations.NullMarked;

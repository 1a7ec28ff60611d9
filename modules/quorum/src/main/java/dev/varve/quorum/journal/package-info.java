/**
 * A member's lasting state, and the files that hold it.
 *
 * <p>The {@code Store} belongs to one loop that never blocks. Changes go to one {@code Journal},
 * and a vote leaves only once everything that it speaks of has been synced.
 */
@NullMarked
package dev.varve.quorum.journal;

import org.jspecify.annotations.NullMarked;

/**
 * The standard load: an insurer's claims, as pure functions of a seed.
 *
 * <p>Writes are numbered by <em>ticks</em>. The {@link dev.varve.oracle.load.Schedule} says which
 * step of which claim each tick is, and {@link dev.varve.oracle.load.Stories} says what that step
 * holds. Neither keeps state that grows with the store, so any process can produce any write and
 * check any answer alone. Start at {@link dev.varve.oracle.load.StandardLoad}.
 *
 * <p>A <em>fact</em> is an assertion or a retraction, so replacing a value is two facts. Sizes
 * count only the facts about a claim and its parts. A transaction's own four (instant, author, key
 * and user) come on top.
 */
@NullMarked
package dev.varve.oracle.load;

import org.jspecify.annotations.NullMarked;

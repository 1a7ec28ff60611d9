/**
 * What a writer keeps of the present, so that most transactions read neither runs nor novelty.
 *
 * <p>The rules ask three things again and again: an attribute's current values, a family's next
 * member, and who holds a unique value. A cached history answers those with every past value and
 * every long text beside them. {@link dev.varve.tx.cache.CurrentValueCache} keeps only the answers:
 * {@code Family} the values, {@code HolderHints} who may hold a unique value, and {@code
 * SeenValues} which ones nobody can. All of it is bounded, and whatever it lacks is read from the
 * database.
 */
@NullMarked
package dev.varve.tx.cache;

import org.jspecify.annotations.NullMarked;

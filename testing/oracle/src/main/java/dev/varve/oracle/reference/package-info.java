/**
 * A database that is too simple to be wrong: a list of facts, searched by brute force. It takes and
 * gives data in the shape of the HTTP interface. {@link dev.varve.oracle.reference.RandomHistory}
 * makes transactions for it and for the real thing.
 *
 * <p>It leaves out tuples, transaction functions, facts about transactions, and the recursion and
 * options of pull. Values must be written in their canonical form.
 */
@NullMarked
package dev.varve.oracle.reference;

import org.jspecify.annotations.NullMarked;

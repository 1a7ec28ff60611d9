/**
 * Checks Varve's answers from outside: against Datomic, and against its own past.
 *
 * <p>A {@code Trial} sends one seed's transactions to {@code Twins}, a database of each kind, and
 * then reads both through {@code View}s. Everything is generated in Varve's terms, and {@code
 * Translator} carries it across. Answers that differ are either a named {@code Difference}, which
 * the {@code Report} counts, or a mismatch, which fails the run. Datomic is only ever called
 * through its public API.
 */
@NullMarked
package dev.varve.datomic;

import org.jspecify.annotations.NullMarked;

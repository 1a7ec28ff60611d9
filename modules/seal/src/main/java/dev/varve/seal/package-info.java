/**
 * Personal data that can be erased. Varve holds only ciphertext, each person's under a key of their
 * own. The keys are in PostgreSQL, which can forget. Start at {@link dev.varve.seal.Seal}.
 */
@NullMarked
package dev.varve.seal;

import org.jspecify.annotations.NullMarked;

/**
 * Checks that the parts of a run agree with each other.
 *
 * <p>{@code RunVerifier} reads a stored run in full, and trusts none of it. {@code Audit} holds the
 * four orders against each other, there and while a run is written.
 */
@NullMarked
package dev.varve.index.run.verify;

import org.jspecify.annotations.NullMarked;

/**
 * Holds what clients sent and got against the promises and the final log. It does no I/O: give
 * {@link dev.varve.faults.check.Checker} the calls and the log, and it returns violations.
 *
 * <p>The model is a set of <em>subjects</em>, each holding a number that is 0 until it is written.
 * Every write swaps one subject's number for one that it has never held. A claim is a subject whose
 * number is its version, and a contended register is one whose numbers are unique.
 *
 * <p>The database names its own serial order, by giving each transaction a number. So strict
 * serializability needs no search: that order must be legal, and must agree with real time.
 */
@NullMarked
package dev.varve.faults.check;

import org.jspecify.annotations.NullMarked;

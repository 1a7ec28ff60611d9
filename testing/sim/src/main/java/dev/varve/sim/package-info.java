/**
 * A whole cluster of the real code on a fake clock, network and disk, under faults.
 *
 * <p>A {@code Simulation} draws a {@code Setup} from its seed and starts a {@code Rig}. {@code
 * Writers} and {@code Readers} use it while the {@code Nemesis} breaks it, and {@code Recovery}
 * demands progress whenever the faults stop. The {@code Ledger} learns the one true history from
 * the wire, and the {@code Referee} ends the run at the first broken {@code Invariant}.
 *
 * <p>A {@code Lab} loads all of this and the system afresh, so that it can plant a fault in the
 * classes. {@code Simulate} runs many seeds.
 */
@NullMarked
package dev.varve.sim;

import org.jspecify.annotations.NullMarked;

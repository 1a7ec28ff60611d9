/**
 * The fault harness for real processes, behind {@code bin/faults}.
 *
 * <p>One process holds all the clients ({@code Workload}), so that one clock orders their calls.
 * They use peers embedded in it and peers behind HTTP, and write every attempt to a {@code
 * CallFile}. An {@code Audit} then reads the log through a fresh peer and runs the checker. Those
 * two work on any cluster. On one machine, a {@code Nemesis} hurts a {@code LocalCluster}
 * meanwhile.
 */
@NullMarked
package dev.varve.faults;

import org.jspecify.annotations.NullMarked;

/**
 * Runs the standard load against a cluster, checks every answer and reports the waits.
 *
 * <p>A run has five parts, which share nothing but the database and a few files, so each can be on
 * a machine of its own: {@link Preload} imports the past, {@link Plan} fixes rates and a starting
 * time, each {@link Driver} plays its share and leaves a {@link Tally} and its {@link Evidence},
 * {@link Audit} holds that evidence against the log, and {@link Report} merges the tallies. {@link
 * LocalRun} does it all on one machine.
 */
@NullMarked
package dev.varve.bench;

import org.jspecify.annotations.NullMarked;

/**
 * The standard load replayed inside one process, to count what peers ask of storage.
 *
 * <p>{@link dev.varve.bench.replay.Recording} puts the load's transactions through the real rules
 * and the real run writer, once. {@link dev.varve.bench.replay.Replay} then plays its last minutes
 * to any number of peers, each with the real caches. Time is simulated and storage is in memory, so
 * the counts do not depend on the machine, and nothing here measures a wait.
 */
@NullMarked
package dev.varve.bench.replay;

import org.jspecify.annotations.NullMarked;

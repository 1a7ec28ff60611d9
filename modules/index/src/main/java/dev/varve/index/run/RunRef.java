package dev.varve.index.run;

import dev.varve.storage.SegmentId;

/**
 * A run as a root lists it. It holds every datom with t in ({@code afterT}, {@code lastT}].
 *
 * @param job the job that wrote all its segments
 * @param digest the order-free {@code DatomDigest} of its datoms, which adds up across runs
 * @param bytes its stored size, for one copy
 */
public record RunRef(
    SegmentId.Job job, long afterT, long lastT, long datoms, long digest, long bytes) {}

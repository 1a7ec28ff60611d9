package dev.varve.server;

/**
 * What is known of when a request was sent, by {@link System#nanoTime}.
 *
 * @param connectedAfterNs it was certainly sent after this
 * @param sentAfterNs it was sent after this, unless its client pipelines
 */
record Arrival(long connectedAfterNs, long sentAfterNs) {}

package dev.varve.faults.check;

import org.jspecify.annotations.Nullable;

/**
 * A transaction in the final log.
 *
 * @param subject the subject that it changed, or null if it only sets the database up
 * @param from the number that it retracted, or 0
 */
public record Entry(
    long t,
    long instantMicros,
    String key,
    @Nullable String subject,
    long from,
    long to,
    long content) {}

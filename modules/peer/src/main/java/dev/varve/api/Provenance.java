package dev.varve.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * When a transaction was made, by whom and why.
 *
 * @param author the authenticated caller, recorded by the transactor
 * @param user the end user that the application named
 */
public record Provenance(
    Instant instant, String author, @Nullable String user, @Nullable String reason) {}

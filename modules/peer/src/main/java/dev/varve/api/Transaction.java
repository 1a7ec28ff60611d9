package dev.varve.api;

import java.util.List;

/** A committed transaction. Its facts include those about the transaction itself. */
public record Transaction(long t, Provenance provenance, List<Fact> facts) {}

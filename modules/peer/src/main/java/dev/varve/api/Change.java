package dev.varve.api;

/** One row of a history or a diff. */
public record Change(Fact fact, Provenance provenance) {}

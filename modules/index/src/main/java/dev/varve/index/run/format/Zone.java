package dev.varve.index.run.format;

/** The lowest and the highest entity that have an attribute's datoms in a run. */
public record Zone(int a, long firstE, long lastE) {}

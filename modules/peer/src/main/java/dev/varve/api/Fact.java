package dev.varve.api;

import dev.varve.model.Keyword;

/** A datom with its attribute named. */
public record Fact(long e, Keyword a, Object v, long t, boolean added) {}

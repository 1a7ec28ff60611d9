package dev.varve.index.run;

/** The lowest and the highest entity that have an attribute's datoms in a run. */
record Zone(int a, long firstE, long lastE) {}

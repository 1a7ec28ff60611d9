package dev.varve.oracle.reference;

/**
 * An assertion or a retraction.
 *
 * @param a the first name that the attribute had
 */
public record Datom(long e, String a, Object v, long t, boolean added) {}

package dev.varve.model;

/**
 * One fact: transaction {@code t} asserted or retracted that entity {@code e} has value {@code v}
 * for the attribute whose entity id is {@code a}. {@link Values} lists the classes of values.
 */
public record Datom(long e, int a, Object v, long t, boolean added) {}

package dev.varve.tx;

/**
 * Who sent a transaction, as the writer has authenticated them.
 *
 * @param admin whether they may change existing attributes and checks
 */
public record Author(String name, boolean admin) {}

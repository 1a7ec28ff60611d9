package dev.varve.model;

/**
 * A tempid written as {@code #db/id}. Strings and negative numbers serve as tempids too.
 *
 * @param number the negative number in the literal, or 0 if it has none: then each occurrence is an
 *     entity of its own
 */
public record TempId(String partition, long number) {}

package dev.varve.oracle.load;

import org.jspecify.annotations.Nullable;

/**
 * A fact that a claim's history must show.
 *
 * @param owner the number of the claim or the key of the component, since ids are the database's
 * @param value a component's key if it is a link, and null if it is any other ref
 */
public record Row(Object owner, String attribute, @Nullable Object value, boolean added) {}

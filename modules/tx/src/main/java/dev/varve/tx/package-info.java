/**
 * The interfaces that an application's functions and predicates implement, and the limits and terms
 * that all handling of a transaction shares.
 */
@NullMarked
package dev.varve.tx;

import org.jspecify.annotations.NullMarked;

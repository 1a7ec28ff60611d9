/**
 * Runs one claims workload on Varve and on its rivals, with every kind of answer checked against
 * the workload's own record. {@link dev.varve.rivals.Comparison} has the method, and each {@link
 * dev.varve.rivals.Store} is one database used in the fastest way that was found for it.
 */
@NullMarked
package dev.varve.rivals;

import org.jspecify.annotations.NullMarked;

/**
 * The read-only client of the log tail and refs. It knows who the group's members are and takes
 * committed data from any one of them, so it holds no consensus code.
 */
@NullMarked
package dev.varve.storage.tail;

import org.jspecify.annotations.NullMarked;

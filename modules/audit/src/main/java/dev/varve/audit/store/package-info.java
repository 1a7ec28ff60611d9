/** The places where a backup's files are kept. */
@NullMarked
package dev.varve.audit.store;

import org.jspecify.annotations.NullMarked;

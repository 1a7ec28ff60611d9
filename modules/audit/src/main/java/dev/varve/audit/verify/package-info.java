/** Checks a database, and whether its cluster can lose a node or a zone. */
@NullMarked
package dev.varve.audit.verify;

import org.jspecify.annotations.NullMarked;

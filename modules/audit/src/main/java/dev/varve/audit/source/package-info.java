/** The places where a whole database is stored, behind one interface. */
@NullMarked
package dev.varve.audit.source;

import org.jspecify.annotations.NullMarked;

/** The places where a whole database is stored, behind one interface, and the files of a backup. */
@NullMarked
package dev.varve.audit.source;

import org.jspecify.annotations.NullMarked;

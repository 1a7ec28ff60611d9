/** The root, which says what runs and sealed log a database has, and the ref that holds it. */
@NullMarked
package dev.varve.index.root;

import org.jspecify.annotations.NullMarked;

/**
 * Decides who may see and change each fact. Every read and write for a viewer asks {@link
 * dev.varve.db.rights.Rights}, and most do so through {@link dev.varve.db.rights.FilteredDb}.
 *
 * <p>A rule names attributes and covers entities. A fact is shown if one of the viewer's rules does
 * both, and the fact is not withheld. {@code Grants} has the rules of attributes, and {@code
 * Coverage} works out those of entities.
 */
@NullMarked
package dev.varve.db.rights;

import org.jspecify.annotations.NullMarked;

/** What full-text search means: the words of a text, and whether a search matches them. */
@NullMarked
package dev.varve.index.text;

import org.jspecify.annotations.NullMarked;

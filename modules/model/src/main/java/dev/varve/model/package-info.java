/** Facts, values, schema and the log's record format. */
@NullMarked
package dev.varve.model;

import org.jspecify.annotations.NullMarked;

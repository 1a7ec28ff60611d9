/** The rules that turn a transaction request into facts. */
@NullMarked
package dev.varve.tx;

import org.jspecify.annotations.NullMarked;

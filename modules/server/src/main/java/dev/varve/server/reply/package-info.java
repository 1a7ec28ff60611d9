/** Replies, whole or streamed. */
@NullMarked
package dev.varve.server.reply;

import org.jspecify.annotations.NullMarked;

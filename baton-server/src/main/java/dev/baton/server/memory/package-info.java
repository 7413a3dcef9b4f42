/** Bounds the bytes that a server holds for its clients and workers. */
@NullMarked
package dev.baton.server.memory;

import org.jspecify.annotations.NullMarked;

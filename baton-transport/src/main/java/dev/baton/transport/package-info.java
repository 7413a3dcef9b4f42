/** Connections between servers. */
@NullMarked
package dev.baton.transport;

import org.jspecify.annotations.NullMarked;

/** Connections between servers. */
@NullMarked
package dev.baton.journal.transport;

import org.jspecify.annotations.NullMarked;

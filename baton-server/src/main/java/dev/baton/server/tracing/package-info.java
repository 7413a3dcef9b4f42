/** The spans that a server adds to the traces of tasks. */
@NullMarked
package dev.baton.server.tracing;

import org.jspecify.annotations.NullMarked;

/** Wiring, configuration, routing, and the HTTP and worker APIs. */
@NullMarked
package dev.baton.server;

import org.jspecify.annotations.NullMarked;

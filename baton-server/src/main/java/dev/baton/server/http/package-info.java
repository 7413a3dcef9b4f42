/** The HTTP server of a node: its routes, and the roles that may use them. */
@NullMarked
package dev.baton.server.http;

import org.jspecify.annotations.NullMarked;

/** Delivers commands and queries to the replicas that can serve them. */
@NullMarked
package dev.baton.server.routing;

import org.jspecify.annotations.NullMarked;

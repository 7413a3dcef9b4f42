/** The servers of a cluster, and the placement and movement of replicas. */
@NullMarked
package dev.baton.server.membership;

import org.jspecify.annotations.NullMarked;

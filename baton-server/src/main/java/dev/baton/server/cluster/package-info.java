/** The exchange of node status, and leader balancing. */
@NullMarked
package dev.baton.server.cluster;

import org.jspecify.annotations.NullMarked;

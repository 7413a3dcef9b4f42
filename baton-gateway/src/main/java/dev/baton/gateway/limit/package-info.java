/** The circuit breaker and the cluster-wide rate limits. */
@NullMarked
package dev.baton.gateway.limit;

import org.jspecify.annotations.NullMarked;

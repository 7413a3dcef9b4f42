/** Prometheus metrics. */
@NullMarked
package dev.baton.server.metrics;

import org.jspecify.annotations.NullMarked;

/**
 * Decides when and where a client sends each attempt of a request. It has no threads, sockets or
 * clocks, so that the harness's clients run the same code. It is not part of the public API.
 */
@NullMarked
package dev.baton.sdk.failover;

import org.jspecify.annotations.NullMarked;

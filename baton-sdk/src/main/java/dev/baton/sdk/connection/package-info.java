/** A worker's WebSocket sessions with the servers. Not part of the public API. */
@NullMarked
package dev.baton.sdk.connection;

import org.jspecify.annotations.NullMarked;

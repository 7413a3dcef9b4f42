/** The endpoints of the HTTP API, which turn requests into commands and queries for shards. */
@NullMarked
package dev.baton.server.http.endpoint;

import org.jspecify.annotations.NullMarked;

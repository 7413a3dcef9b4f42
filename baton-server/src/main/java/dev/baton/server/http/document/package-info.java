/** The JSON documents of the HTTP API, written directly from protocol messages. */
@NullMarked
package dev.baton.server.http.document;

import org.jspecify.annotations.NullMarked;

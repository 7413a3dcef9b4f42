/**
 * An HTTP/1.1 and HTTP/2 client that writes a request at most once, directly after its permit
 * check. The state of a pool belongs to one event loop.
 */
@NullMarked
package dev.baton.gateway.http;

import org.jspecify.annotations.NullMarked;

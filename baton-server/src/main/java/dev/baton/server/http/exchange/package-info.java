/** What every HTTP request passes through: access control, limits, parsing and error replies. */
@NullMarked
package dev.baton.server.http.exchange;

import org.jspecify.annotations.NullMarked;

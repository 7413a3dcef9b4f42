/** Certificates and bearer tokens. */
@NullMarked
package dev.baton.server.security;

import org.jspecify.annotations.NullMarked;

/**
 * The cluster configuration and its file. Constructors replace null by the default and validate.
 */
@NullMarked
package dev.baton.server.config;

import org.jspecify.annotations.NullMarked;

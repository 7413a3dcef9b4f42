/** The settings of a provider. Constructors replace null by the default and validate. */
@NullMarked
package dev.baton.gateway.config;

import org.jspecify.annotations.NullMarked;

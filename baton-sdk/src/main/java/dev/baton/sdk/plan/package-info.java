/** The built-in {@code plan} task type, written on the public SDK. */
@NullMarked
package dev.baton.sdk.plan;

import org.jspecify.annotations.NullMarked;

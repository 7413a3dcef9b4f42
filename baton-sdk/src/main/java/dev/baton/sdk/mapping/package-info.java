/** The mapping between JSON and the values of task code. */
@NullMarked
package dev.baton.sdk.mapping;

import org.jspecify.annotations.NullMarked;

/**
 * The value mappings of tasks whose first step has no {@code mapping_version}, which release 0.1.0
 * and its predecessors began. Their recorded steps depend on this behavior, so it must not change.
 */
@NullMarked
package dev.baton.sdk.legacy;

import org.jspecify.annotations.NullMarked;

/** Protobuf messages, identifiers and limits. */
@NullMarked
package dev.baton.protocol;

import org.jspecify.annotations.NullMarked;

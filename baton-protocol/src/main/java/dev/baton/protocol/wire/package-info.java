/**
 * Reads and writes Protobuf's wire format in place, for the few messages that every replica handles
 * for every call. All other code uses the generated classes.
 */
@NullMarked
package dev.baton.protocol.wire;

import org.jspecify.annotations.NullMarked;

/** File operations that the log and the state store share. */
@NullMarked
package dev.baton.storage.file;

import org.jspecify.annotations.NullMarked;

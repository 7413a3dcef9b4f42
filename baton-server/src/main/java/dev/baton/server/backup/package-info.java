/** The files of backups, and the data directories that are restored from them. */
@NullMarked
package dev.baton.server.backup;

import org.jspecify.annotations.NullMarked;

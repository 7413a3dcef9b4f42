/** The hosts' disks, including a file system that loses unsynced writes on demand. */
@NullMarked
package dev.baton.harness.disk;

import org.jspecify.annotations.NullMarked;

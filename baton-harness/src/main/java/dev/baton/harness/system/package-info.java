/** Linux system calls and child processes, as the test cluster uses them. */
@NullMarked
package dev.baton.harness.system;

import org.jspecify.annotations.NullMarked;

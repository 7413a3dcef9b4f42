/** The commands that start a local test cluster. */
@NullMarked
package dev.baton.cli.harness;

import org.jspecify.annotations.NullMarked;

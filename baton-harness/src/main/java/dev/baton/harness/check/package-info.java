/** Checks the promises against the records of clients and providers. */
@NullMarked
package dev.baton.harness.check;

import org.jspecify.annotations.NullMarked;

/** Input generators for the tests of the other modules. */
@NullMarked
package dev.baton.testsupport;

import org.jspecify.annotations.NullMarked;

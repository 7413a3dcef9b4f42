/** Client and worker runtime. */
@NullMarked
package dev.baton.sdk;

import org.jspecify.annotations.NullMarked;

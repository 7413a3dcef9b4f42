/**
 * Decides how much work of each class a server accepts. Time and measurements are arguments. See
 * journal/admission-control.md.
 */
@NullMarked
package dev.baton.core.admission;

import org.jspecify.annotations.NullMarked;

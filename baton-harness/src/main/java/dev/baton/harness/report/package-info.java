/** The figures and verdict of a run, as text, JSON and a chart. */
@NullMarked
package dev.baton.harness.report;

import org.jspecify.annotations.NullMarked;

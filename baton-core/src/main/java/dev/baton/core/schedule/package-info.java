/** The rules for schedules that leaders, the HTTP API and the test kit share. */
@NullMarked
package dev.baton.core.schedule;

import org.jspecify.annotations.NullMarked;

/** The client and operator commands: task, effect, provider and cluster. */
@NullMarked
package dev.baton.cli.client;

import org.jspecify.annotations.NullMarked;

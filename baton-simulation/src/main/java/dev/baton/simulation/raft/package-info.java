/** Servers that run the real Raft core on simulated disks and links, with its safety checks. */
@NullMarked
package dev.baton.simulation.raft;

import org.jspecify.annotations.NullMarked;

package dev.baton.core.apply;

import dev.baton.protocol.Command;

/**
 * A command of a committed entry. The three that each call needs are read in place, without copying
 * their payloads. Any other is {@link Parsed}, so a new command needs no view.
 */
sealed interface CommandView permits UpdateView, ReportView, TimerView, CommandView.Parsed {
  /** A command without a view of its own. */
  record Parsed(Command command) implements CommandView {}
}

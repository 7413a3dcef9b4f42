package dev.baton.harness.check;

import java.util.List;

/** A statement about a task, with the events that show it. */
public record TaskExample(String message, List<String> history) {}

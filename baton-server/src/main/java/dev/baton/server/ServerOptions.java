package dev.baton.server;

import java.nio.file.Path;

/**
 * The settings of one server process that are not part of the cluster configuration.
 *
 * @see dev.baton.replica.JournalOptions
 */
public record ServerOptions(
    String nodeName, Path dataDirectory, Path markerDirectory, boolean diskConfirmedCurrent) {}

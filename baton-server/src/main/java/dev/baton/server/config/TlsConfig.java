package dev.baton.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;

/**
 * The PEM files of a server. In each path, the text <code>{node}</code> stands for its name.
 *
 * @param caFile the authorities whose certificates identify servers of this cluster
 */
public record TlsConfig(Path caFile, Path certificateFile, Path privateKeyFile) {
  public TlsConfig {
    checkArgument(caFile != null, "ca_file is required");
    checkArgument(certificateFile != null, "certificate_file is required");
    checkArgument(privateKeyFile != null, "private_key_file is required");
  }

  public TlsConfig resolveForNode(String nodeName) {
    return new TlsConfig(
        resolveFile(caFile, nodeName),
        resolveFile(certificateFile, nodeName),
        resolveFile(privateKeyFile, nodeName));
  }

  private static Path resolveFile(Path file, String nodeName) {
    return Path.of(file.toString().replace("{node}", nodeName));
  }
}

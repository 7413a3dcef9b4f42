package dev.baton.harness.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.baton.harness.network.HostId;
import dev.baton.harness.system.Commands;
import dev.baton.harness.system.Directories;
import dev.baton.harness.system.JavaCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The certificates and tokens of a secure test cluster, as {@code baton cluster init} writes them.
 */
public record Credentials(ClusterLayout layout) {
  public void createFiles() throws IOException {
    var initArguments =
        new ArrayList<>(List.of("cluster", "init", "--output-dir=" + resolvePath("")));
    for (HostId host : layout.listHosts()) {
      initArguments.add(
          "--node=%s,%s,%s"
              .formatted(host.getName(), host.region(), layout.getServerUrl(host).getAuthority()));
    }
    runBaton(initArguments);
    List<String> providerHostOptions =
        layout.providers().stream()
            .map(provider -> "--host=" + layout.getProviderUrl(provider).getHost())
            .distinct()
            .toList();
    runBaton(
        Commands.joinWords(
            List.of(
                "cluster",
                "issue-certificate",
                "--config=" + getConfigFile(),
                "--node=" + getFirstHostName()),
            providerHostOptions));
  }

  /** Copies the files that {@link #createFiles} wrote to {@code sourceDirectory}. */
  public void copyFiles(Path sourceDirectory) throws IOException {
    for (String name : List.of("cluster.yaml", "tls", "tokens")) {
      Directories.copyDirectory(sourceDirectory.resolve(name), resolvePath(name));
    }
  }

  /** Its paths are relative to the run directory. */
  JsonNode readSecuritySection() throws IOException {
    return new YAMLMapper().readTree(getConfigFile().toFile()).required("security");
  }

  Path getCaFile() {
    return resolvePath("tls/ca.crt");
  }

  Path getTokenFile(String role) {
    return resolvePath("tokens/" + role + ".token");
  }

  /** The providers present the first host's certificate, which also names their addresses. */
  public Path getProviderCertificateDirectory() {
    return resolvePath("tls/" + getFirstHostName());
  }

  private String getFirstHostName() {
    return layout.listHosts().getFirst().getName();
  }

  private Path getConfigFile() {
    return resolvePath("cluster.yaml");
  }

  private Path resolvePath(String relativePath) {
    return layout.directory().root().resolve(relativePath);
  }

  private static void runBaton(List<String> arguments) throws IOException {
    Commands.runCommand(JavaCommand.buildCommand(List.of(), BatonSystem.MAIN_CLASS, arguments));
  }
}

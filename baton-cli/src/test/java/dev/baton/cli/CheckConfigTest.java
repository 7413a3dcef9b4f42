package dev.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckConfigTest {
  @TempDir Path directory;
  private final StringWriter errors = new StringWriter();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      tls: {ca_file: missing.pem}                                                 | 1 | missing.pem
      plugin: {jar_file: missing.jar, class_name: Signature}                      | 1 | missing.jar
      tls: {certificate_file: tls/a1/node.crt, private_key_file: tls/b1/node.key} | 1 | does not match
      tls: {certificate_file: tls/a1/node.crt, private_key_file: tls/a1/node.key} | 0 | ''
      tls: {certificate_file: combined.pem, private_key_file: combined.pem}       | 0 | ''
      """)
  void checksFilesOfProviders(String setting, int expectedExitCode, String expectedError)
      throws IOException {
    assertThat(runCommand("cluster", "init", "--output-dir", directory.toString())).isZero();
    Files.writeString(
        directory.resolve("combined.pem"),
        Files.readString(directory.resolve("tls/a1/node.key"))
            + Files.readString(directory.resolve("tls/a1/node.crt")));
    Path file = directory.resolve("cluster.yaml");
    Files.writeString(
        file,
        Files.readString(file)
            .replaceAll(
                "(?ms)^providers:.*",
                "providers: {card: {base_url: 'https://provider.test', " + setting + "}}"));

    int exitCode = runCommand("cluster", "check-config", "--config", file.toString());

    assertThat(exitCode).as(errors.toString()).isEqualTo(expectedExitCode);
    assertThat(errors.toString()).contains(expectedError);
  }

  @Test
  void issuesCertificateWithoutVariablesOfProviders() throws IOException {
    assertThat(runCommand("cluster", "init", "--output-dir", directory.toString())).isZero();
    Path file = directory.resolve("cluster.yaml");
    Files.writeString(
        file, "  hotel: {base_url: '${BATON_UNSET_TEST_URL}'}\n", StandardOpenOption.APPEND);

    assertThat(runCommand("cluster", "check-config", "--config", file.toString())).isOne();
    assertThat(
            runCommand("cluster", "issue-certificate", "--config", file.toString(), "--node", "a1"))
        .isZero();
  }

  @Test
  void issuesCertificateForConfigurationWithWebhookToken() {
    String path = directory.toString();
    assertThat(
            runCommand(
                "cluster", "init", "--output-dir", path, "--provider", "card=https://card.test"))
        .isZero();

    int exitCode =
        runCommand(
            "cluster", "issue-certificate", "--config", path + "/cluster.yaml", "--node", "a1");

    assertThat(exitCode).as("%s", errors).isZero();
  }

  private int runCommand(String... arguments) {
    return BatonCommand.createCommandLine(arguments)
        .setOut(new PrintWriter(new StringWriter()))
        .setErr(new PrintWriter(errors))
        .execute(arguments);
  }
}

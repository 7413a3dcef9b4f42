package dev.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatonCommandTest {
  @ParameterizedTest
  @CsvSource({
    "--help, fault-test",
    "help worker, Usage: baton worker",
    "worker --help, Usage: baton worker",
    "task --help, terminate",
    "help effect, acknowledge",
    "task status --help, --retry-timeout=DURATION",
    "task get --help, Usage: baton task status",
    "cluster create-token --help, --role",
    "cluster init --help, --output-dir",
    "distributed-test host --help, --output-dir=DIR",
    "distributed-test load --help, --output-dir=DIR"
  })
  void printsUsage(String commandLine, String expectedText) {
    String[] arguments = commandLine.split(" ", -1);
    var output = new StringWriter();

    int exitCode =
        BatonCommand.createCommandLine(arguments)
            .setOut(new PrintWriter(output))
            .execute(arguments);

    assertThat(exitCode).isZero();
    assertThat(output.toString()).contains(expectedText);
  }
}

package dev.baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.harness.system.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs an installed bin/baton with a fake JVM that records its arguments. */
@EnabledOnOs(OS.LINUX)
class AotCacheTest {
  private static final String CACHE_OPTION = "-XX:AOTCache=";
  private static final String FAKE_JAVA =
      """
      #!/usr/bin/env bash
      echo "$*" >>invocations
      printenv BATON_LAUNCHER_{COMMON,WORKER,AOT}_OPTIONS >exported-options
      for option; do
        [[ $option != -XX:AOTCacheOutput=* ]] || echo cache >"${option#*=}"
      done
      [[ $* != *--dry-run* || $(<lib/task.jsa) == intact ]] || exit
      [[ $option != create-aot-cache || ! -e training-fails ]]
      """;

  @TempDir private Path directory;

  @BeforeEach
  void installLauncher() throws IOException {
    Directories.copyDirectory(Path.of("../bin"), directory.resolve("bin"));
    writeFile("lib/baton.jar", "classes");
    writeFile("jdk/release", "JAVA_VERSION=\"25\"");
    writeFile("jdk/lib/modules", "classes");
    Files.setPosixFilePermissions(
        writeFile("jdk/bin/java", FAKE_JAVA), PosixFilePermissions.fromString("rwx------"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"server", "worker"})
  void usesCacheOnlyAfterItsCreation(String command) throws Exception {
    assertThat(runCommand(command)).doesNotContain(CACHE_OPTION);
    assertThat(readInvocations()).hasSize(1);

    runCommand("create-aot-cache");

    assertThat(runCommand(command)).contains(CACHE_OPTION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lib/baton.jar", "jdk/lib/modules", "lib/baton.aot"})
  void ignoresAndReplacesCacheAfterFileChange(String changedFile) throws Exception {
    runCommand("create-aot-cache");
    writeFile(changedFile, "changed classes");

    assertThat(runCommand("server")).doesNotContain(CACHE_OPTION);
    assertThat(runCommand("fault-test")).contains(CACHE_OPTION);
  }

  @Test
  void exportsOptionsOfWorkerToHarness() throws Exception {
    runCommand("fault-test");
    List<String> options = Files.readAllLines(directory.resolve("exported-options"));

    assertThat(options)
        .anyMatch(option -> option.endsWith("worker.jvm.options"))
        .anyMatch(option -> option.startsWith(CACHE_OPTION));
    assertThat(runCommand("worker")).contains(String.join(" ", options));
  }

  @Test
  void createsCacheWhenCheckoutIsBuilt() throws Exception {
    for (String name : List.of("pom.xml", "baton-cli/pom.xml", "baton-cli/src/main/Main.java")) {
      writeFile(name, "");
    }
    writeFile("bin/maven", "#!/bin/sh\nmkdir -p baton-cli/target && cp -R lib baton-cli/target\n");

    assertThat(startCommand("--version").waitFor()).isZero();

    assertThat(runCommand("server")).contains(CACHE_OPTION);
  }

  @Test
  void concurrentCommandsShareOneTrainingRun() throws Exception {
    for (Process process : List.of(startCommand("fault-test"), startCommand("fault-test"))) {
      assertThat(process.waitFor()).isZero();
    }

    assertThat(readInvocations())
        .hasSize(3)
        .filteredOn(line -> line.contains(CACHE_OPTION))
        .hasSize(2);
  }

  @Test
  void discardsOutputOfFailedTrainingRun() throws Exception {
    writeFile("training-fails", "");

    Process process = startCommand("create-aot-cache");

    assertThat(process.getInputStream()).asString(UTF_8).contains("was not created", "aot.log");
    assertThat(process.waitFor()).isOne();
    assertThat(runCommand("fault-test")).doesNotContain(CACHE_OPTION);
  }

  @Test
  void runsWithoutCacheIfFilesCannotBeWritten() throws Exception {
    // File permissions would not stop root.
    Files.createDirectory(directory.resolve("lib/baton.aot.log"));

    assertThat(runCommand("fault-test")).doesNotContain(CACHE_OPTION);
    assertThat(readInvocations()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, 5_000_000})
  void savesLoadedClassesOnlyIfTheDiskHasSpace(int availableKibibytes) throws Exception {
    String script =
        "#!/bin/sh\necho heading\necho disk 9000000 1 %d 1%% /\n".formatted(availableKibibytes);
    Files.setPosixFilePermissions(
        writeFile("programs/df", script), PosixFilePermissions.fromString("rwx------"));

    assertThat(runCommand("task list").contains("AutoCreateSharedArchive"))
        .isEqualTo(availableKibibytes > 5_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"task", "schedule", "effect", "provider", "cluster"})
  void runsClientCommandWithClassArchiveAndWithoutOptimizingCompiler(String command)
      throws Exception {
    assertThat(runCommand(command + " list"))
        .contains(command + ".jsa", "TieredStopAtLevel=1")
        .doesNotContain("TieredStopAtLevel=4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup --output=x", "verify-backup --from=x", "restore --from=x"})
  void runsBackupCommandWithOptimizingCompiler(String arguments) throws Exception {
    assertThat(runCommand("cluster " + arguments)).containsPattern("AtLevel=1 .*AtLevel=4");
  }

  @Test
  void verifiesClassArchiveOnceAndDeletesItAfterDamage() throws Exception {
    writeFile("lib/task.jsa", "intact");
    assertThat(runCommand("task list")).doesNotContain("VerifySharedSpaces");
    assertThat(runCommand("task list")).doesNotContain("VerifySharedSpaces");
    assertThat(readInvocations()).filteredOn(line -> line.contains("--dry-run")).hasSize(1);

    writeFile("lib/task.jsa", "damaged");

    assertThat(runCommand("task list")).contains("VerifySharedSpaces").doesNotContain("--dry-run");
    assertThat(directory.resolve("lib/task.jsa")).doesNotExist();
  }

  /** Checks that the command succeeds without output, and returns the last JVM's arguments. */
  private String runCommand(String command) throws IOException, InterruptedException {
    Process process = startCommand(command);
    assertThat(process.getInputStream()).asString(UTF_8).isEmpty();
    assertThat(process.waitFor()).isZero();
    return readInvocations().getLast();
  }

  private Process startCommand(String command) throws IOException {
    var builder = new ProcessBuilder(directory.resolve("bin/baton").toString());
    builder.command().addAll(List.of(command.split(" ", -1)));
    builder.environment().put("PATH", directory.resolve("programs") + ":" + System.getenv("PATH"));
    builder.environment().put("JAVA_HOME", directory.resolve("jdk").toString());
    return builder.directory(directory.toFile()).redirectErrorStream(true).start();
  }

  private List<String> readInvocations() throws IOException {
    return Files.readAllLines(directory.resolve("invocations"));
  }

  private Path writeFile(String name, String content) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, content);
  }
}

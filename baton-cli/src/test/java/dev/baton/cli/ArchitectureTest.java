package dev.baton.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.baton");

  @Test
  void modulesDependOnlyOnTheModulesBelowThem() {
    var architecture = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String module :
        List.of(
            "protocol",
            "core",
            "transport",
            "storage",
            "replica",
            "gateway",
            "server",
            "sdk",
            "harness",
            "cli")) {
      architecture = architecture.layer(module).definedBy("dev.baton." + module + "..");
    }
    architecture
        .whereLayer("protocol")
        .mayNotAccessAnyLayer()
        .whereLayer("core")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("transport")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("storage")
        .mayOnlyAccessLayers("core", "protocol")
        .whereLayer("replica")
        .mayOnlyAccessLayers("storage", "transport", "core", "protocol")
        .whereLayer("gateway")
        .mayOnlyAccessLayers("core", "protocol")
        .whereLayer("server")
        .mayOnlyAccessLayers("replica", "storage", "transport", "gateway", "core", "protocol")
        .whereLayer("sdk")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("harness")
        .mayOnlyAccessLayers("sdk", "protocol")
        .check(CLASSES);
  }

  @Test
  void coreUsesNoSocketsOrFiles() {
    noClasses()
        .that()
        .resideInAPackage("dev.baton.core..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.io..", "java.net..", "java.nio.file..", "java.nio.channels..")
        .check(CLASSES);
  }

  @Test
  void coreUsesNoThreadsClocksOrUnseededRandomness() {
    noClasses()
        .that()
        .resideInAPackage("dev.baton.core..")
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.belongToAnyOf(
                Thread.class, Executors.class, System.class, Clock.class, ThreadLocalRandom.class))
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(InstantSource.class, "system")
        .check(CLASSES);
  }
}

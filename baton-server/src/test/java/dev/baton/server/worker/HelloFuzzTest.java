package dev.baton.server.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.Hello;
import dev.baton.protocol.Limits;
import dev.baton.protocol.TaskType;
import dev.baton.testsupport.Mutants;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class HelloFuzzTest {
  private static final Hello HELLO =
      Hello.newBuilder()
          .setFormatVersion(FormatVersions.WORKER_PROTOCOL.newest())
          .setWorkerName("worker")
          .setRegion("a")
          .addTaskTypes(TaskType.newBuilder().setName("plan").setVersion(1))
          .build();

  @Provide
  Arbitrary<byte[]> generateMutants() {
    Arbitrary<String> names =
        Mutants.mutateText(List.of("name"), "", "\n", "\u0085", "é".repeat(128));
    return Arbitraries.oneOf(
        Mutants.mutateBytes(List.of(HELLO.toByteArray())),
        names.map(name -> HELLO.toBuilder().setWorkerName(name).build().toByteArray()),
        names.map(name -> HELLO.toBuilder().setRegion(name).build().toByteArray()),
        Combinators.combine(names, Arbitraries.integers())
            .as(
                (name, version) ->
                    HELLO.toBuilder()
                        .addTaskTypes(TaskType.newBuilder().setName(name).setVersion(version))
                        .build()
                        .toByteArray()));
  }

  @Property(seed = "1", tries = 5000)
  void acceptsOnlyValuesThatCanBeJournaledAndLogged(@ForAll("generateMutants") byte[] mutant) {
    Hello hello;
    try {
      hello = Hello.parseFrom(mutant);
      HelloValidator.checkHello(hello);
    } catch (InvalidProtocolBufferException | IllegalArgumentException refusal) {
      assertThat(refusal.getMessage()).isNotBlank();
      return;
    }
    List<String> names = Lists.newArrayList(hello.getWorkerName(), hello.getRegion());
    names.addAll(Lists.transform(hello.getTaskTypesList(), TaskType::getName));
    assertThat(names)
        .allSatisfy(
            name -> {
              assertThat(name).matches("\\P{Cc}+");
              assertThat(name.getBytes(UTF_8)).hasSizeLessThanOrEqualTo(Limits.MAX_NAME_BYTES);
            });
    assertThat(hello.getTaskTypesList()).allMatch(type -> type.getVersion() > 0);
    assertThat(HelloValidator.negotiateVersion(hello))
        .isBetween(FormatVersions.WORKER_PROTOCOL.oldest(), FormatVersions.WORKER_PROTOCOL.newest())
        .isLessThanOrEqualTo(hello.getFormatVersion());
  }
}

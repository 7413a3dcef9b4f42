package dev.baton.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Member;
import dev.baton.protocol.Membership;
import dev.baton.server.FileFuzzTestBase;
import dev.baton.testsupport.Mutants;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class MembershipFileFuzzTest extends FileFuzzTestBase {
  private static final Membership MEMBERSHIP =
      Membership.newBuilder()
          .setVersion(3)
          .addMembers(Member.newBuilder().setName("a1").setAddress("127.0.0.1:7100"))
          .build();

  @Provide
  Arbitrary<byte[]> generateMutants() throws IOException {
    new MembershipFile(directory).writeMembership(MEMBERSHIP);
    return Mutants.mutateBytes(List.of(Files.readAllBytes(directory.resolve("membership"))), "b1");
  }

  @Property(seed = "1")
  void ignoresDamagedFile(@ForAll("generateMutants") byte[] mutant) throws IOException {
    Files.write(directory.resolve("membership"), mutant);

    assertThat(new MembershipFile(directory).readMembership()).isIn(null, MEMBERSHIP);
  }
}

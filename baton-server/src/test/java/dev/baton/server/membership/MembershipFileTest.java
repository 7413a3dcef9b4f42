package dev.baton.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Membership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipFileTest {
  @Test
  void readsOnlyIntactFile(@TempDir Path directory) throws IOException {
    Membership membership = InitialMembership.createProposal(TestNodes.createNodes(1, 1, 1), 1);
    var file = new MembershipFile(directory);
    file.writeMembership(membership);
    assertThat(file.readMembership()).isEqualTo(membership);

    byte[] content = Files.readAllBytes(directory.resolve("membership"));
    for (int index = 0; index < content.length; index++) {
      byte[] corrupt = content.clone();
      corrupt[index]++;
      Files.write(directory.resolve("membership"), corrupt);
      assertThat(file.readMembership()).isNull();
      Files.write(directory.resolve("membership"), Arrays.copyOf(content, index));
      assertThat(file.readMembership()).isNull();
    }
  }
}

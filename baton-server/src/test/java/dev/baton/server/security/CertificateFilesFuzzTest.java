package dev.baton.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.server.FileFuzzTestBase;
import dev.baton.server.config.ConfigException;
import dev.baton.server.config.TlsConfig;
import dev.baton.testsupport.Mutants;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.function.UnaryOperator;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.lifecycle.BeforeProperty;

/** A damaged file is refused with its name, or still yields the certificate's key. */
class CertificateFilesFuzzTest extends FileFuzzTestBase {
  private TlsConfig files;
  private X509Certificate certificate;

  @BeforeProperty
  void createCertificates() throws Exception {
    files = TestCredentials.initializeCluster(directory).security().tls().resolveForNode("a1");
    certificate = PemFiles.readCertificates(files.certificateFile()).getFirst();
  }

  @Provide
  Arbitrary<byte[]> generateKeys() {
    return generatePemFiles(
        "PRIVATE KEY", PemFiles.readPrivateKey(files.privateKeyFile()).getEncoded());
  }

  @Provide
  Arbitrary<byte[]> generateCertificates() throws GeneralSecurityException {
    return generatePemFiles("CERTIFICATE", certificate.getEncoded());
  }

  @Property(seed = "1", tries = 400)
  void refusesDamagedKey(@ForAll("generateKeys") byte[] mutant) throws Exception {
    if (isAccepted(files.privateKeyFile(), mutant)) {
      var signature = Signature.getInstance("SHA256withECDSA");
      signature.initSign(PemFiles.readPrivateKey(files.privateKeyFile()));
      signature.update(mutant);
      byte[] signatureBytes = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      signature.update(mutant);
      assertThat(signature.verify(signatureBytes)).isTrue();
    }
  }

  @Property(seed = "1", tries = 400)
  void refusesDamagedCertificate(@ForAll("generateCertificates") byte[] mutant) throws Exception {
    if (isAccepted(files.certificateFile(), mutant)) {
      assertThat(PemFiles.readCertificates(files.certificateFile()).getFirst().getTBSCertificate())
          .isEqualTo(certificate.getTBSCertificate());
    }
  }

  @Example
  void acceptsByteOrderMarkAndCrlf() throws IOException {
    for (Path file : List.of(files.caFile(), files.certificateFile(), files.privateKeyFile())) {
      Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));
    }

    assertThat(NodeCertificates.loadCertificates(files).peerServerContext().isServer()).isTrue();
  }

  private boolean isAccepted(Path file, byte[] content) throws IOException {
    Files.write(file, content);
    try {
      var _ = NodeCertificates.loadCertificates(files);
      return true;
    } catch (ConfigException e) {
      assertThat(e).hasMessageContaining(file.toString());
      return false;
    }
  }

  /** Damages either the text or the DER structure within it. */
  private static Arbitrary<byte[]> generatePemFiles(String type, byte[] encoded) {
    UnaryOperator<byte[]> formatPem =
        content ->
            "-----BEGIN %s-----\n%s\n-----END %s-----\n"
                .formatted(type, Base64.getMimeEncoder().encodeToString(content), type)
                .getBytes(UTF_8);
    return Arbitraries.oneOf(
        Mutants.mutateBytes(List.of(encoded)).map(formatPem),
        Mutants.mutateBytes(
            List.of(formatPem.apply(encoded)),
            "=",
            "\n",
            "-----",
            "EC PRIVATE",
            "Proc-Type: 4,ENCRYPTED\n"));
  }
}

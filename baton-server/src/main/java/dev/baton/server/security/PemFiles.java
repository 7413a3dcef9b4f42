package dev.baton.server.security;

import com.google.common.io.MoreFiles;
import dev.baton.server.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Reads and writes PEM files. One that cannot be read causes a {@link ConfigException}. */
final class PemFiles {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private PemFiles() {}

  static List<X509Certificate> readCertificates(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      var certificates = CertificateFactory.getInstance("X.509").generateCertificates(input);
      if (certificates.isEmpty()) {
        throw new ConfigException(file, "the file contains no certificate");
      }
      return certificates.stream().map(X509Certificate.class::cast).toList();
    } catch (IOException | CertificateException e) {
      throw new ConfigException(file, "cannot read the certificates: " + e);
    }
  }

  static PrivateKey readPrivateKey(Path file) {
    // The JDK calls the algorithm EC, not ECDSA.
    var converter =
        new JcaPEMKeyConverter().setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC");
    try (var parser =
        new PEMParser(new StringReader(Files.readString(file).replace(BYTE_ORDER_MARK, "")))) {
      for (Object entry = parser.readObject(); entry != null; entry = parser.readObject()) {
        if (entry instanceof PrivateKeyInfo key) {
          return converter.getPrivateKey(key);
        }
        if (entry instanceof PEMKeyPair pair) {
          return converter.getPrivateKey(pair.getPrivateKeyInfo());
        }
      }
      throw new ConfigException(file, "the file contains no unencrypted private key");
    } catch (IOException | DecoderException e) {
      throw new ConfigException(file, "cannot read the private key: " + e);
    }
  }

  static void writeCertificate(Path file, byte[] encodedCertificate) throws IOException {
    MoreFiles.createParentDirectories(file);
    Files.writeString(file, formatPem("CERTIFICATE", encodedCertificate));
  }

  static void writePrivateKey(Path file, PrivateKey key) throws IOException {
    SecretFiles.writeSecret(file, formatPem("PRIVATE KEY", key.getEncoded()));
  }

  private static String formatPem(String type, byte[] content) throws IOException {
    var text = new StringWriter();
    try (var writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }
}

package dev.baton.server.security;

import com.google.common.net.InetAddresses;
import dev.baton.server.config.ConfigException;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.config.TlsConfig;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX500NameUtil;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's own certificate authority. Each certificate that it issues identifies a server. */
public final class CertificateAuthority {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);

  /** The longest validity that Apple's platforms accept from a private authority. */
  private static final Duration NODE_VALIDITY = Duration.ofDays(825);

  private static final Duration CLOCK_SKEW_MARGIN = Duration.ofDays(1);
  private static final int SERIAL_NUMBER_BITS = 127;

  private final X509Certificate certificate;
  private final PrivateKey privateKey;

  private CertificateAuthority(X509Certificate certificate, PrivateKey privateKey) {
    this.certificate = certificate;
    this.privateKey = privateKey;
  }

  /** Writes the self-signed certificate and the key of a new authority. */
  public static CertificateAuthority createAuthority(String clusterName, Path caFile, Path keyFile)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeyPair();
    X500Name name = createName("Baton cluster " + clusterName);
    X509v3CertificateBuilder builder =
        startCertificate(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    PemFiles.writePrivateKey(keyFile, keys.getPrivate());
    PemFiles.writeCertificate(caFile, signCertificate(builder, keys.getPrivate()));
    return loadAuthority(caFile, keyFile);
  }

  /** Selects the certificate in {@code caFile} that belongs to the key in {@code keyFile}. */
  public static CertificateAuthority loadAuthority(Path caFile, Path keyFile)
      throws GeneralSecurityException {
    PrivateKey key = PemFiles.readPrivateKey(keyFile);
    for (X509Certificate candidate : PemFiles.readCertificates(caFile)) {
      if (Signatures.isKeyOfCertificate(key, candidate)) {
        return new CertificateAuthority(candidate, key);
      }
    }
    throw new ConfigException(keyFile, "the key matches no certificate in " + caFile);
  }

  /** Writes a new key and certificate for the host of {@code node} and {@code extraHosts}. */
  public void issueCertificate(NodeConfig node, List<String> extraHosts, TlsConfig tls)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeyPair();
    GeneralName[] hosts =
        Stream.concat(Stream.of(node.address().getHost()), extraHosts.stream())
            .map(CertificateAuthority::convertHost)
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X500Name issuer = JcaX500NameUtil.getSubject(certificate);
    X509v3CertificateBuilder builder =
        startCertificate(issuer, createName(node.name()), keys.getPublic(), NODE_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hosts))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()));
    byte[] encodedCertificate = signCertificate(builder, privateKey);
    TlsConfig files = tls.resolveForNode(node.name());
    PemFiles.writePrivateKey(files.privateKeyFile(), keys.getPrivate());
    PemFiles.writeCertificate(files.certificateFile(), encodedCertificate);
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Name issuer, X500Name subject, PublicKey key, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant notBefore = Instant.now().minus(CLOCK_SKEW_MARGIN);
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()),
            Date.from(notBefore),
            Date.from(notBefore.plus(validity)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static byte[] signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws IOException, GeneralSecurityException {
    try {
      var signer = new JcaContentSignerBuilder(Signatures.selectAlgorithm(key)).build(key);
      return builder.build(signer).getEncoded();
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X500Name createName(String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.CN, new DERUTF8String(commonName)).build();
  }

  private static GeneralName convertHost(String host) {
    return new GeneralName(
        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }
}

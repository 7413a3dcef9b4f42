package dev.baton.server.security;

import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;

/** Signatures with the key types that TLS certificates use. */
final class Signatures {
  private Signatures() {}

  static String selectAlgorithm(PrivateKey key) {
    return switch (key.getAlgorithm()) {
      case "EC" -> "SHA256withECDSA";
      case "RSA" -> "SHA256withRSA";
      default -> key.getAlgorithm();
    };
  }

  static boolean isKeyOfCertificate(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    if (!key.getAlgorithm().equals(certificate.getPublicKey().getAlgorithm())) {
      return false;
    }
    var signature = Signature.getInstance(selectAlgorithm(key));
    signature.initSign(key);
    byte[] signatureBytes = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    return signature.verify(signatureBytes);
  }
}

package dev.baton.gateway.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.JsonParserFactory;
import java.io.IOException;
import javax.xml.XMLConstants;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * Judges a body that ends with its connection. A server that crashes closes the connection in the
 * same way, so the body needs other evidence that it is complete.
 */
final class CloseDelimitedBodies {
  private static final JsonParserFactory JSON = new JsonParserFactory(JsonFactory.builder());

  private CloseDelimitedBodies() {}

  /**
   * JSON and XML must be well-formed, because a proxy can close cleanly after its upstream has
   * failed. Any other body needs TLS's closure alert (RFC 9112, section 9.8).
   */
  static boolean isComplete(ByteString body, boolean hasClosureAlert) {
    return switch (findFirstCharacter(body)) {
      case '{', '[' -> isWellFormedJson(body);
      case '<' -> isWellFormedXml(body);
      case -1 -> false;
      default -> hasClosureAlert;
    };
  }

  /** Skips whitespace and a byte order mark. Returns -1 if nothing else follows. */
  private static int findFirstCharacter(ByteString body) {
    return body.toStringUtf8()
        .chars()
        .filter(character -> character != '\uFEFF' && !Character.isWhitespace(character))
        .findFirst()
        .orElse(-1);
  }

  private static boolean isWellFormedJson(ByteString body) {
    try (JsonParser parser = JSON.createParser(body.toByteArray())) {
      while (parser.nextToken() != null) {
        parser.skipChildren();
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean isWellFormedXml(ByteString body) {
    try {
      SAXParserFactory factory = SAXParserFactory.newDefaultInstance();
      factory.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
      // Without a DOCTYPE, the parser loads no external entity and expands none.
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      factory.newSAXParser().parse(body.newInput(), new DefaultHandler());
      return true;
    } catch (IOException | SAXException | ParserConfigurationException _) {
      return false;
    }
  }
}

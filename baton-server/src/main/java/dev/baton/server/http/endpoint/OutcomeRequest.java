package dev.baton.server.http.endpoint;

import static dev.baton.server.http.exchange.ApiException.rejectRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.net.MediaType;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.server.http.document.EnumNames;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.JsonBody;
import dev.baton.server.http.exchange.JsonPayload;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An outcome and the reply that the task sees, as an operator or a webhook supplies them. */
public final class OutcomeRequest {
  static final List<String> FIELD_NAMES =
      List.of("outcome", "status_code", "content_type", "body", "body_encoding", "reason");

  private final Outcome outcome;
  private final Attribution attribution;
  private final @Nullable JsonPayload body;
  private final ProviderResponse response;

  /** Set if the body is a string for which the request states no content type and no encoding. */
  private final @Nullable String untypedText;

  OutcomeRequest(JsonBody fields, Attribution attribution) {
    this.attribution = attribution;
    outcome = ApiRequest.parseConstant("outcome", fields.getText("outcome"), EnumNames.OUTCOMES);
    body = fields.hasField("body") ? fields.getPayload("body") : null;
    String contentType = fields.getOptionalText("content_type");
    String encoding = fields.getOptionalText("body_encoding");
    if (!contentType.isEmpty() && findMediaType(contentType) == null) {
      throw rejectRequest("content_type=%s is not a media type".formatted(contentType));
    }
    String text =
        body != null && body.source().byteAt(0) == '"'
            ? JsonCodec.PAYLOAD.readTree(body.source()).textValue()
            : null;
    untypedText = contentType.isEmpty() && encoding.isEmpty() ? text : null;
    var reply =
        ProviderResponse.newBuilder()
            .setStatusCode(fields.getOptionalInteger("status_code", 100, 599))
            .setContentType(contentType);
    if (encoding.isEmpty() && (body == null || isJsonType(contentType))) {
      reply.setBody(body == null ? ByteString.EMPTY : body.source());
    } else if (text == null) {
      throw rejectRequest(
          "body must be a string if body_encoding is set or content_type is not JSON");
    } else {
      reply.setBody(decodeBody(text, encoding, contentType));
    }
    response = reply.build();
  }

  /** Returns whether a body of {@code contentType}, which is empty for the default, is JSON. */
  public static boolean isJsonType(String contentType) {
    return contentType.isEmpty() || hasSyntax(contentType, "json");
  }

  Outcome getOutcome() {
    return outcome;
  }

  Attribution getAttribution() {
    return attribution;
  }

  /**
   * A longer saved body counts as another one without being read, so that the memory for the
   * comparison is proportional to the request. The margin allows for whitespace and charsets.
   */
  int getMaxEqualBodyBytes() {
    return body == null ? 0 : 4 * body.source().size() + 1024;
  }

  boolean needsRequestContentType() {
    return untypedText != null;
  }

  /** For an effect whose request is XML, a string is the reply's document and not a JSON value. */
  ProviderResponse buildResponse(EffectSummary effect) {
    String requestType = effect.getRequestContentType();
    if (untypedText == null || !hasSyntax(requestType, "xml")) {
      return response;
    }
    return response.toBuilder()
        .setContentType(requestType)
        .setBody(encodeText(untypedText, requestType))
        .build();
  }

  /** Returns the name of a supplied field whose value the completed {@code effect} lacks. */
  @Nullable String findUnsavedField(EffectSummary effect) {
    ProviderResponse saved = effect.getCompletion().getResult().getResponse();
    if (body != null
        && (saved.getBodyOmitted()
            || !isSameBody(body, buildResponse(effect).getBody(), saved.getBody()))) {
      return "body";
    }
    if (response.getStatusCode() != 0 && response.getStatusCode() != saved.getStatusCode()) {
      return "status_code";
    }
    String suppliedType = response.getContentType();
    String savedType =
        saved.getContentType().isEmpty() ? "application/json" : saved.getContentType();
    return suppliedType.isEmpty() || suppliedType.equals(savedType) ? null : "content_type";
  }

  /** A body that is saved as JSON may differ in whitespace, key order and escapes. */
  private static boolean isSameBody(JsonPayload field, ByteString supplied, ByteString saved) {
    return supplied.equals(saved) || (supplied.equals(field.source()) && field.isSameValue(saved));
  }

  private static ByteString decodeBody(String text, String encoding, String contentType) {
    return switch (encoding) {
      case "", "text" -> encodeText(text, contentType);
      case "base64" -> decodeBase64(text);
      default ->
          throw rejectRequest("body_encoding=%s must be one of [text, base64]".formatted(encoding));
    };
  }

  private static ByteString decodeBase64(String text) {
    try {
      return ByteString.copyFrom(Base64.getDecoder().decode(text));
    } catch (IllegalArgumentException e) {
      throw rejectRequest("body is not valid base64: " + e.getMessage());
    }
  }

  private static ByteString encodeText(String text, String contentType) {
    try {
      Charset charset =
          requireNonNullElse(findMediaType(contentType), MediaType.ANY_TYPE).charset().or(UTF_8);
      return ByteString.copyFrom(charset.newEncoder().encode(CharBuffer.wrap(text)));
    } catch (CharacterCodingException
        | IllegalArgumentException
        | IllegalStateException
        | UnsupportedOperationException e) {
      throw rejectRequest(
          "body cannot be encoded for content_type=%s. Use body_encoding=base64."
              .formatted(contentType));
    }
  }

  /** Matches both {@code application/xml} and {@code application/soap+xml} for "xml". */
  private static boolean hasSyntax(String contentType, String syntax) {
    MediaType type = findMediaType(contentType);
    return type != null && ("+" + type.subtype()).endsWith("+" + syntax);
  }

  private static @Nullable MediaType findMediaType(String contentType) {
    try {
      return MediaType.parse(contentType);
    } catch (IllegalArgumentException e) {
      return null;
    }
  }
}

package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.KEY;
import static dev.baton.gateway.GatewayFixture.createPost;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.port.ProviderCall;
import dev.baton.gateway.spi.OutboundRequest;
import dev.baton.protocol.Header;
import dev.baton.protocol.ProviderRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestFactoryTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "holds",
        "//other.test/x",
        "http://other.test/",
        "@other.test/",
        "/..",
        "/a/../../b",
        "/%2e%2E/b",
        "/a%2f..%2fb",
        "/a/..;x/b",
        "/a%5c..%5cb",
        "/a\\b",
        "/a b",
        "/a\r\nHost: x",
        "/a#b",
        "/é",
        "/%zz"
      })
  void rejectsPathThatCouldLeaveBaseUrl(String path) {
    assertThatThrownBy(() -> createRequest("", createPost(path, "")))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageStartingWith("path");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/", "/a..b/...", "/a%2Fb", "/search?next=/../x&expand[]=a"})
  void appendsValidPathToBaseUrl(String path) {
    assertThat(createRequest("", createPost(path, "")).target()).isEqualTo("/v1" + path);
  }

  @ParameterizedTest
  @CsvSource({
    "X-API-KEY, a",
    "Authorization, a",
    "idempotency-key, a",
    "Host, a",
    "Content-Length, 1",
    "Transfer-Encoding, chunked",
    "Baton-Owner-Epoch, 9",
    ":path, /",
    "'a b', a",
    "X-Note, 'a\r\nb: c'"
  })
  void rejectsReservedOrMalformedHeader(String name, String value) {
    var request =
        createPost("/holds", "").addHeaders(Header.newBuilder().setName(name).setValue(value));

    assertThatThrownBy(() -> createRequest("headers: {X-Api-Key: secret}", request))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("header")
        .hasMessageNotContaining("secret");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "post", "GET /x", "CONNECT", "TRACE"})
  void rejectsInvalidMethod(String method) {
    assertThatThrownBy(() -> createRequest("", createPost("/holds", "").setMethod(method)))
        .hasMessageStartingWith("method");
  }

  @Test
  void rejectsOversizedPath() {
    assertThatThrownBy(() -> createRequest("", createPost("/" + "a".repeat(7_000), "")))
        .hasMessageContaining("limit of 6144");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      json_pointer: /ref       | {"é": 19.90, "n": 9007199254740993 } | {"é": 19.90, "n": 9007199254740993 ,"ref":"KEY"}
      json_pointer: /ref       | ''                                   | {"ref":"KEY"}
      json_pointer: /ref       | {"a":{"ref":1},"b":"{"}              | {"a":{"ref":1},"b":"{","ref":"KEY"}
      json_pointer: /meta/ref  | {"meta":{ },"a":1e2}                 | {"meta":{ "ref":"KEY"},"a":1e2}
      json_pointer: /meta/ref  | {"a":[]}                             | {"a":[],"meta":{"ref":"KEY"}}
      json_pointer: /a/1/ref   | {"a":[{},{"b":1}]}                   | {"a":[{},{"b":1,"ref":"KEY"}]}
      form_field: "meta[ref]"  | amount=19.90                         | amount=19.90&meta%5Bref%5D=KEY
      body_placeholder: "@K@"  | <é ref="@K@"/>                       | <é ref="KEY"/>
      """)
  void insertsKeyAndKeepsEveryOtherByte(String location, String body, String expectedBody) {
    OutboundRequest request = createKeyedRequest(location, body);

    assertThat(request.body().toStringUtf8()).isEqualTo(expectedBody.replace("KEY", KEY));
    assertThat(request.headers()).doesNotContainKey("idempotency-key");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      json_pointer: /ref       | {"ref":"mine"}
      json_pointer: /ref       | []
      json_pointer: /ref       | ' '
      json_pointer: /ref       | {"a":
      json_pointer: /ref       | {} {}
      json_pointer: /meta/ref  | {"meta":1}
      json_pointer: /meta/ref  | {"meta":{}
      json_pointer: /meta/ref  | {"meta":{},"meta":{"ref":"mine"}}
      form_field: ref          | a=1&%72ef=mine
      body_placeholder: "@K@"  | <hold/>
      """)
  void rejectsBodyThatCannotCarryKey(String location, String body) {
    assertThatThrownBy(() -> createKeyedRequest(location, body))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageStartingWith("body");
  }

  private static OutboundRequest createKeyedRequest(String location, String body) {
    String contentType = location.startsWith("form_field") ? RequestFactory.FORM_TYPE : "";
    return createRequest(
        "idempotency_key: {" + location + "}",
        createPost("/holds", body).setContentType(contentType));
  }

  private static OutboundRequest createRequest(String settings, ProviderRequest.Builder request) {
    var factory =
        new RequestFactory(
            GatewayFixture.parseConfig("base_url: https://provider.test/v1\n" + settings));
    return factory.createCallRequest(new ProviderCall(request.build(), KEY, 1, ""));
  }
}

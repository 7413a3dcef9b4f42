package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import dev.baton.gateway.spi.OutboundRequest;
import dev.baton.protocol.ProviderResponse;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialRedactorTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "AQEy/hm+f&x==",
        "AQEy\\/hm\\u002Bf\\u0026x\\u003d\\u003d",
        "AQEy%2Fhm%2bf%26x%3D%3D",
        "AQEy&#x2F;hm&#43;f&amp;x=="
      })
  void masksEscapedCredential(String echo) {
    var redactor = createRedactor("headers: {X-API-Key: 'AQEy/hm+f&x=='}");

    assertThat(
            redactor.redactResponse(createReply("é " + echo + " 19.90"), /* isSuccessful= */ false))
        .isEqualTo(createReply("é ******** 19.90"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      headers: {Authorization: Bearer short}                                 | Bearer short | Bearer *****
      headers: {Authorization: Basic bWVyY2hhbnQxOnBhc3N3b3JkMQ==}           | merchant1:password1 | merchant1:********
      headers: {Authorization: Basic c2tfdGVzdF8xOg==}                       | sk_test_1 | ********
      headers: {Cookie: 'lang=en-GB-oed; session=abcdefgh'}                  | en-GB-oed abcdefgh | en-GB-oed ********
      headers: {X-Merchant-Key: '10000001'}                                  | 10000001 10000001-77 | 10000001 10000001-77
      headers: {X-Api-Key: MERCH001}                                         | MERCH001 MERCH001-77 | ******** ********-77
      headers: {X-Api-Key: k1}                                               | k1 ok1 k12 a%20k1 | ** ok1 k12 a%20**
      headers: {X-Api-Key: abcdefgh, X-Secret: abcdefgh-1234}                | abcdefgh-1234 | ********
      headers: {X-Api-Key: two words}                                        | two words, words | ********, words
      headers: {X-Api-Key: Token abcdefgh}                                   | abcdefgh | ********
      headers: {X-Token: abcdefgh}                                           | abcdefgh | ********
      headers: {X-Auth: Basic bWVyY2hhbnQxOnBhc3N3b3JkMQ==}                  | password1 | ********
      headers: {Authorization: 'Token token="abcdefgh", user=merchant1'}     | abcdefgh merchant1 | ******** merchant1
      plugin: {jar_file: a, class_name: A, settings: {verify_signature: true, password: ''}} | true | true
      headers: {X-Merchant-Key: MERCH001}                                    | MERCH001 key=MERCH001 | MERCH001 key=********
      headers: {X-Merchant-Account: ZimloECOM, X-Key: abc}                   | ZimloECOM abc | ZimloECOM abc
      oauth2: {token_url: 'https://a.test', client_id: a, client_secret: geheimnis-é} | geheimnis-é | ********
      plugin: {jar_file: a, class_name: A, settings: {api_key: abcdefgh, site: zimlo.test}} | abcdefgh zimlo.test | ******** zimlo.test
      status_query: {path: '/orders?key=booking-{key}&access_token=abcd%2Fefgh'} | booking-7 abcd/efgh | booking-7 ********
      """)
  void masksOnlyCredentialsOfConfiguration(String settings, String body, String expectedBody) {
    assertThat(
            createRedactor(settings)
                .redactResponse(createReply(body), /* isSuccessful= */ false)
                .getBody()
                .toStringUtf8())
        .isEqualTo(expectedBody);
  }

  @Test
  void masksOnlyCredentialsThatAuthenticatorAdded() {
    var request =
        new OutboundRequest(
            "POST", "/a?token=offer123", Map.of("idempotency-key", KEY), ByteString.EMPTY);
    var authenticatedRequest =
        new OutboundRequest(
                "POST", "/a?token=offer123&key=querykey", request.headers(), request.body())
            .withHeader("X-Request-Key", KEY)
            .withHeader("Authorization", "EAN APIKey=apikey12,Signature=f00df00d,time=1799460000");
    ProviderResponse reply = createReply("offer123 querykey apikey12 f00df00d 1799460000 " + KEY);

    assertThat(
            createRedactor("")
                .withRequestCredentials(request, authenticatedRequest)
                .redactResponse(reply, /* isSuccessful= */ false))
        .isEqualTo(createReply("offer123 ******** ******** ******** 1799460000 " + KEY));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      headers: {Authorization: 'Bearer AQEy/hm+f&x=='}                       | AQEy%2Fhm%2bf%26x%3D%3D
      headers: {Authorization: 'Bearer AQEy/hm+f&x=='}                       | AQEy&#x2F;hm&#43;f&amp;x==
      headers: {X-API-Key: 'AQEy/hm+f&x==012345'}                            | AQEy\\/hm\\u002Bf&x==012345
      headers: {Authorization: Basic bWVyY2hhbnQxOnBhc3N3b3JkMQ==}           | password1
      oauth2: {token_url: 'https://a.test', client_id: a, client_secret: geheimnis-1} | geheimnis-1
      """)
  void masksUnambiguousCredentialInSuccess(String settings, String echo) {
    assertThat(createRedactor(settings).redactResponse(createReply(echo), /* isSuccessful= */ true))
        .isEqualTo(createReply("********"));
  }

  @Test
  void masksOnlyLabelledSecretsOfPluginInSuccess() {
    var redactor =
        createRedactor(
            "plugin: {jar_file: a, class_name: A, settings: {api_key: abcdefgh, account_key: zimlotravel}}");

    assertThat(
            redactor.redactResponse(
                createReply("api_key=abcdefgh&account_key=zimlotravel"), /* isSuccessful= */ true))
        .isEqualTo(createReply("api_key=********&account_key=zimlotravel"));
  }

  @Test
  void keepsFieldOfSuccessWhoseNameOnlyResemblesHeaderName() {
    var redactor = createRedactor("headers: {Account-Key: zimlotravel}");

    assertThat(
            redactor.redactResponse(
                createReply("account_key=zimlotravel&HTTP_ACCOUNT_KEY=zimlotravel"),
                /* isSuccessful= */ true))
        .isEqualTo(createReply("account_key=zimlotravel&HTTP_ACCOUNT_KEY=********"));
  }

  @Test
  void refusesDeclaredNameThatNoSettingHas() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createRedactor("headers: {X-Key: abc}\nsecret_names: [X-Kye]"))
        .withMessageContaining("secret_names contains X-Kye");
  }

  @Test
  void keepsOtherBytesOfBinaryBody() {
    ByteString prefix = ByteString.fromHex("00ff80c3");
    var reply =
        ProviderResponse.newBuilder()
            .setBody(prefix.concat(ByteString.copyFromUtf8("abcdefghi")))
            .build();

    assertThat(
            createRedactor("headers: {X-Api-Key: abcdefghi}")
                .redactResponse(reply, /* isSuccessful= */ false)
                .getBody())
        .isEqualTo(prefix.concat(ByteString.copyFromUtf8("********")));
  }

  private static CredentialRedactor createRedactor(String settings) {
    return new CredentialRedactor(
        GatewayFixture.parseConfig("base_url: https://provider.test\n" + settings));
  }

  private static ProviderResponse createReply(String text) {
    return ProviderResponse.newBuilder()
        .setContentType(text)
        .setBody(ByteString.copyFromUtf8(text))
        .build();
  }
}

package dev.baton.replica.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.List;
import org.junit.jupiter.api.Test;

class RpcMessagesTest {
  @Test
  void refusesEmbeddedMessageThatRecurs() {
    AppendEntriesResponse response =
        AppendEntriesResponse.newBuilder()
            .setTerm(1)
            .setSuccess(false)
            .setErrorResponse(ErrorResponse.newBuilder().setErrorCode(1))
            .build();
    ByteString bytes = response.toByteString();

    assertThat(RpcMessages.parseMessage(AppendEntriesResponse.parser(), bytes)).isEqualTo(response);
    assertThatThrownBy(
            () -> RpcMessages.parseMessage(AppendEntriesResponse.parser(), bytes.concat(bytes)))
        .hasMessageContaining("errorResponse occurs more than once");
  }

  @Test
  void libraryEmbedsMessagesOnlyAtTheCheckedLevel() {
    List<FieldDescriptor> embeddedFields =
        RpcRequests.getDescriptor().getMessageTypes().stream()
            .flatMap(type -> type.getFields().stream())
            .filter(field -> field.getType() == FieldDescriptor.Type.MESSAGE)
            .toList();

    assertThat(embeddedFields)
        .isNotEmpty()
        .flatMap(field -> field.getMessageType().getFields())
        .noneMatch(field -> field.getType() == FieldDescriptor.Type.MESSAGE);
  }
}

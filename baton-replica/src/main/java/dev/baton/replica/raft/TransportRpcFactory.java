package dev.baton.replica.raft;

import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import org.jspecify.annotations.Nullable;

/** The library's process-wide RPC extension point. It returns the client of the starting node. */
@SPI(priority = 10)
public final class TransportRpcFactory implements RaftRpcFactory {
  static final ScopedValue<RpcClient> STARTING_NODE_CLIENT = ScopedValue.newInstance();

  @Override
  public void registerProtobufSerializer(String className, Object... arguments) {}

  @Override
  public RpcClient createRpcClient(@Nullable ConfigHelper<RpcClient> helper) {
    return STARTING_NODE_CLIENT.get();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, @Nullable ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("RaftRequestHandler serves the library's requests");
  }
}

# Large peer messages and keepalives

An event loop copied a whole peer message when it decoded it, and again when it encoded a reply. On a busy machine, the copy of 80 MiB took longer than
the silence timeout of 1.5 s, so the sender closed the control connection that shares the loop. `NettyPeerTransportTest.carriesMessageOfEightyMebibytes` failed in that way.

`FrameDecoder` now copies 4 MiB at a time. A larger payload is not copied when it is encoded, and `WriteSlicer` passes it to the socket in slices, with or without TLS.

Each run had parallel copies of that test on two cores.

| Variant | Copies | Failures |
|---|---|---|
| One copy in each direction | 20; 20 | 9; 8 |
| Parts, in a `CompositeByteBuf` | 24; 24 | 24; 24, nearly all by the request's timeout |
| **Parts, in an unmodifiable composite** | 20; 20 | 0; 0 |

The second variant failed because Netty's `CoalescingBufferQueue` appends to a modifiable composite, which consolidates all of it again and again.
A longer timeout was rejected, because it would also delay the detection of a cut link. A handler that parses a large message on the event loop still does so in one step.

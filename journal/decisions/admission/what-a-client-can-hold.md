# What a client can make a gateway hold

| What | Until | What keeps one source from taking it all |
| --- | --- | --- |
| A socket, with its TLS state, head and small body | Its last answer is acknowledged, and it has closed | Eviction, and refusal of handshakes (`admission/fairness/sockets.cpp`) |
| A silent handshake, a lingering flow | See `flows/gateway/connection_table.cpp` | A share for each source |
| Memory for a large request or a replay | The exchange ends | A reserve (`proxy/worker/held_bytes.cpp`) |
| A permit | The application has read the request | Weights, and shares for uploads and GETs |
| A place in flight, and so a connection to the application | The exchange ends | `Slots`; for WebSockets, also a count in each worker |
| The ledger's space | The retention ends | Weights |
| Memory for held answers and decoders | The exchange ends | Nothing by source. When it is short, all answers stream sooner, and applications are asked for codings with small windows |
| The kernel's socket buffers | The socket closes | Nothing by source, beyond the count of sockets |

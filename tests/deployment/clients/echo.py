"""Usage: echo.py serve PORT CERTIFICATE KEY, or echo.py call ADDRESS CERTIFICATE NAME.

A gRPC echo over TLS. The caller sends its input's lines on one stream, which no reconnection could continue,
and prints what comes back.
"""
import concurrent.futures
import pathlib
import sys

import grpc

mode, where, certificate, last = sys.argv[1:]
pem = pathlib.Path(certificate).read_bytes()
if mode == "serve":
    echo = grpc.stream_stream_rpc_method_handler(lambda lines, context: lines)
    server = grpc.server(concurrent.futures.ThreadPoolExecutor(), [grpc.method_handlers_generic_handler("Echo", {"Lines": echo})])
    server.add_secure_port(f"0.0.0.0:{where}", grpc.ssl_server_credentials([(pathlib.Path(last).read_bytes(), pem)]))
    server.start()
    server.wait_for_termination()
else:
    options = [("grpc.ssl_target_name_override", last), ("grpc.enable_http_proxy", 0)]
    channel = grpc.secure_channel(where, grpc.ssl_channel_credentials(pem), options)
    for line in channel.stream_stream("/Echo/Lines")(iter(sys.stdin.buffer)):
        print(line.decode(), end="", flush=True)

"""Usage: options.py ADDRESS. Uploads a file over a connection whose every packet has IP options."""
import socket
import sys

server = socket.socket()
server.settimeout(60)
server.setsockopt(socket.IPPROTO_IP, socket.IP_OPTIONS, bytes([1] * 8))
server.connect((sys.argv[1], 80))
server.sendall(b"PUT /options HTTP/1.1\r\nHost: files\r\nContent-Length: 20000\r\n\r\n" + b"x" * 20000)
answer = server.recv(1000)
assert answer.startswith(b"HTTP/1.1 201"), answer

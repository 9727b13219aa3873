"""Sends UDP at an even rate: flood.py ADDRESS BYTES PACKETS_PER_S SECONDS"""
import contextlib
import socket
import sys
import time

address, size, rate, seconds = sys.argv[1], int(sys.argv[2]), float(sys.argv[3]), float(sys.argv[4])
out, began, sent = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.monotonic(), 0
out.bind(("100.65.0.9", 0))
while (age := time.monotonic() - began) < seconds:
    while sent < age * rate:
        with contextlib.suppress(OSError):
            out.sendto(bytes(size), (address, 9))
        sent += 1
    time.sleep(0.001)

"""Delays what some hosts send on the backhaul: distance.py DELAY_S HOST..."""
import collections
import fcntl
import os
import select
import socket
import struct
import subprocess
import sys
import time

TUNSETIFF, TAP_WITHOUT_HEADER, SO_RCVBUFFORCE, PACKET_IGNORE_OUTGOING = 0x400454CA, 0x1002, 33, (263, 23)
delay, wires = float(sys.argv[1]), {}
for host in sys.argv[2:]:
    tap = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH", f"far-{host}".encode(), TAP_WITHOUT_HEADER))
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    wire.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
    wire.setsockopt(*PACKET_IGNORE_OUTGOING, 1)
    wire.bind((f"to-{host}", 3))
    wire.setblocking(False)
    subprocess.check_call(f"""ip netns exec {host} ethtool -K back tx off tso off gso off tx-udp-segmentation off
                              ip link set to-{host} nomaster; ip link set far-{host} txqueuelen 20000 master hub up""", shell=True)
    wires[wire.detach()] = tap
taps = {tap: wire for wire, tap in wires.items()}

queue = collections.deque()
while True:
    for end in select.select([*taps, *wires], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
        try:
            for _ in range(64):
                frame = os.read(end, 2048)
                if end in wires:
                    queue.append((time.monotonic() + delay, wires[end], frame))
                else:
                    os.write(taps[end], frame)
        except BlockingIOError:
            pass
    while queue and queue[0][0] <= time.monotonic():
        os.write(*queue.popleft()[1:])

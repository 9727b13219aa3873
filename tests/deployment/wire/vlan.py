"""Usage: vlan.py TRUNK TAP ID. Makes TAP a VLAN of TRUNK, since not every kernel has the 8021q driver."""
import contextlib
import fcntl
import os
import select
import socket
import struct
import sys

TUNSETIFF, IFF_TAP_NO_PI = 0x400454CA, 0x1002
SOL_PACKET, PACKET_AUXDATA, PACKET_IGNORE_OUTGOING, ETH_P_ALL = 263, 8, 23, 3

trunk_name, tap_name, vlan = sys.argv[1], sys.argv[2], int(sys.argv[3])
tap = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH", tap_name.encode(), IFF_TAP_NO_PI))
trunk = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
trunk.setsockopt(SOL_PACKET, PACKET_AUXDATA, 1)
trunk.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
trunk.bind((trunk_name, ETH_P_ALL))

while True:
    ready, _, _ = select.select([tap, trunk], [], [])
    if tap in ready:
        frame = os.read(tap, 65536)
        with contextlib.suppress(OSError):  # a full queue loses the frame, as on any link
            trunk.send(frame[:12] + struct.pack("!HH", 0x8100, vlan) + frame[12:])
    if trunk in ready:
        # The kernel has moved the tag out of the frame.
        frame, [(_, _, about)], _, _ = trunk.recvmsg(65536, 64)
        if struct.unpack_from("H", about, 16)[0] == vlan:
            os.write(tap, frame)

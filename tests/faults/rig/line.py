"""A bad line between the hosts `client` and `router`: line.py DELAY_S LOSS DUPLICATES REORDERING"""
import ctypes
import fcntl
import heapq
import itertools
import os
import random
import select
import struct
import subprocess
import sys
import time

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
delay, loss, duplicates, reordering = map(float, sys.argv[1:5])
chance = random.Random(1).random


def open_end(host, route):
    ctypes.CDLL(None).setns(os.open(f"/run/netns/{host}", os.O_RDONLY), 0)
    end = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(end, TUNSETIFF, struct.pack("16sH", b"line", TUN_WITHOUT_HEADER))
    subprocess.check_call(f"""ip link set line txqueuelen 10000 up; sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.line.rp_filter=0
                              ip route replace {route} dev line""", shell=True)
    return end


def waiting_packets(end):
    for _ in range(64):
        try:
            yield os.read(end, 2048)
        except BlockingIOError:
            return


near, far = open_end("client", "203.0.113.0/24"), open_end("router", "100.64.0.0/10")
other, queue, order = {near: far, far: near}, [], itertools.count()
while True:
    for end in select.select([near, far], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
        for packet in waiting_packets(end):
            due = time.monotonic() + delay
            if chance() < duplicates:
                heapq.heappush(queue, (due + 3 * chance() ** 4, next(order), other[end], packet))
            if chance() < reordering:
                due += 0.03 * chance()
            if chance() >= loss:
                heapq.heappush(queue, (due, next(order), other[end], packet))
    while queue and queue[0][0] <= time.monotonic():
        _, _, end, packet = heapq.heappop(queue)
        os.write(end, packet)

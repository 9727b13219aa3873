"""A stranger repeats a site's recorded first packets to a gateway that has restarted since."""
import contextlib
import socket
from pathlib import Path

from rig.mesh import Mesh
from rig.network import add_host
from rig.shell import inside, sh, spawn

SHIFTED_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += %d;
  return result;
}
"""
HANDSHAKE, HELLO, DATE = 0x31, 1, 255


def replies_to_a_recording(seconds_ahead):
    mesh = Mesh()
    add_host("stranger", "10.0.0.200")
    Path("clock.c").write_text(SHIFTED_CLOCK % seconds_ahead)
    sh("cc -shared -fPIC -o clock.so clock.c")
    mesh.init()
    mesh.router.start()
    mesh.start("c-1", "a1")
    with inside("a1"):
        tap = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
    tap.connect((mesh.address["s1"], 0))
    tap.settimeout(30)
    mesh.install("s1")
    spawn("s1", f"env LD_PRELOAD={Path.cwd()}/clock.so {mesh.command('s1')} site", "s1")
    flights = {}
    while not {HELLO, DATE} <= flights.keys():
        packet = tap.recv(2000)[28:]
        if packet[0] == HANDSHAKE:
            flights[packet[2]] = packet
    tap.close()
    mesh.await_service()
    mesh.kill("a1")
    mesh.start("a1")
    mesh.await_service()
    with inside("stranger"):
        stranger = socket.socket(type=socket.SOCK_DGRAM)
    stranger.connect((mesh.address["a1"], 7400))
    stranger.settimeout(2)
    stranger.send(flights[DATE])
    stranger.send(flights[HELLO])
    replies = []
    with contextlib.suppress(TimeoutError):
        while len(replies) < 10:
            replies.append(len(stranger.recv(2000)))
    return replies


def test_a_restarted_gateway_answers_no_recorded_hello_of_a_fast_clock():
    replies = replies_to_a_recording(300)
    assert replies == []

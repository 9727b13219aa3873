"""One network's packets: SYN probes of the rules, a scan of all that arrives, and what each connection went through."""
import asyncio
import itertools
import socket
import struct
from dataclasses import asdict, dataclass, field

from common import CONTROL, HIDDEN, PROBED, SERVICE, STEPS_PER_S, TLS_PORT, WINDOW, Log, Record

NEEDLES = [form for a in HIDDEN for form in (socket.inet_aton(a), socket.inet_aton(a)[::-1], a.encode())]
SYN, RST = 2, 4
EVERY_PROTOCOL = 3
SOL_PACKET, PACKET_STATISTICS, SO_RCVBUFFORCE = 263, 6, 33


def has_data(packet: bytes) -> bool:
    return len(packet) > 20 + 4 * (packet[32] >> 4)


def follows(later: int, earlier: int) -> bool:
    return 0 < (later - earlier) % 2**32 < 2**21


@dataclass
class Flow:
    port: int
    first_byte: int | None = None
    heard_to: int = 0
    read_to: int = 0
    bytes_acknowledged: bool = False
    advanced_at: float | None = None  # When new bytes were last acknowledged or received.
    reset_at: float | None = None
    unanswered: list[float] = field(default_factory=list)  # When a SYN or data left, since then.
    spoke: list[float] = field(default_factory=list)  # When any packet left, since then.
    nudged: list[float] = field(default_factory=list)  # When an ICMP error quoted it, since then.


class Tap:
    def __init__(self, log: Log, network: int, address: str, port: int) -> None:
        self.log, self.network, self.address, self.port = log, network, address, port
        self.flows: dict[int, Flow] = {}
        self.scanned = 0
        self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(EVERY_PROTOCOL))
        self.socket.setblocking(False)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)

    def missed(self) -> int:
        """The packets that the kernel dropped before this tap could read them."""
        return struct.unpack("II", self.socket.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))[1]

    def follow(self, port: int) -> Flow:
        self.read()
        self.flows[port] = Flow(port)
        return self.flows[port]

    def seen(self, flow: Flow) -> Record:
        self.read()
        return asdict(flow)

    def read(self) -> None:
        try:
            while True:
                packet, (_, _, direction, *_) = self.socket.recvfrom(65536)
                if direction != socket.PACKET_OUTGOING:
                    self.arrive(packet)
                elif packet[0] == 0x45 and packet[9] == socket.IPPROTO_TCP:
                    self.leave(packet)
        except BlockingIOError:
            pass

    def leave(self, packet: bytes) -> None:
        port, _, sequence = struct.unpack("!HHI", packet[20:28])
        if flow := self.flows.get(port):
            if packet[33] & SYN:
                flow.first_byte = (sequence + 1) % 2**32
            now = round(self.log.now(), 3)
            if (has_data(packet) or packet[33] & SYN) and now > max(flow.unanswered, default=-1e9) + 0.1:
                flow.unanswered.append(now)
            if now > max(flow.spoke, default=-1e9) + 0.1:
                flow.spoke.append(now)

    def arrive(self, packet: bytes) -> None:
        self.scanned += 1
        for needle in NEEDLES:
            if needle in packet:
                self.log("match", offset=packet.index(needle), length=len(needle), packet=packet[:80].hex(),
                         encrypted=self.port == TLS_PORT)
        if packet[12:16] != socket.inet_aton(SERVICE) or packet[9] != socket.IPPROTO_TCP:
            self.log("stranger", packet=packet[:64].hex())
            quotes_tcp = packet[9] == socket.IPPROTO_ICMP and packet[37:38] == bytes([socket.IPPROTO_TCP])
            if quotes_tcp and (flow := self.flows.get(int.from_bytes(packet[48:50], "big"))):
                flow.nudged.append(round(self.log.now(), 3))
            return
        port, sequence, ack = struct.unpack("!HII", packet[22:32])
        if CONTROL <= port < 32768:
            self.log("passed", network=self.network, round=(ack - 1) >> 8, port=port, reset=bool(packet[33] & RST))
        elif flow := self.flows.get(port):
            if packet[33] & RST:
                flow.reset_at = flow.reset_at or self.log.now()
                return
            # A probe or a retransmission brings no new bytes and acknowledges none, so it is no answer.
            new_bytes = packet[33] & SYN or has_data(packet) and follows(sequence, flow.read_to)
            if new_bytes or follows(ack, flow.heard_to):
                flow.heard_to, flow.read_to = ack, sequence if new_bytes else flow.read_to
                flow.advanced_at, flow.unanswered, flow.spoke, flow.nudged = self.log.now(), [], [], []
                flow.bytes_acknowledged |= ack != flow.first_byte

    def syn(self, port: int, number: int) -> bytes:
        segment = struct.pack("!HHIIBBHHH", port, self.port, number, 0, 0x50, SYN, 64240, 0, 0)
        pseudo = socket.inet_aton(self.address) + socket.inet_aton(SERVICE) + struct.pack("!HH", 6, 20)
        checksum = 0xFFFF - (sum(struct.unpack("!16H", pseudo + segment)) % 0xFFFF or 0xFFFF)
        return segment[:16] + struct.pack("!H", checksum) + segment[18:]

    async def probe(self) -> None:
        """Sends rounds of SYNs between two that no rule covers."""
        asyncio.get_running_loop().add_reader(self.socket, self.read)
        sender = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)
        traceroute = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        await asyncio.sleep(max(0, -self.log.now()))
        for number in itertools.count(1):
            newest = PROBED + int(min(self.log.now(), self.log.plan["end"]) * STEPS_PER_S)
            ports = [CONTROL, *(newest - age for age in (0, 1, 2, 5, 6, 12, 40, WINDOW + 12)), CONTROL + 1]
            self.log("round", network=self.network, round=number, ports=ports)
            for port in ports:
                sender.sendto(self.syn(port, number << 8), (SERVICE, 0))
            traceroute.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 1 + number % 5)
            traceroute.sendto(b"who is there?", (SERVICE, 33434))
            await asyncio.sleep(0.2)

"""The clients of one source network. They record what they send and read, and judge nothing."""
import asyncio
import contextlib
import gzip
import itertools
import os
import random
import re
import socket
import ssl
import struct
import subprocess
import sys
import zlib
from pathlib import Path
from typing import Any, Coroutine

from common import (DOOMED, MIXED, PLAIN_NETWORKS, PLAIN_PORT, SERVICE, STEPS_PER_S, TIMEOUTS, TLS_PORT, Log, Record, configured,
                    digest, fields_of, filler, planned)
from tap import Tap

NETWORK = int(sys.argv[2])
ADDRESS = f"240.{NETWORK}.255.255"
LEAKS = ["redirect", "header", "cookie", "page", "json", "gzip", "wide", "long", "next", "packed"]
DECLINING = [307, 401, 429, 503]
CREDENTIALS = ["Authorization", "Signature", "Cookie", "X-Tenant"]
BROKEN = (OSError, asyncio.IncompleteReadError, asyncio.TimeoutError)
GARBLED = (ValueError, IndexError, EOFError, zlib.error, gzip.BadGzipFile, asyncio.LimitOverrunError)
log = Log(sys.argv[1], f"client-{NETWORK}")
END = log.plan["end"]
PORT = PLAIN_PORT if NETWORK in PLAIN_NETWORKS else TLS_PORT
HAS_ACCOUNTS = "account_header" in configured(log.plan["schedule"], "secure" if PORT == TLS_PORT else "plain")
tls = ssl.create_default_context(cafile=os.environ["SEAWALL_CA"]) if PORT == TLS_PORT else None
tap = Tap(log, NETWORK, ADDRESS, PORT)
dice = random.Random(NETWORK)
serial = itertools.count()
tasks: set[asyncio.Task] = set()
connections: set["Connection"] = set()


def spawn(work: Coroutine[Any, Any, Any]) -> None:
    task = asyncio.create_task(work)
    tasks.add(task)
    task.add_done_callback(tasks.discard)


async def until(moment: float) -> None:
    await asyncio.sleep(max(0, moment - log.now()))


def new_request(**changes: Any) -> Record:
    large = dice.random() < 0.01
    name = changes.get("id", f"r{NETWORK}-{next(serial)}")
    odd = dice.choices([{}, {"X-Decline": dice.choice(DECLINING)}, {"X-Look-Alike": dice.choice([200, 402])}], [92, 5, 3])[0]
    return {"id": name, "key": name, "keyed": dice.random() < 0.85, "delay": 0.002, "fields": odd, "stranger": False,
            "up": 300000 if large else dice.choice([200, 600, 4000]),
            "down": 200000 if dice.random() < 0.01 else dice.choice([100, 600, 16000]),
            "leak": dice.choice(LEAKS) if dice.random() < 0.05 and not odd else None, **changes}


class Connection:
    def __init__(self, role: str) -> None:
        self.name, self.role, self.alive = f"c{NETWORK}-{next(serial)}", role, False

    async def open(self, port: int = 0) -> bool:
        stage, began = "tcp", log.now()
        raw = socket.socket()
        raw.setblocking(False)
        try:
            raw.bind((ADDRESS, port))
            self.flow = tap.follow(raw.getsockname()[1])
            await asyncio.wait_for(asyncio.get_running_loop().sock_connect(raw, (SERVICE, PORT)), 3 if port >= DOOMED else 20)
            stage = "tls"
            self.reader, self.writer = await asyncio.open_connection(
                sock=raw, ssl=tls, server_hostname=tls and SERVICE, ssl_handshake_timeout=tls and 80)
        except BROKEN as error:
            raw.close()
            log("unopened", conn=self.name, network=NETWORK, role=self.role, stage=stage, began=began,
                why=type(error).__name__, **tap.seen(self.flow))
            return False
        log("open", conn=self.name, network=NETWORK, role=self.role, port=self.flow.port, began=began)
        self.alive = True
        connections.add(self)
        return True

    def backlog(self) -> Record:
        """What the client's own kernel has yet to send, and what holds it back. The offsets are those of tcp_info."""
        try:
            info = self.writer.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 232)
        except (AttributeError, OSError):  # A reset has closed the socket.
            return {}
        return {name: struct.unpack_from(form, info, offset)[0] for name, form, offset in (
            ("in_flight", "I", 24), ("pace", "Q", 104), ("unsent", "I", 144), ("window", "I", 228))}

    def close(self, why: str) -> None:
        if self.alive:
            log("close", conn=self.name, why=why, **tap.seen(self.flow), **(self.backlog() if why in TIMEOUTS else {}))
            self.writer.transport.abort()
        self.alive = False
        connections.discard(self)

    def send(self, request: Record) -> str:
        attempt, body = f"a{NETWORK}-{next(serial)}", filler(request["key"], request["up"])
        head = (f"POST /pay HTTP/1.1\r\nHost: {SERVICE}\r\nX-Id: {request['id']}\r\nX-Attempt: {attempt}\r\n"
                f"X-Size: {request['down']}\r\nX-Delay: {request['delay']}\r\nAccept-Encoding: gzip\r\n"
                f"Content-Length: {len(body)}\r\n")
        head += f"Idempotency-Key: {request['key']}\r\n" if request["keyed"] else ""
        head += "".join(f"{name}: {value}\r\n" for name, value in request["fields"].items())
        head += f"X-Leak: {request['leak']}\r\n" if request["leak"] else ""
        log("send", conn=self.name, attempt=attempt, id=request["id"], body=digest(body), leak=request["leak"],
            keyed=request["keyed"], stranger=request["stranger"], size=len(body))
        self.write(head.encode() + b"\r\n" + body)
        return attempt

    def write(self, data: bytes) -> None:
        self.writer.write(data)

    async def flush(self) -> None:
        """Comes between the last write and the first read."""

    async def read_body(self, attempt: str, fields: dict[str, str]) -> bytes:
        """Reads an answer of known length, and records how a cut one began."""
        body, length = b"", int(fields["content-length"])
        try:
            while len(body) < length:
                body += await self.reader.read(length - len(body)) or await self.reader.readexactly(1)
            return body
        finally:
            if len(body) < length:
                log("cut", attempt=attempt, nonce=fields.get("x-nonce"), length=len(body), answer=digest(body))

    async def read(self, attempt: str, request: Record) -> bool:
        head = await self.reader.readuntil(b"\r\n\r\n")
        fields, body = fields_of(head), b""
        if "content-length" in fields:
            body = await self.read_body(attempt, fields)
        else:
            while size := int(await self.reader.readuntil(b"\r\n"), 16):
                body += (await self.reader.readexactly(size + 2))[:-2]
            while (trailer := await self.reader.readuntil(b"\r\n")) != b"\r\n":
                head += trailer
            fields = fields_of(head)
        plain = gzip.decompress(body) if fields.get("content-encoding") == "gzip" else body
        text = (head + plain).replace(b"\0", b"").decode("latin-1")
        log("answer", conn=self.name, attempt=attempt, id=request["id"], status=int(head.split()[1]),
            nonce=fields.get("x-nonce"), answer=digest(body), size=len(body), own=fields.get("seawall-status"),
            replaced="seawall-replaced" in fields, replayed="idempotent-replayed" in fields, declined="x-declined" in fields,
            retry_after=fields.get("retry-after"), addresses=re.findall(r"\b10(?:[.-]\d{1,3}){3}", text))
        if fields.get("connection") == "close":
            self.close("asked")
        final = (None, "key_answer_withheld", "key_in_use", "key_mismatch")
        return fields.get("seawall-status") in final and "x-declined" not in fields

    async def exchange(self, requests: list[Record], timeout: float = 80) -> list[Record]:
        """Pipelines the requests, and returns those without a final answer."""
        left, sent = [], [(self.send(request), request) for request in requests]
        await self.flush()
        for attempt, request in sent:
            try:
                if self.alive and await asyncio.wait_for(self.read(attempt, request), timeout):
                    continue
            except (*BROKEN, *GARBLED) as error:
                self.close(type(error).__name__)
            left.append(request)
        return left


class MixedConnection(Connection):
    """Cuts its bytes at random, rests within a request, reads late, and ends by closing its own side first."""

    ports = itertools.cycle(MIXED)
    unsent, ending = b"", False

    def write(self, data: bytes) -> None:
        self.unsent += data

    async def flush(self) -> None:
        data, self.unsent = self.unsent, b""
        if dice.random() < 0.25:
            cut = dice.randrange(1, len(data))
            self.writer.write(data[:cut])
            data = data[cut:]
            await asyncio.sleep(dice.choice([0.01, 0.2, 2.1, 3]))
        if self.writer.is_closing():
            return
        self.writer.write(data)
        if self.ending:
            log("half_close", conn=self.name)
            # TLS would answer the gateway's close_notify, fail, and throw away what has not been read yet.
            self.reader.set_exception = lambda error: self.reader.feed_eof()
            await asyncio.sleep(dice.choice([0, 0, 0.05, 0.3]))
            with contextlib.suppress(AttributeError, OSError):  # It has been reset, which the read will show.
                self.writer.get_extra_info("socket").shutdown(socket.SHUT_WR)
        elif dice.random() < 0.05:
            self.writer.transport.pause_reading()
            await asyncio.sleep(dice.uniform(0.5, 3))
            if not self.writer.is_closing():
                self.writer.transport.resume_reading()

    async def expect_end(self) -> None:
        try:
            self.close("surplus bytes" if await asyncio.wait_for(self.reader.read(1), 30) else "done")
        except asyncio.TimeoutError:
            self.close("left open")


def mixed_size() -> int:
    """Mostly small, and otherwise around a segment, ten segments, a TLS record, 32 KB and 256 KiB, or large."""
    low, high = dice.choices([(2, 900), (900, 2800), (11000, 17000), (30000, 36000), (60000, 270000), (270000, 900000)],
                             [60, 15, 12, 7, 4, 2])[0]
    return dice.randrange(low, high, 2)


async def mixed(start: float, end: float) -> None:
    await until(start)
    while log.now() < end:
        connection = MixedConnection("mixed")
        await connection.open(next(connection.ports))
        while connection.alive:
            connection.ending = log.now() > end or dice.random() < 0.07
            # The last requests must fit the socket's buffer, so that the close follows them.
            batch = [new_request(up=dice.randrange(2, 3000, 2) if connection.ending else mixed_size(), down=mixed_size(), leak=None)
                     for _ in range(dice.choice([1, 1, 1, 2, 4]))]
            for request in await connection.exchange(batch):
                spawn(retry(request))
            if connection.alive and connection.ending:
                await connection.expect_end()
            await asyncio.sleep(dice.choice([0, 0.02, 0.3, dice.uniform(1.8, 2.6), dice.uniform(2.6, 6)]))
        await asyncio.sleep(0.5)


async def lose(start: float, end: float, percent: float) -> None:
    """Loses the mixed connections' packets each way. One that leaves is spoilt, since TCP would learn of a local drop."""
    await until(start)
    ports, chance = f"{MIXED[0]}-{MIXED[-1]}", f"numgen random mod 100 < {percent:.0f}"
    subprocess.run(["ip", "link", "set", "internet", "gso_max_segs", "1"], check=True)
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table ip lose{start:.0f} {{
        chain arriving {{ type filter hook input priority 0; tcp dport {ports} {chance} drop; }}
        chain leaving {{ type filter hook postrouting priority 0; tcp sport {ports} {chance} ip protocol set 253; }}
    }}\n""")
    await until(end)
    subprocess.run(["nft", "delete", "table", "ip", f"lose{start:.0f}"], check=True)


async def once(request: Record, role: str, timeout: float = 80) -> bool:
    connection = Connection(role)
    done = await connection.open() and not await connection.exchange([request], timeout)
    connection.close("done")
    return done


async def retry(request: Record) -> None:
    for _ in range(3 if request["keyed"] else 0):
        await asyncio.sleep(dice.uniform(1, 4))
        if log.now() > END or await once(request, "retry"):
            return


async def steady(role: str, gap: tuple[float, float], start: float, end: float) -> None:
    await until(start)
    while log.now() < end:
        connection = Connection(role)
        await connection.open()
        while connection.alive:
            last = log.now() > end
            batch = [new_request() for _ in range(dice.randint(2, 4) if dice.random() < 0.1 else 1)]
            for request in await connection.exchange(batch):
                if role != "burst":
                    spawn(retry(request))
            if last:
                connection.close("done")
            await asyncio.sleep(min(dice.uniform(*gap), max(0, end - log.now())))
        await asyncio.sleep(1)


async def rush(start: float, end: float, rate: float, *networks: float) -> None:
    """This network's turns in an even stream of new connections, each with one small request."""
    among = networks or log.plan["networks"]
    for turn in range(among.index(NETWORK), int((end - start) * rate), len(among)) if NETWORK in among else []:
        await until(start + turn / rate)
        spawn(once(new_request(up=200, down=100), "rush"))


async def shared(second: int) -> None:
    """One merchant races a key from several networks, some giving up early; others repeat it later, one with another body."""
    request = new_request(id=f"shared-{PORT}-{second}", keyed=True, delay=second % 3 * 0.1, up=500, down=900, leak=None,
                          fields={"Authorization": "shared"})
    if second % 7 == 0:
        request["fields"]["X-Look-Alike"] = 429  # It has run by then, and must not run again.
    turn = (second + log.plan["networks"].index(NETWORK)) % 10
    moment = second / 2 + [0, 0, 0, 8, 25, 60, 12, END, END, END][turn]
    request["up"] += 2 * (turn == 6)
    if moment < END:
        await until(moment)
        if not await once(request, "impatient" if turn == 0 else "shared", dice.uniform(0.01, 0.3) if turn == 0 else 80):
            await retry(request)


async def borrow(moment: float) -> None:
    """Once a request has its answer, a stranger repeats it with other credentials, and another account uses its key."""
    await until(moment)
    credential = dice.choice(CREDENTIALS)
    first = new_request(keyed=True, leak=None, up=200, fields={credential: "first", "X-Account": "a"})
    if await once(first, "lender"):
        await asyncio.sleep(dice.uniform(0, min(30, max(0, END - log.now()))))
        await once({**first, "stranger": True, "fields": {credential: "second", "X-Account": "a"}}, "stranger")
        if HAS_ACCOUNTS:
            await once({**first, "id": first["id"] + "-b", "fields": {credential: "first", "X-Account": "b"}}, "lender")
        await once(first, "lender")


async def doomed(step: int) -> None:
    """An open connection whose source port a rule is about to cover."""
    await until(step / STEPS_PER_S - 4)
    connection = Connection("doomed")
    await connection.open(DOOMED + step)
    while connection.alive and log.now() < min(END, step / STEPS_PER_S + 30):
        await connection.exchange([new_request(up=200, down=100, leak=None)], 5)
        await asyncio.sleep(1)
    connection.close("done")


async def shortsighted() -> None:
    """Requests whose packets expire on the way, which would draw an ICMP error from whatever forwards them."""
    for turn in range(int(END / 5)):
        await until(5 * turn)
        connection = Connection("impatient")
        if await connection.open():
            connection.writer.get_extra_info("socket").setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 1 + turn % 4)
            await connection.exchange([new_request()], 2)
            connection.close("done")


async def main() -> None:
    if NETWORK % 3 == 0:
        Path("/proc/sys/net/ipv4/tcp_timestamps").write_text("0")  # In this network's own namespace.
    spawn(tap.probe())
    spawn(shortsighted())
    for _ in range(12):
        spawn(steady("steady", (1, 3), dice.uniform(0, 5), END))
    for _ in range(8):
        spawn(steady("idle", (20, 40), dice.uniform(0, 5), END))
    for line in planned(log.plan, "rush"):
        spawn(rush(*line))
    for start, end, connections_each in planned(log.plan, "mix"):
        for _ in range(int(connections_each)):
            spawn(mixed(start + dice.uniform(0, 3), end))
    for line in planned(log.plan, "lose"):
        spawn(lose(*line))
    for start, end in planned(log.plan, "burst"):
        for _ in range(80):
            spawn(steady("burst", (0.9, 1.3), start + dice.uniform(0, 3), end))
    for second in range(int(END * 2)):
        spawn(shared(second))
    for moment in range(0, int(END), 10):
        spawn(borrow(moment + dice.uniform(0, 10)))
    for step in range(10 + NETWORK % 10, int(END * STEPS_PER_S) - 20, 10):
        spawn(doomed(step))
    while len(tasks) > 1 and log.now() < END + 85:  # The probes never end.
        await asyncio.sleep(0.5)
    for connection in list(connections):
        connection.close("over")
    log("finished", scanned=tap.scanned, missed=tap.missed())
    os._exit(0)


os.nice(-10)  # On a busy machine, the record's times should still be true.
asyncio.run(main())

"""Crowds of clients for a payments API on the rig, the application that they call, and the figures of a run.

A population is a list of Calls, drawn from a seed before the run. play() sends each call when it is due, whatever
became of the earlier ones, and never retries. Times are seconds from the start of the run.
"""
import asyncio
import collections
import functools
import gc
import ipaddress
import multiprocessing
import random
import re
import select
import socket
import ssl
import time
import uuid
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

from rig.application import fullest_second
from rig.mesh import Mesh, Service
from rig.network import SERVICE, SERVICE_IPV6
from rig.shell import inside, now, require

CAP = 200
CALM = 60  # seconds before anything happens
PROMPT = 1  # an answer that takes longer does not count
PATIENCE = 5  # a client then hangs up
PARTNER = "100.90.0.2"
GOOD_CARD, BAD_CARD = "02468", "13579"  # the application declines a card by its last digit


# Clients' software

class Hello(NamedTuple):
    """What Python lets a client vary in its TLS hello. `ciphers` are those of TLS 1.2, and "" leaves Python's own."""
    ciphers: str = ""
    curve: str = "prime256v1"  # on some machines a handshake with X25519 takes five times the CPU
    tls13: bool = True
    alpn: bool = True
    tickets: bool = True

    @functools.cache
    def context(self):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # saves CPU, and does not show in the hello
        context.set_ecdh_curve(self.curve)
        if self.ciphers:
            context.set_ciphers(self.ciphers)
        if not self.tls13:
            context.maximum_version = ssl.TLSVersion.TLSv1_2
        if self.alpn:
            context.set_alpn_protocols(["http/1.1"])
        if not self.tickets:
            context.options |= ssl.OP_NO_TICKET
        return context


class Software(NamedTuple):
    """`order` names the headers that it sends when they have a value."""
    hello: Hello
    agent: str
    order: str

    def request(self, method, path, credential=None, body="", key=None):
        values = {"host": "pay.example", "user-agent": self.agent, "accept": "*/*", "accept-encoding": "gzip, deflate",
                  "accept-language": "en-GB,en;q=0.9", "sec-ch-ua-mobile": "?0", "sec-fetch-site": "cross-site", "pay-version": "2025-03-01",
                  "authorization": credential and f"Bearer {credential}", "idempotency-key": key,
                  "content-type": body and "application/x-www-form-urlencoded", "content-length": len(body)}
        headers = "".join(f"{name}: {value}\r\n" for name in self.order.split() if (value := values[name.lower()]))
        return f"{method} {path} HTTP/1.1\r\n{headers}\r\n{body}".encode()


CHROME = Software(Hello("ECDHE+AESGCM:ECDHE+CHACHA20:ECDHE+aRSA+AES+SHA1:kRSA+AESGCM"),
                  "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/141.0.0.0 Safari/537.36",
                  "Host Content-Length Authorization User-Agent Content-Type sec-ch-ua-mobile Accept Sec-Fetch-Site Accept-Encoding Accept-Language")
SAFARI = Software(Hello("ECDHE+AESGCM:ECDHE+CHACHA20:ECDHE+AES+SHA1", tickets=False),
                  "Mozilla/5.0 (iPhone; CPU iPhone OS 18_6 like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/18.6 Safari/604.1",
                  "Host Accept Authorization Sec-Fetch-Site Accept-Language Accept-Encoding Content-Type User-Agent Content-Length")
FIREFOX = Software(Hello("ECDHE+AES128+AESGCM:ECDHE+CHACHA20:ECDHE+AESGCM:ECDHE+AES+SHA1:kRSA+AESGCM"),
                   "Mozilla/5.0 (X11; Linux x86_64; rv:143.0) Gecko/20100101 Firefox/143.0",
                   "Host User-Agent Accept Accept-Language Accept-Encoding Content-Type Authorization Content-Length Sec-Fetch-Site")
BROWSERS = [CHROME] * 6 + [SAFARI] * 3 + [FIREFOX]
SDKS = [Software(Hello("ECDHE+AESGCM:DHE+AESGCM:ECDHE+AES"), "pay-node/14.2.0",
                 "Accept Content-Type User-Agent Pay-Version Idempotency-Key Content-Length Authorization Host"),
        Software(Hello(alpn=False), "pay-python/9.1.0",
                 "Host User-Agent Accept-Encoding Accept Authorization Pay-Version Content-Type Idempotency-Key Content-Length"),
        Software(Hello("ECDHE+AESGCM:ECDHE+CHACHA20:DHE+AESGCM", alpn=False), "pay-java/26.4.0",
                 "Authorization Accept Pay-Version User-Agent Idempotency-Key Content-Type Host Content-Length"),
        Software(Hello("DEFAULT", tickets=False), "pay-php/13.0.1",
                 "Host Accept User-Agent Authorization Pay-Version Idempotency-Key Content-Type Content-Length")]


# Populations

class Caller(NamedTuple):
    address: str
    software: Software
    keep_alive: bool = True

    def call(self, due, *request):
        """`request` is what Software.request() takes."""
        return Call(due, self, self.software.request(*request))


class Call(NamedTuple):
    time: float
    caller: Caller
    request: bytes


class Merchant(NamedTuple):
    """Its server uses the secret credential, and its shoppers the public one."""
    server: Caller
    secret: str
    public: str


class World(random.Random):
    """Draws populations. All addresses come from one range, so that no prefix tells one population from another."""

    def __init__(self, seed):
        super().__init__(seed)
        self.taken, self.credentials = {PARTNER}, set()
        self.accounts = [self.merchant(Caller(self.address(), SDKS[n % 4], keep_alive=n % 4 != 3)) for n in range(30)]

    def address(self):
        """One that nobody has had."""
        while (address := str(ipaddress.ip_address("100.64.0.0") + self.getrandbits(14) * 256 + self.randint(2, 254))) in self.taken:
            pass
        self.taken.add(address)
        return address

    def word(self, length=24):
        return "".join(self.choices("abcdefghijklmnopqrstuvwxyz0123456789", k=length))

    def merchant(self, server):
        merchant = Merchant(server, f"sk_{self.word()}", f"pk_{self.word()}")
        self.credentials |= {merchant.secret, merchant.public}
        return merchant

    def some_merchant(self):
        """By Zipf's law: the first has a quarter of all business, and the last under 1%."""
        return self.choices(self.accounts, [1 / (n + 1) for n in range(len(self.accounts))])[0]

    def moments(self, rate, start, end):
        """One at random in each slot of 1/rate seconds, so that every second has the stated demand."""
        return [start + (n + self.random()) / rate for n in range(int(rate * (end - start)))]

    def card(self, declined=0.08):
        return f"card=4{self.randrange(10**14):014}{self.choice(BAD_CARD if self.random() < declined else GOOD_CARD)}"

    def charge(self, credential, declined=0.08):
        key = uuid.UUID(int=self.getrandbits(128), version=4)
        return "POST", "/v1/charges", credential, f"amount={self.randint(100, 20000)}&{self.card(declined)}", key

    def business(self, merchant):
        """A request of its server: four charges to one look-up."""
        return self.charge(merchant.secret) if self.random() < 0.8 else ("GET", f"/v1/charges/ch_1{self.word()}", merchant.secret)

    def shopping(self, merchant):
        """A request of one of its shoppers: the payment page, or the card."""
        return ("GET", f"/checkout/cs_1{self.word()}") if self.random() < 0.5 else ("POST", "/v1/tokens", merchant.public, self.card())

    def merchants(self, rate, start, end):
        """Each has one address. A quarter of them open a connection for every request."""
        return [(merchant := self.some_merchant()).server.call(due, *self.business(merchant)) for due in self.moments(rate, start, end)]

    def partner(self, rate, start, end):
        """It closes its connection after three requests of ten, so it needs new ones too."""
        partner = self.merchant(Caller(PARTNER, SDKS[2]))
        return [partner.server._replace(keep_alive=self.random() > 0.3).call(due, *self.business(partner))
                for due in self.moments(rate, start, end)]

    def shoppers(self, rate, start, end):
        """Each comes from a new address, and asks once."""
        return [Caller(self.address(), self.choice(BROWSERS), keep_alive=False).call(due, *self.shopping(self.some_merchant()))
                for due in self.moments(rate, start, end)]

    def customers(self, end):
        """An ordinary day, at a third of the cap."""
        return {"merchants": self.merchants(50, 0, end), "partner": self.partner(7, 0, end), "shoppers": self.shoppers(10, 0, end)}

    def bots(self, addresses, gap, start, end, call):
        """Each address makes call(address, due) about every `gap` seconds."""
        calls = []
        for address in addresses:
            due = start + self.uniform(0, gap)
            while due < end:
                calls.append(call(address, due))
                due += gap * self.uniform(0.7, 1.3)
        return calls

    def application(self, request):
        """A `handle` that takes 10 ms, and knows its paths, its credentials and bad cards."""
        body, credential = request.read_body().decode(), request.headers.get("Authorization", "").removeprefix("Bearer ")
        time.sleep(0.01)
        if request.path.startswith("/checkout/"):
            status = 200
        elif not request.path.startswith(("/v1/charges", "/v1/tokens")):
            status = 404
        elif credential not in self.credentials:
            status = 401
        else:
            status = 402 if body.endswith(tuple(BAD_CARD)) else 200
        answer(request, status)


# Sending

FROM_APPLICATION = b'{"from": "the application"}'


def answer(request, status):
    request.answer(status, FROM_APPLICATION, {"Content-Type": "application/json"})


class Outcome(NamedTuple):
    """`label` is the application's status alone, or such as "503 gateway_busy" or "refused". Both delays count from `time`."""
    time: float
    label: str
    began_after: float
    ended_after: float

    @property
    def served(self):
        """The application answered in time. A declined card is an answer too."""
        return self.label.isdigit() and self.ended_after <= PROMPT


async def when_readable(sock, action, *arguments):
    """Repeats a TLS action until it has the bytes that it needs. This takes less CPU and memory than asyncio's own TLS."""
    loop = asyncio.get_running_loop()
    while True:
        try:
            return action(*arguments)
        except ssl.SSLWantReadError:
            readable = asyncio.Event()
        loop.add_reader(sock.fileno(), readable.set)
        try:
            await readable.wait()
        finally:
            loop.remove_reader(sock.fileno())


class Connection:
    """One of a caller's pool, opened again when it has closed."""

    def __init__(self, address, hello):
        self.address, self.hello, self.sock = address, hello, None

    def is_open(self):
        if self.sock:
            poll = select.poll()
            poll.register(self.sock, select.POLLRDHUP)
            if poll.poll(0):
                self.close()
        return bool(self.sock)

    async def open(self):
        family, service = (socket.AF_INET6, SERVICE_IPV6) if ":" in self.address else (socket.AF_INET, SERVICE)
        self.sock = socket.socket(family)
        self.sock.setblocking(False)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.sock.bind((self.address, 0))
        await asyncio.get_running_loop().sock_connect(self.sock, (service, 443))
        self.sock = self.hello.context().wrap_socket(self.sock, server_hostname="pay.example", do_handshake_on_connect=False)
        await when_readable(self.sock, self.sock.do_handshake)

    def close(self):
        if self.sock:
            self.sock.close()
        self.sock = None

    async def read(self):
        if data := await when_readable(self.sock, self.sock.recv, 16384):
            return data
        raise ConnectionResetError

    async def exchange(self, request):
        if not self.is_open():
            await self.open()
        self.sock.sendall(request)
        data = b""
        while b"\r\n\r\n" not in data:
            data += await self.read()
        head, _, body = data.partition(b"\r\n\r\n")
        status, headers = head[9:12].decode(), dict(re.findall(r"\n([^:]+): *([^\r]*)", head.decode("latin1").lower()))
        while len(body) < int(headers.get("content-length", 0)):
            body += await self.read()
        if headers.get("connection") == "close" or "content-length" not in headers:
            self.close()
        return status if body == FROM_APPLICATION else f"{status} {headers.get('seawall-status', 'from the mesh')}"

    async def ask(self, request):
        """Returns an Outcome's label."""
        try:
            async with asyncio.timeout(PATIENCE):
                return await self.exchange(request)
        except OSError as error:
            self.close()
            return "timeout" if isinstance(error, TimeoutError) else "refused" if isinstance(error, ConnectionRefusedError) else "reset"


def send(calls, zero):
    """Sends one population from the rig's client host. Returns its outcomes, and the share of a core that this took."""
    pools = collections.defaultdict(list)

    async def send_one(call):
        began, owner = now(), (call.caller.address, call.caller.software.hello)
        connection = pools[owner].pop() if pools[owner] else Connection(*owner)
        label = await connection.ask(call.request)
        if not call.caller.keep_alive:
            connection.close()
        pools[owner].append(connection)
        return Outcome(call.time, label, began - zero - call.time, now() - zero - call.time)

    async def send_all():
        tasks = []
        for call in sorted(calls):
            if (wait := zero + call.time - now()) > 0:
                await asyncio.sleep(wait)
            tasks.append(asyncio.create_task(send_one(call)))
        return [await task for task in tasks]

    gc.disable()  # its pauses would send calls in bunches
    with inside("client"):
        before = time.process_time()
        outcomes = asyncio.new_event_loop().run_until_complete(send_all())
    return outcomes, (time.process_time() - before) / (now() - zero - outcomes[0].time)


# Running and judging

def start_mesh(application, extra="", cap=CAP, **settings):
    """Two gateways. Apart from the partner's address, their settings are the defaults."""
    mesh = Mesh({"a": ["a1", "a2"]}, services=[Service(port=443, tls="tls")], cap=cap, extra=f'[gateway]\npartners = ["{PARTNER}/32"]\n{extra}',
                **settings)
    mesh.handle_with(application)
    return mesh.up()


def p99(values):
    return sorted(values)[len(values) * 99 // 100]


def share_served(outcomes):
    return sum(outcome.served for outcome in outcomes) / len(outcomes)


class Result(NamedTuple):
    """Each population's share of the judged requests that was served, and the application's busiest second of the whole run."""
    served: dict
    fullest_second: int


def play(mesh, populations, judged_from, calm_until=CALM, watch=None):
    """Sends each population from a process of its own, so that none holds up another or the application.

    watch(zero) runs meanwhile, and is given the run's time zero.
    """
    zero = now() + 5
    with ProcessPoolExecutor(len(populations), multiprocessing.get_context("spawn")) as processes:
        running = processes.map(functools.partial(send, zero=zero), populations.values())
        if watch:
            watch(zero)
        runs = dict(zip(populations, running))
    result, lags = Result({}, fullest_second(mesh.receipts)), {}
    for name, (outcomes, cpu) in runs.items():
        judged = [outcome for outcome in outcomes if outcome.time >= judged_from]
        result.served[name], lags[name] = share_served(judged), p99([outcome.began_after for outcome in judged])
        print(f"{name}: {result.served[name]:.1%} of {len(judged)} served, p99 {p99([one.ended_after for one in judged]):.2f} s, "
              f"{dict(collections.Counter(one.label for one in judged).most_common())}; "
              f"generator {cpu:.0%} of a core, p99 {lags[name] * 1000:.0f} ms late")
    print(f"the application's fullest second: {result.fullest_second} of {mesh.cap}")
    require(max(lags.values()) < PROMPT / 4, f"the generator was short of CPU: {lags}")
    calm = share_served([outcome for outcomes, _ in runs.values() for outcome in outcomes if outcome.time < calm_until - PROMPT])
    require(calm >= 0.99, f"only {calm:.1%} were served in the calm")
    return result

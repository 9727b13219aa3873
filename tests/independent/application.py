"""An application that logs every receipt, removes no duplicates, and declines or names its own address when asked to."""
import asyncio
import gzip
import os
import random
import sys
import time
from pathlib import Path

import nginx
from common import APPLICATIONS, Log, digest, fields_of, filler, planned

ORIGIN = int(sys.argv[2])
log = Log(sys.argv[1], f"application-{ORIGIN}")
SLOW = [(start, end, delay) for start, end, origin, delay in planned(log.plan, "slow") if origin == ORIGIN]
WALL_ZERO = time.time() - log.now()
LOOK_ALIKES = b'{"ip":"81.2.69.160","agent":"Chrome/120.0.0.0","limit":"Rp 1.000.000.000","next":"http://10.9.8.7/"}'
writers: set[asyncio.StreamWriter] = set()


def leak(form: str, peer: str) -> tuple[int, str, bytes]:
    own = APPLICATIONS[ORIGIN]
    page = f"cannot reach {own}:9090 for {peer}".encode()
    return {
        "redirect": (302, f"Location: http://{own}:9090/next\r\n", b""),
        "header": (200, f"X-Backend: {own}\r\nVia: 1.1 {peer}\r\n", b"ok"),
        "cookie": (200, f"Set-Cookie: node=ip-{own.replace('.', '-')}; Domain={own}\r\n", b"ok"),
        "next": (200, "Content-Type: application/json\r\n", f'{{"next":"http://{own}:9090/pay?page=2"}}'.encode()),
        "packed": (201, "Content-Encoding: gzip\r\n", gzip.compress(filler(own, 40000) + b" " + page)),
        "page": (500, "Content-Type: text/html\r\n", page),
        "json": (400, "Content-Type: application/json\r\n", b'{"error":"' + page + b'"}'),
        "gzip": (502, "Content-Encoding: gzip\r\n", gzip.compress(page)),
        "wide": (500, "Content-Type: text/plain; charset=utf-16\r\n", page.decode().encode("utf-16")),
        "long": (500, "Content-Type: text/plain\r\n", b"x " * 32765 + page),
    }[form]


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    writers.add(writer)
    try:
        while True:
            head = await reader.readuntil(b"\r\n\r\n")
            fields = fields_of(head)
            log("arrival", origin=ORIGIN, t=float(fields["x-read-at"]) - WALL_ZERO if "x-read-at" in fields else log.now())
            if head.lower().count(b"\ncontent-length:") > 1:
                writer.write(b"HTTP/1.1 400 X\r\nConnection: close\r\n\r\n")
                return writer.close()
            body = await reader.readexactly(int(fields.get("content-length", 0)))
            if head.startswith(b"OPTIONS "):  # A gateway tries whether connections may be reused.
                writer.write(b"HTTP/1.1 404 X\r\nContent-Length: 0\r\n\r\n")
                continue
            peer, port = fields["x-peer"].split(":") if "x-peer" in fields else writer.get_extra_info("peername")
            nonce = os.urandom(8).hex()
            status, extra, answer = 200, "", filler(nonce, int(fields["x-size"]))
            declined = "x-decline" in fields and random.random() < 0.6
            if declined:
                status, extra = int(fields["x-decline"]), "Retry-After: 1\r\nX-Declined: yes\r\n"
                if status != 401:  # which frees its key by definition
                    extra += "Seawall-Not-Run: true\r\n"
            elif "x-look-alike" in fields:
                status, answer = int(fields["x-look-alike"]), LOOK_ALIKES
            elif "x-leak" in fields:
                status, extra, answer = leak(fields["x-leak"], peer)
            log("declined" if declined else "receipt", origin=ORIGIN, id=fields["x-id"], attempt=fields["x-attempt"],
                body=digest(body), nonce=nonce, answer=digest(answer), peer=peer, port=int(port),
                guest=head.count(b"1.1 seawall") > 1)
            delays = [delay for start, end, delay in SLOW if start <= log.now() < end]
            await asyncio.sleep(max([float(fields["x-delay"]), *delays]))
            writer.write(f"HTTP/1.1 {status} X\r\nX-Nonce: {nonce}\r\n{extra}"
                         f"Content-Length: {len(answer)}\r\n\r\n".encode() + answer)
            await writer.drain()
    except (OSError, asyncio.IncompleteReadError):
        writer.close()
    finally:
        writers.discard(writer)


async def main() -> None:
    port = nginx.start(log, Path(sys.argv[1]), ORIGIN) or 9090
    for start, end, origin in planned(log.plan, "freeze"):
        if origin == ORIGIN and start > log.now():
            asyncio.get_running_loop().call_later(start - log.now(), time.sleep, end - start)
    deaths = [(start, end) for start, end, origin in planned(log.plan, "dead") if origin == ORIGIN and start > log.now()]
    for start, end in [*deaths, (log.plan["end"] + 100, 0)]:
        server = await asyncio.start_server(serve, APPLICATIONS[ORIGIN], port, backlog=1024)
        await asyncio.sleep(start - log.now())
        server.close()
        for writer in writers:
            writer.transport.abort()
        await asyncio.sleep(end - log.now())


os.nice(-10)  # On a busy machine, the record's times should still be true.
asyncio.run(main())

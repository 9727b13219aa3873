"""One of two HTTP/2 servers stops gracefully while payments are on their way to it."""
import collections
import sys
import time
from pathlib import Path

import pytest

from rig.client import Pool, tls_context
from rig.http2 import GRPC_SERVER, http2_mesh, ran
from rig.network import spread
from rig.open_bug import excused_if
from rig.shell import background, paced, require, sh, until

LOST = "409 key_outcome_lost"
HYPERCORN = """
import asyncio, sys
from hypercorn.asyncio import serve
from hypercorn.config import Config
async def shop(scope, receive, send):
    if scope["type"] != "http":
        raise NotImplementedError
    while (await receive()).get("more_body"):
        pass
    with open("ran", "ab") as log:
        log.write(b"paid %s\\n" % dict(scope["headers"]).get(b"idempotency-key", b"-"))
    await send({"type": "http.response.start", "status": 200})
    await send({"type": "http.response.body", "body": b"paid"})
asyncio.run(serve(shop, Config.from_mapping(bind=f"0.0.0.0:{sys.argv[1]}")))
"""
JARS = "/usr/share/java/tomcat10-embed-core.jar:/usr/share/java/jakarta-annotation-api.jar"
# It stops as Spring Boot stops it.
TOMCAT = """
import jakarta.servlet.http.*;
import java.nio.file.*;
import org.apache.catalina.startup.Tomcat;
public class Shop {
  public static void main(String[] port) throws Exception {
    var tomcat = new Tomcat();
    tomcat.setPort(Integer.parseInt(port[0]));
    var connector = tomcat.getConnector();
    connector.addUpgradeProtocol(new org.apache.coyote.http2.Http2Protocol());
    var shop = (org.apache.catalina.core.StandardWrapper) Tomcat.addServlet(tomcat.addContext("", null), "shop", new HttpServlet() {
      protected void service(HttpServletRequest request, HttpServletResponse answer) throws java.io.IOException {
        request.getInputStream().readAllBytes();
        Files.writeString(Path.of("ran"), "paid " + request.getHeader("Idempotency-Key") + "\\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        answer.getWriter().print("paid");
      }
    });
    shop.addMapping("/");
    var stopping = new java.util.concurrent.CountDownLatch(1);
    sun.misc.Signal.handle(new sun.misc.Signal("TERM"), signal -> stopping.countDown());
    tomcat.start();
    stopping.await();
    connector.pause();
    connector.getProtocolHandler().closeServerSocketGraceful();
    while (shop.getCountAllocated() > 0) Thread.sleep(50);
    tomcat.stop();
    System.exit(0);
  }
}
"""


def pay_through_a_stop(command, known_failures, **request):
    """The servers are 60 ms away. A payment that fails is retried once."""
    def pay(n):
        answer = pools[n % 10].ask(key=f"pay-{n}", **request)
        label, status = answer.label.removesuffix(" replay"), answer.headers["grpc-status"]
        return f"grpc {status}" if label == "200" and status else label
    mesh = http2_mesh(command, command)
    server, pools = mesh.servers["a"][0], [Pool(port=443, tls=tls_context()) for _ in range(10)]
    spread(["app-a"], 0.06)
    background(lambda: (time.sleep(4), server.terminate()))
    results = paced(100, 6, pay)
    require(until(lambda: server.poll() is not None, 20), "the server did not stop")
    results = [result if result == "200" else pay(n) for n, result in enumerate(results)]
    runs = collections.Counter(ran())
    for n, result in enumerate(results):
        assert runs[f"paid pay-{n}"] in ([1] if result == "200" else [0, 1])
    failures = collections.Counter(result for result in results if result != "200")
    with excused_if(failures.keys() <= set(known_failures) and failures.total() <= 60):
        assert not failures


@pytest.mark.open_bug("Tomcat accepts requests while it removes its application, and answers them with errors")
def test_a_stop_of_tomcat_strands_no_payment():
    Path("Shop.java").write_text(TOMCAT)
    sh(f"javac -J-XX:-UsePerfData -cp {JARS} Shop.java")
    pay_through_a_stop(f"java -XX:-UsePerfData -XX:TieredStopAtLevel=1 -cp {JARS}:. Shop", ["404", "503", LOST])


@pytest.mark.open_bug("Hypercorn closes idle connections without a GOAWAY, as a server does that dies")
def test_a_stop_of_hypercorn_strands_no_payment():
    Path("shop.py").write_text(HYPERCORN)
    pay_through_a_stop(f"{sys.executable} shop.py", [LOST])


@pytest.mark.open_bug("grpcio cancels the calls that it has not begun, as a handler may that has charged")
def test_a_stop_of_grpcio_strands_no_payment():
    pay_through_a_stop(GRPC_SERVER, ["grpc 1", LOST], path="/Payments/Pay", body=bytes(5), headers={"Content-Type": "application/grpc", "TE": "trailers"})

"""Jetty behind `application_http2`."""
import os
from pathlib import Path

from rig.client import Pool, tally, tls_context
from rig.http2 import http2_mesh
from rig.shell import paced, sh

JARS = ":".join(f"/usr/share/java/{name}.jar" for name in ("jetty9-server", "jetty9-http", "jetty9-io", "jetty9-util", "jetty9-http2-server",
                                                          "jetty9-http2-common", "jetty9-http2-hpack", "servlet-api"))
SERVER = """
import javax.servlet.http.*;
import org.eclipse.jetty.http2.server.HTTP2CServerConnectionFactory;
import org.eclipse.jetty.server.*;
public class Shop {
  public static void main(String[] port) throws Exception {
    var server = new Server();
    var connector = new ServerConnector(server, new HTTP2CServerConnectionFactory(new HttpConfiguration()));
    connector.setPort(Integer.parseInt(port[0]));
    server.addConnector(connector);
    server.setHandler(new org.eclipse.jetty.server.handler.AbstractHandler() {
      public void handle(String path, Request base, HttpServletRequest request, HttpServletResponse answer) throws java.io.IOException {
        base.setHandled(true);
        boolean isForbidden = path.equals("/forbidden");
        if (!isForbidden) request.getInputStream().readAllBytes();
        answer.setStatus(isForbidden ? 403 : 200);
        answer.getWriter().print(isForbidden ? "no" : "paid");
      }
    });
    server.start();
  }
}
"""


def test_one_clients_rejected_uploads_strand_no_other_clients_payment_at_jetty():
    def send(turn, n):
        if n % 3:
            answers.append(merchant.ask(key=f"pay-{turn}-{n}", timeout=60))
        else:
            stranger.ask("/forbidden", f"upload-{turn}-{n}", bytes(60_000 << turn % 3), timeout=60)
    Path("Shop.java").write_text(SERVER)
    sh(f"javac -J-XX:-UsePerfData -cp {JARS} Shop.java")
    # On one core, a handler often ends before its body is parsed.
    http2_mesh(f"taskset -c {min(os.sched_getaffinity(0))} java -XX:-UsePerfData -cp {JARS}:. Shop")
    stranger, merchant, answers = Pool(port=443, tls=tls_context()), Pool(port=443, tls=tls_context()), []
    assert stranger.ask(key="cookie", headers={"Cookie": "x" * 9000}).label == "431 head_too_large"
    for turn in range(4):
        paced((100, 90)[turn % 2], 5, lambda n: send(turn, n))
        if lost := tally(answers).get("502 outcome_unknown", 0):
            break
    paid = sum(answer.status == 200 for answer in answers)
    assert paid > 0
    assert lost == 0

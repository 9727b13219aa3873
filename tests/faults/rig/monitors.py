"""What an operator watches: the dashboard in Chromium, and Prometheus with the shipped alerts."""
import json
import os
import subprocess
from pathlib import Path

from .shell import SOURCE, require, run, sh, spawn, until


class Dashboard:
    """Driven over Chromium's debugging pipe. It has come up calm."""

    def __init__(self, controller="c-1"):
        (theirs_in, self.out), (self.back, theirs_out) = os.pipe(), os.pipe()
        flags = ("--headless --no-sandbox --disable-gpu --disable-quic --no-first-run --disable-background-networking "
                 "--disable-component-update --disable-sync --no-proxy-server --user-data-dir=browser --remote-debugging-pipe")
        subprocess.Popen(["bash", "-c", f"exec ip netns exec {controller} chromium {flags} about:blank 3<&{theirs_in} 4>&{theirs_out}"],
                         pass_fds=(theirs_in, theirs_out), env=os.environ | {"HOME": os.getcwd(), "TMPDIR": "/run"},
                         stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        os.close(theirs_in)
        os.close(theirs_out)
        self.calls, self.unread, self.session = 0, b"", {}
        page = self.call("Target.createTarget", url="http://localhost:7480/")
        self.session = self.call("Target.attachToTarget", targetId=page["targetId"], flatten=True)
        require(until(lambda: "Calm" in self.text("condition"), 60, 0.5), "the page did not come up calm")

    def call(self, method, **parameters):
        self.calls += 1
        os.write(self.out, json.dumps({"id": self.calls, "method": method, "params": parameters} | self.session).encode() + b"\0")
        while True:
            while b"\0" not in self.unread:
                self.unread += require(os.read(self.back, 1 << 20), "the browser has gone")
            text, _, self.unread = self.unread.partition(b"\0")
            if (message := json.loads(text)).get("id") == self.calls:
                return message.get("result", {})

    def text(self, element):
        found = self.call("Runtime.evaluate", expression=f"document.getElementById('{element}')?.innerText ?? ''")
        return " ".join(found.get("result", {}).get("value", "").split())


class Prometheus:
    """Set up as docs/operating/monitoring.md says. It has scraped every node."""

    def __init__(self, mesh):
        groups = [{"targets": mesh.nodes(), "labels": {"via": f"{mesh.address[name]}:7443"}} for name in mesh.controllers]
        Path("prometheus.yml").write_text(json.dumps({
            "global": {"scrape_interval": "5s", "evaluation_interval": "5s"},
            "rule_files": [str(SOURCE / "packaging/monitoring/alerts.yml")],
            "scrape_configs": [{
                "job_name": "seawall", "scheme": "https", "static_configs": groups,
                "tls_config": {"ca_file": "profiles/admin/ca.pem", "cert_file": "profiles/admin/node.pem", "key_file": "profiles/admin/node.key"},
                "relabel_configs": [
                    {"source_labels": ["__address__"], "target_label": "instance"},
                    {"source_labels": ["__address__"], "target_label": "__metrics_path__", "replacement": "/v1/nodes/$1/metrics"},
                    {"source_labels": ["via"], "target_label": "__address__"}]}]}))
        spawn("prometheus", "prometheus --config.file prometheus.yml --storage.tsdb.path tsdb --web.listen-address 127.0.0.1:9090")
        scraped = f'"{len(mesh.nodes()) * len(groups)}"]'
        require(until(lambda: scraped in run("curl -s '127.0.0.1:9090/api/v1/query?query=sum(up)'").text, 60, 1), "a node was not scraped")

    def firing(self):
        """Each firing alert's name, with its severity."""
        alerts = json.loads(sh("curl -s 127.0.0.1:9090/api/v1/alerts"))["data"]["alerts"]
        return {one["labels"]["alertname"]: one["labels"]["severity"] for one in alerts if one["state"] == "firing"}

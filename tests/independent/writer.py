"""Writes a sliding range of dropped source ports for each client address, and logs each acknowledgement."""
import http.client
import json
import os
import ssl
import sys
import time

from common import DOOMED, PROBED, STEPS_PER_S, WINDOW, Log

log = Log(sys.argv[1], "writer")
profile = os.environ["SEAWALL_CONFIG"]
tls = ssl.create_default_context(cafile=f"{profile}/ca.pem")
tls.load_cert_chain(f"{profile}/node.pem", f"{profile}/node.key")


def connect(turn: int) -> http.client.HTTPSConnection:
    return http.client.HTTPSConnection(f"10.3.0.{turn % 3 + 1}", 7443, context=tls, timeout=6)


def main() -> None:
    turn, step = 0, -1
    link = connect(turn)
    while log.now() < log.plan["end"]:
        time.sleep(max(0, (step + 1) / STEPS_PER_S - log.now()))
        step = int(log.now() * STEPS_PER_S)
        lines = [f"drop 100.{64 + step % 60}.{i // 250}.{i % 250}" for i in range(1000)]
        for network in log.plan["networks"]:
            lines += [f"drop 240.{network}.255.255 proto tcp sport {low}-{high}"
                      for low, high in ((PROBED + step - WINDOW, PROBED + step), (DOOMED, DOOMED + step))]
        submitted = log.now()
        log("submit", step=step)
        while log.now() < log.plan["end"]:
            try:
                link.request("POST", f"/v1/rules/changes?list=check&replace=true&force=true&wait=true"
                             f"&timeout_s=4&id=step-{step}", "\n".join(lines))
                response = link.getresponse()
                text = response.read().decode()
                if response.status == 200 and json.loads(text)["acknowledged"]:
                    log("ack", step=step, submitted=submitted, version=json.loads(text)["version"])
                    break
            except (OSError, http.client.HTTPException) as error:
                text = repr(error)
            log("unacknowledged", step=step, text=text)
            time.sleep(0.2)
            turn += 1
            link.close()
            link = connect(turn)


main()

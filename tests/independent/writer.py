"""The operator's side: writes rules and logs each acknowledgement, and knocks at the gateways as a stranger."""
import http.client
import json
import os
import re
import socket
import ssl
import sys
import threading
import time

from common import DOOMED, GATEWAYS, PROBED, STEPS_PER_S, WINDOW, Log

log = Log(sys.argv[1], "writer")
profile = os.environ["SEAWALL_CONFIG"]
tls = ssl.create_default_context(cafile=f"{profile}/ca.pem")
tls.load_cert_chain(f"{profile}/node.pem", f"{profile}/node.key")


def connect(turn: int) -> http.client.HTTPSConnection:
    return http.client.HTTPSConnection(f"10.3.0.{turn % 3 + 1}", 7443, context=tls, timeout=6)


def call(turn: int, method: str, target: str, body: str = "") -> str:
    link = connect(turn)
    try:
        link.request(method, target, body)
        response = link.getresponse()
        return response.read().decode() if response.status == 200 else ""
    except (OSError, http.client.HTTPException):
        return ""
    finally:
        link.close()


def hoard() -> None:
    """Adds rules that nothing ever removes, and reads the list back, to see that no acknowledged one is lost."""
    for turn in range(int(log.plan["end"])):
        time.sleep(max(0, turn - log.now()))
        address, began = f"100.127.{turn // 250}.{turn % 250 + 1}", log.now()
        if listing := call(turn + 1, "GET", "/v1/rules?list=hoard&limit=10000"):
            log("listing", began=began, addresses=re.findall(r"100\.127\.\d+\.\d+", listing))
        answer = call(turn, "POST", "/v1/rules/changes?list=hoard&wait=true&timeout_s=3", f"drop {address}")
        if answer and json.loads(answer)["acknowledged"]:
            log("hoarded", address=address)


def knock() -> None:
    stranger = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    stranger.settimeout(1)
    while log.now() < log.plan["end"]:
        for address in GATEWAYS:
            stranger.sendto(os.urandom(1 + int.from_bytes(os.urandom(2), "big") % 1300), (address, 7400))
        try:
            log("knock", gateways=len(GATEWAYS), answered_by=stranger.recvfrom(2000)[1][0])
        except TimeoutError:
            log("knock", gateways=len(GATEWAYS), answered_by=None)


def slide() -> None:
    """Keeps a sliding range of source ports dropped for each client address."""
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


for work in (hoard, knock, slide):
    threading.Thread(target=work).start()

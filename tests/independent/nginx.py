"""Puts a real server of several processes before an application. What counts under the cap is when nginx read a request."""
import asyncio
import os
import signal
import subprocess
from pathlib import Path

from common import APPLICATIONS, Log, planned

BEHIND = 9091
CONFIG = """
daemon off; user root; worker_processes 4; pid {folder}/pid; error_log {folder}/errors;
events {{ worker_connections 4096; }}
http {{
    access_log off; client_body_temp_path {folder}/bodies; proxy_temp_path {folder}/answers;
    fastcgi_temp_path {folder}/unused; uwsgi_temp_path {folder}/unused; scgi_temp_path {folder}/unused;
    server {{
        listen {address}:9090 backlog=1024 {sharing};
        location / {{
            proxy_pass http://{address}:{behind}; proxy_http_version 1.1; proxy_redirect off;
            proxy_next_upstream off; proxy_request_buffering off; proxy_ignore_client_abort on;
            proxy_set_header X-Read-At $msec; proxy_set_header X-Peer $remote_addr:$remote_port;
        }}
    }}
}}
"""


def start(log: Log, out: Path, origin: int) -> int | None:
    """If the schedule has nginx at that origin, starts it and returns the port that it passes requests to."""
    line = next((row for row in log.plan["schedule"] if row[1:3] == ["nginx", str(origin)]), None)
    if not line:
        return None
    folder = out / f"nginx-{origin}"
    folder.mkdir(exist_ok=True)
    config = CONFIG.format(folder=folder, address=APPLICATIONS[origin], behind=BEHIND, sharing=" ".join(line[3:]))
    (folder / "nginx.conf").write_text(config)
    master = subprocess.Popen(["nginx", "-e", folder / "errors", "-c", folder / "nginx.conf"])

    def send(number: int, count: int) -> None:
        workers = subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(master.pid)]).split()
        for worker in workers[:count]:
            os.kill(int(worker), number)

    for begin, end, where, count in planned(log.plan, "freeze_workers"):
        if where == origin:
            asyncio.get_running_loop().call_later(begin - log.now(), send, signal.SIGSTOP, int(count))
            asyncio.get_running_loop().call_later(end - log.now(), send, signal.SIGCONT, int(count))
    return BEHIND

"""Behind aiohttp, which stops reading a connection once its handler has left much of a body unread."""
import sys
import time
from pathlib import Path

from rig.client import tally
from rig.mesh import Mesh
from rig.shell import spawn

APPLICATION = """
from aiohttp import web
async def ignore_body(request):
    return web.Response(text="paid")
application = web.Application()
application.router.add_route("*", "/{path:.*}", ignore_body)
web.run_app(application, port=8080)
"""


def test_a_request_is_answered_after_one_whose_body_was_not_read():
    mesh = Mesh(own_applications=True)
    Path("application.py").write_text(APPLICATION)
    spawn("aiohttp", f"{sys.executable} application.py", "app-a")
    client = mesh.up().client()
    answers = []
    for body in [b"{}", b"{}", b"{}"] + [bytes(65_536), bytes(200_000), b"{}"] * 10:
        answers.append(client.ask(body=body, timeout=5))
        time.sleep(0.1)
        assert tally(answers) == {"200": len(answers)}

"""A merchant fetches reports side by side from a server that obeys Accept-Encoding."""
import time
from pathlib import Path

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.open_bug import excused_if
from rig.shell import sh, together, until

COUNT = 70


@pytest.mark.parametrize("accepted", [
    pytest.param("gzip, br", id="gzip_or_br"),
    pytest.param("br", id="only_br", marks=pytest.mark.open_bug("br windows that grow together are cut when memory runs short"))])
def test_reports_that_are_fetched_together_all_arrive(accepted):
    Path("identity").write_text("".join(f"{n},settled,EUR,{n * n % 9973},merchant of record\n" for n in range(150_000)))
    sh("gzip < identity > gzip; node -e \"fs.writeFileSync('br', zlib.brotliCompressSync(fs.readFileSync('identity'), {params: {1: 4}}))\"")
    mesh, asked = Mesh(extra="[gateway]\nworkers = 1\n").up(), []

    def report(request):
        coding = next(name for name in ("br", "gzip", "identity") if name in request.headers["Accept-Encoding"])
        body = Path(coding).read_bytes()
        asked.append(coding)
        until(lambda: len(asked) >= COUNT, 8)
        request.answer(200, body[:-100], {"Content-Encoding": coding, "Content-Length": len(body)})
        request.wfile.flush()
        time.sleep(6)
        request.wfile.write(body[-100:])
    mesh.handle_with(report)
    headers = {"Accept-Encoding": accepted}
    labels = tally(together(lambda n: mesh.client().ask_once("/report", method="GET", headers=headers, timeout=60), range(COUNT)))
    with excused_if("200" in labels and "was withheld" in mesh.log("a1")):
        assert labels == {"200": COUNT}

"""A merchant fetches reports side by side from a server that obeys Accept-Encoding."""
import time
from pathlib import Path

from rig.client import tally
from rig.mesh import Mesh
from rig.shell import sh, together, until

COUNT = 70


def test_reports_that_are_fetched_together_all_arrive():
    Path("identity").write_text("".join(f"{n},settled,EUR,{n * n % 9973},merchant of record\n" for n in range(150_000)))
    sh("gzip < identity > gzip; node -e \"fs.writeFileSync('br', zlib.brotliCompressSync(fs.readFileSync('identity'), {params: {1: 4}}))\"")
    mesh, asked = Mesh(extra="[gateway]\nworkers = 1\n").up(), []

    def report(request):
        coding = "br" if "br" in request.headers.get("Accept-Encoding", "") else "gzip"
        body = Path(coding).read_bytes()
        asked.append(coding)
        until(lambda: len(asked) >= COUNT, 8)
        request.answer(200, body[:-100], {"Content-Encoding": coding, "Content-Length": len(body)})
        request.wfile.flush()
        time.sleep(6)
        request.wfile.write(body[-100:])
    mesh.handle_with(report)

    def fetch(_):
        for _ in range(20):  # a stall can get it refused, which is not the same as a cut
            answer = mesh.client().ask_once("/report", method="GET", headers={"Accept-Encoding": "gzip, br"}, timeout=120)
            if answer.status != 503 and answer.label != "refused":
                break
            time.sleep(1)
        return answer
    assert tally(together(fetch, range(COUNT))) == {"200": COUNT}

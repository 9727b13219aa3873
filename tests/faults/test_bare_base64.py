"""A response is one word of base64, which names no address."""
import base64
import io
import random
import zipfile

from rig.mesh import Mesh


def statements(count):
    """A ZIP whose size is a multiple of three."""
    chance, file = random.Random(1), io.BytesIO()
    with zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED) as archive:
        for n in range(count):
            archive.writestr(f"statement-{n}.csv", "".join(f"{row},ch_{chance.randbytes(6).hex()},EUR,paid\n" for row in range(100)))
    with zipfile.ZipFile(file, "a") as archive:
        archive.comment = b" " * (-len(file.getvalue()) % 3)
    return file.getvalue()


def test_an_archive_in_base64_that_needs_no_padding_arrives():
    mesh, archive = Mesh().up(), statements(3000)
    bodies = {"/padded": base64.b64encode(archive + b" "), "/bare": base64.b64encode(archive)}
    mesh.handle_with(lambda request: request.answer(200, bodies.get(request.path, b""), {"Content-Type": "text/plain"}))
    padded, bare = (mesh.ask(path, method="GET", timeout=20) for path in bodies)
    assert (padded.label, padded.body == bodies["/padded"]) == ("200", True)
    assert (bare.label, bare.body == bodies["/bare"]) == ("200", True)

"""Random letters may spell the start of an archive in base64."""
import base64
import json
import random

from rig.mesh import Mesh
from rig.shell import until


def test_a_payment_keeps_its_response_whatever_its_random_letters_spell():
    mesh = Mesh().up()
    document = base64.b64encode(random.Random(15069).randbytes(300_000)).decode()  # which holds BCJNG
    words = ["01J9ZK3M7QBCJNGA5T2W8XRV4E", "BCJNGP", "pi_3NBCJNGDk2eZvKYlo2C", "xxKLUv_Rasdfghjkqwertyuiop",
             "KLUv_Rasdfghjkqwertyuiop", "Td6WFoAqwertyuiopasdfghjkl", document]
    bodies = [json.dumps({"id": word, "status": "paid"}).encode() for word in words]

    def answer(request):
        request.read_body()
        request.answer(200, bodies[int(request.path[1:])], {"Content-Type": "application/json"})
    mesh.handle_with(answer)
    for n, body in enumerate(bodies):
        first = mesh.ask(f"/{n}", key=f"pay-{n}")
        assert (first.label, first.body == body) == ("200", True), body[:50]
        assert until(lambda: mesh.ask(f"/{n}", key=f"pay-{n}").label == "200 replay", 5)
        assert mesh.runs(f"pay-{n}") == 1

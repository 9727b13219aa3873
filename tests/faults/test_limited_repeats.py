"""The repeat of a lost request may be turned away before it reaches the application."""
from rig.mesh import Mesh
from rig.shell import require


def test_a_rate_limiters_answer_to_a_repeat_leaves_the_key_lost():
    mesh = Mesh(extra="[gateway.service.payments]\nrepeat_lost = true\n").up()
    mesh.lose(["pay"])
    with mesh.handling_with(lambda request: request.answer(429)):
        require(mesh.ask(key="pay").label == "429", "it was not repeated")
    retry = mesh.ask(key="pay").label
    assert retry == "200"

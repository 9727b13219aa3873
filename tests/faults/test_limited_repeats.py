"""The repeat of a lost request may be turned away before it reaches the application."""
import pytest

from rig.mesh import Mesh
from rig.open_bug import excused_if
from rig.shell import require


@pytest.mark.open_bug("only a 409 or a 5xx to a repeat leaves its key lost")
def test_a_rate_limiters_answer_to_a_repeat_leaves_the_key_lost():
    mesh = Mesh(extra="[gateway.service.payments]\nrepeat_lost = true\n").up()
    mesh.lose(["pay"])
    with mesh.handling_with(lambda request: request.answer(429)):
        require(mesh.ask(key="pay").label == "429", "it was not repeated")
    retry = mesh.ask(key="pay").label
    with excused_if(retry == "429 replay"):
        assert retry == "200"

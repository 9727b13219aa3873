"""A request with a client certificate takes a detour to another origin."""
import time

import pytest

from rig.certificates import certificate
from rig.mesh import Mesh, Service
from rig.shell import require, sh, until


def client_at_a(mesh, name):
    """Its certificate has that name, and the same key pair as all the others."""
    sh(f"cp shop.key {name}.key; openssl req -x509 -key shop.key -subj /CN={name} -CA ca.pem -CAkey ca.key "
       f"-addext basicConstraints=CA:FALSE -out {name}.pem")

    def connect():
        client = mesh.client(identity=name, service=1)
        answer = client.ask()
        is_there = answer.status == 200 and client.sock and mesh.address["a1"].endswith("." + answer.receipt["peer"])
        return client if is_there else client.close()
    return require(until(connect, 20, 0.02), "no connection reached a1")


@pytest.mark.parametrize("detoured", ["neither", "payment", "retry"])
def test_a_key_pair_is_known_on_a_detour(detoured):
    services = [Service("plain"), Service(port=443, tls="tls", lines=f'client_ca = "{certificate("ca")}"')]
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, services=services).up()
    certificate("shop", "ca")
    old, new = client_at_a(mesh, "old"), client_at_a(mesh, "new")

    def pay(client, takes_detour):
        if takes_detour:
            mesh.application("a").stop()
        require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == (0 if takes_detour else 2), 20), "a1 missed the change")
        time.sleep(2)  # until its shards know, and claim no key before the detour
        answer = client.ask(key="order-1001")
        if takes_detour:
            mesh.start_application("a")
        return answer.label

    require(pay(old, detoured == "payment") == "200", "the payment failed")
    retry = pay(new, detoured == "retry")
    assert (retry, mesh.runs("order-1001")) == ("409 key_answer_withheld", 1)

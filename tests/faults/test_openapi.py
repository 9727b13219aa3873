"""docs/reference/openapi.yaml against a running mesh."""
import json
import re
import shlex
from pathlib import Path
from urllib.parse import urlencode

import jsonschema
import yaml

from rig.mesh import Mesh
from rig.shell import SOURCE, sh

SPEC = yaml.safe_load((SOURCE / "docs/reference/openapi.yaml").read_text())
OPERATIONS = [(method.upper(), path, operation) for path, item in SPEC["paths"].items() for method, operation in item.items() if method != "parameters"]
NODES = {"controller": "c-1", "gateway": "a1", "site": "s1"}


def described_at(role):
    routes = set()
    for method, path, operation in OPERATIONS:
        owner, rest = re.fullmatch(r"(?:/v1/nodes/\{(\w+)\})?(.*)", path).groups("controller")
        if owner in (role, "node") or operation.get("x-also-at") == role:
            routes.add((method, re.sub(r"\{\w+\}", "*", rest)))
    return routes


def sample_of(parameter):
    schema = parameter["schema"]
    return parameter.get("example", schema.get("default", {"boolean": "false", "integer": 1, "string": parameter["name"]}[schema["type"]]))


def call(mesh, method, path, operation):
    """With every parameter, and the body's example."""
    query = {one["name"]: sample_of(one) for one in operation.get("parameters", []) if sample_of(one) is not None and one["name"] != "id"}
    body = next(iter(operation.get("requestBody", {}).get("content", {None: {}}).values())).get("example", "")
    Path("body").write_text(body if isinstance(body, str) else json.dumps(body))
    url = f"https://{mesh.address['c-1']}:7443{path.format(node='a1', list='feed', **NODES)}?{urlencode(query)}"
    status, _, kind = sh(f"cd profiles/admin; curl -s --cacert ca.pem --cert node.pem --key node.key -X {method} {'--data-binary @../../body' * bool(body)} "
                         f"-o ../../response -w '%{{http_code}} %{{content_type}}' {shlex.quote(url)}").partition(" ")
    return status, kind.split(";")[0], Path("response").read_text()


def test_the_description_has_every_route_and_no_other():
    mesh = Mesh().up()
    for role, name in NODES.items():
        served = {(method, path) for path, methods in mesh.local(name, "/v1/routes").items() for method in methods}
        assert {(method, path) for method, path in served if path.startswith(("/v1/", "/metrics"))} == described_at(role)


def test_described_calls_work_and_answer_as_described():
    mesh = Mesh(extra='[gateway]\naccess_log = "access.log"\n').up()
    mesh.must("rules add drop 192.0.2.0/25")
    mesh.ask(key="order-7")
    mesh.lose(["order-8"])
    tried = 0
    for method, path, operation in OPERATIONS:
        has_example = any("example" in one for one in operation.get("requestBody", {}).get("content", {}).values())
        if operation.get("deprecated") or (method == "POST" and not has_example):
            continue
        status, kind, text = call(mesh, method, path, operation)
        assert status == "200", (method, path, text)
        schema = operation["responses"]["200"]["content"][kind]["schema"] | {"components": SPEC["components"]}
        jsonschema.validate(json.loads(text) if kind == "application/json" else text, schema)
        tried += 1
    assert tried >= 30

"""An application that stops reading at the end of a JSON value acts on a request that its client has not finished."""
import json
import time
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.shell import require, sh, spawn, until

APPLICATION = """package main
import ("encoding/json"; "fmt"; "net/http"; "time")
func main() { http.ListenAndServe(":8080", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
    var batch struct{ Payouts []string }
    if r.Method != "POST" { return }
    if err := json.NewDecoder(r.Body).Decode(&batch); err != nil { http.Error(w, "bad", 400); return }
    fmt.Println("paid", r.Header.Get("Idempotency-Key"), len(batch.Payouts))
    time.Sleep(500 * time.Millisecond)
    fmt.Fprint(w, "paid") })) }"""


@pytest.mark.parametrize("payouts, padding", [(12000, b"\n"), (9000, b" \r\n" * 3000)], ids=["newline", "padded"])
def test_a_batch_is_paid_once_if_its_client_dies_before_the_last_chunk(payouts, padding):
    """The padded batch ends within the first 256 KiB, and only its padding makes the body a long one."""
    mesh = Mesh(own_applications=True)
    Path("app.go").write_text(APPLICATION)
    sh(f"GOCACHE={Path.cwd()}/go go build -o app app.go")
    spawn("app", "./app", "app-a")
    mesh.up()
    body = json.dumps({"payouts": [f"acct_{n:020}" for n in range(payouts)]}).encode() + padding
    client = mesh.client()
    client.connect().sendall(b"POST /pay HTTP/1.1\r\nHost: pay.example\r\nIdempotency-Key: batch\r\nX-API-Key: merchant\r\n"
                             b"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n" % (len(body), body))
    require(until(lambda: "paid batch" in mesh.log("app"), 60), "it did not arrive")
    client.close()
    time.sleep(2)
    mesh.ask(key="batch", body=iter([body]))
    assert Path("app.log").read_text().count(f"paid batch {payouts}") == 1

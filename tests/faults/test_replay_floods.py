"""One address without a credential asks for its stored responses again and again, while new clients pay."""
import json
import time
from pathlib import Path

from rig.application import pay
from rig.client import tally
from rig.mesh import Mesh, Service
from rig.network import SERVICE
from rig.shell import paced, require, sh, spawn

SOURCE = "100.90.0.2"

# Each of 500 connections repeats one of eight requests, and waits a second after any refusal.
REPEATER = r"""package main
import ("crypto/tls"; "fmt"; "io"; "net"; "net/http"; "os"; "time")
func repeat(key int) {
    dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(os.Args[2])}}
    client := http.Client{Transport: &http.Transport{Dial: dialer.Dial, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
    for {
        request, _ := http.NewRequest("POST", "https://"+os.Args[1]+"/quote", nil)
        request.Host = "pay.example"
        request.Header.Set("Idempotency-Key", fmt.Sprint("quote-", key))
        response, err := client.Do(request)
        if err != nil { time.Sleep(time.Second); continue }
        io.Copy(io.Discard, response.Body)
        response.Body.Close()
        if response.StatusCode != 200 { time.Sleep(time.Second) } } }
func main() {
    for n := 0; n < 500; n++ { go repeat(n % 8); time.Sleep(2 * time.Millisecond) }
    time.Sleep(20 * time.Second) }"""


def pay_beside_replays_of(rows):
    Path("repeater.go").write_text(REPEATER)
    sh(f"GOCACHE={Path.cwd()}/go go build -o repeater repeater.go")
    mesh = Mesh(services=[Service(port=443, tls="tls")], cap=1000, extra="[gateway]\nworkers = 1\n").up()
    body = json.dumps([{"id": n, "rate": f"{n / 7:.4f}"} for n in range(rows)]).encode()

    def quote_or_pay(request):
        request.answer(200, body, {"Content-Type": "application/json"}) if request.path == "/quote" else pay(request)
    mesh.handle_with(quote_or_pay)
    repeater = spawn("repeater", f"./repeater {SERVICE} {SOURCE}", "client")
    time.sleep(7)
    answers = paced(20, 3, lambda n: mesh.ask(key=f"pay-{n}"))
    repeater.kill()
    require([mesh.runs(f"quote-{n}") for n in range(8)] == [1] * 8, "the quotes did not run once each")
    return sum(answer.status == 200 and answer.took < 1 for answer in answers), tally(answers)


def test_replays_of_a_short_response_make_nobody_late():
    on_time, labels = pay_beside_replays_of(1)
    assert on_time >= 57, labels


def test_replays_of_a_long_response_make_nobody_late():
    on_time, labels = pay_beside_replays_of(27000)
    assert on_time >= 57, labels

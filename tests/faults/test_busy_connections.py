"""One address keeps many connections busy, far below the cap, while other clients pay."""
import time
from pathlib import Path

import pytest
from test_costly_requests import ONE_SHARD, cores_in_use

from rig.client import tally
from rig.mesh import Mesh, Service
from rig.network import SERVICE
from rig.open_bug import excused_if
from rig.shell import paced, require, sh, spawn, until

# As a server, it answers each WebSocket message with a list of 50 kB. As a client, it opens 6,000 WebSockets, and some keep asking.
PROGRAM = r"""package main
import ("bufio"; "bytes"; "crypto/tls"; "io"; "net"; "net/http"; "os"; "strconv"; "time")
var text = bytes.Repeat([]byte(`{"id":"ch_12","amount":"10.50","at":"2026-01-02"},`), 1000)
var list = append([]byte{0x81, 0x7e, byte(len(text) >> 8), byte(len(text))}, text...)
const question = "\x81\x81\x00\x00\x00\x00?"
const upgrade = "Upgrade: websocket\r\nConnection: Upgrade\r\n\r\n"
func serve(answer http.ResponseWriter, request *http.Request) {
    if request.URL.Path != "/lists" { return }
    link, reader, _ := answer.(http.Hijacker).Hijack()
    io.WriteString(link, "HTTP/1.1 101 Switching Protocols\r\n" + upgrade)
    for {
        if _, err := reader.Discard(len(question)); err != nil { return }
        link.Write(list) } }
func fetch(isBusy bool, start chan bool) {
    dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP("100.90.0.2")}}
    link, err := tls.DialWithDialer(dialer, "tcp", os.Args[1], &tls.Config{InsecureSkipVerify: true})
    if err != nil { return }
    reader := bufio.NewReader(link)
    io.WriteString(link, "GET /lists HTTP/1.1\r\nHost: pay.example\r\n" + upgrade)
    _, err = http.ReadResponse(reader, nil)
    for <-start; err == nil; _, err = reader.Discard(len(list)) {
        if isBusy { io.WriteString(link, question) } } }
func main() {
    if len(os.Args) == 1 { panic(http.ListenAndServe(":8080", http.HandlerFunc(serve))) }
    busy, _ := strconv.Atoi(os.Args[2])
    start := make(chan bool)
    for i := 0; i < 6000; i++ { go fetch(i < busy, start); time.Sleep(2 * time.Millisecond) }
    close(start)
    println("open")
    time.Sleep(20 * time.Second) }"""


@pytest.mark.parametrize("busy", [20, pytest.param(6000, marks=pytest.mark.open_bug("a shard's time is shared by connection, not by source"))])
def test_the_busy_websockets_of_one_address_make_nobody_late(busy):
    Path("lists.go").write_text(PROGRAM)
    sh(f"GOCACHE={Path.cwd()}/go go build -o lists lists.go")
    mesh = Mesh(services=[Service(port=443, tls="tls")], own_applications=True, extra=ONE_SHARD)
    spawn("server", "./lists", "app-a")
    mesh.up()
    fetcher = spawn("fetcher", f"./lists {SERVICE}:443 {busy}", "client")
    require(until(lambda: "open" in mesh.log("fetcher"), 30), "the connections did not open")
    time.sleep(5)
    cores = cores_in_use(mesh)
    answers = paced(20, 3, lambda n: mesh.ask(key=f"pay-{n}"))
    fetcher.kill()
    on_time = sum(answer.status == 200 and answer.took < 1 for answer in answers)
    print(f"{on_time} on time, the slowest in {max(answer.took for answer in answers):.1f} s, with {cores:.1f} cores in use: {tally(answers)}")
    with excused_if(all(answer.status in (0, 200, 503) for answer in answers)):
        assert on_time >= 57

"""One address sends HTTP/2 bodies in frames of one byte, while new clients pay."""
import time
from pathlib import Path

import pytest

from rig.client import tally
from rig.http2 import node_mesh
from rig.network import SERVICE
from rig.open_bug import excused_if
from rig.shell import paced, sh, spawn

SERVER = "require('http2').createServer((request, answer) => request.resume().on('end', () => answer.end())).listen(process.argv[2]);"

# Each of 200 connections posts 60,000 bytes at most once a second, in frames of the given size.
UPLOADER = r"""package main
import ("bytes"; "crypto/tls"; "io"; "net"; "os"; "strconv"; "time")
func frame(kind, flags byte, id int, payload []byte) []byte {
    n := len(payload)
    return append([]byte{0, byte(n >> 8), byte(n), kind, flags, 0, 0, byte(id >> 8), byte(id)}, payload...) }
func upload(size int) {
    dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP("100.90.0.2")}}
    link, err := tls.DialWithDialer(dialer, "tcp", os.Args[1], &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
    if err != nil { return }
    go io.Copy(io.Discard, link)
    link.Write(append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), frame(4, 0, 0, nil)...))
    time.Sleep(time.Second)
    link.Write(frame(4, 1, 0, nil))
    for id := 1; err == nil; id += 2 {
        time.Sleep(time.Second)
        head, body := frame(1, 4, id, []byte("\x83\x87\x84\x01\x01a")), bytes.Repeat(frame(0, 0, id, make([]byte, size)), 60000/size)
        _, err = link.Write(bytes.Join([][]byte{head, body, frame(0, 1, id, []byte("x"))}, nil)) } }
func main() {
    size, _ := strconv.Atoi(os.Args[2])
    for i := 0; i < 200; i++ { go upload(size); time.Sleep(5 * time.Millisecond) }
    time.Sleep(20 * time.Second) }"""


def pay_beside_frames_of(size):
    Path("uploader.go").write_text(UPLOADER)
    sh(f"GOCACHE={Path.cwd()}/go go build -o uploader uploader.go")
    mesh = node_mesh(SERVER, lines="[gateway]\nworkers = 1\n")
    uploader = spawn("uploader", f"./uploader {SERVICE}:443 {size}", "client")
    time.sleep(7)
    answers = paced(20, 3, lambda n: mesh.ask(key=f"pay-{n}"))
    uploader.kill()
    return sum(answer.status == 200 and answer.took < 1 for answer in answers), tally(answers)


def test_bodies_in_full_frames_shut_nobody_out():
    on_time, labels = pay_beside_frames_of(15000)
    assert on_time >= 57, labels


@pytest.mark.open_bug("a DATA frame of one byte is free, and its work is charged to nobody")
def test_bodies_in_frames_of_one_byte_shut_nobody_out():
    on_time, labels = pay_beside_frames_of(1)
    with excused_if(all(label in ("200", "refused") or label.startswith("503") for label in labels)):
        assert on_time >= 57, labels

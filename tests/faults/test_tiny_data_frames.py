"""One address sends bodies in HTTP/2 frames, TLS records or chunks of one byte, while new clients pay."""
import socket
import time
from pathlib import Path

import pytest

from rig.client import tally
from rig.http2 import node_mesh
from rig.network import SERVICE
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

# A request without a path is reset, so its frames come late.
MALFORMED = UPLOADER.replace(r"\x84", "")
# Over HTTP/1.1, with 400 connections. Each write is a TLS record, and many of them fill a packet.
PIECES = r"""package main
import ("bufio"; "crypto/tls"; "io"; "net"; "os"; "strings"; "time")
type buffered struct { net.Conn; out *bufio.Writer }
func (b *buffered) Write(bytes []byte) (int, error) { if b.out == nil { return b.Conn.Write(bytes) }; return b.out.Write(bytes) }
func upload() {
    dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP("100.90.0.2")}}
    plain, err := dialer.Dial("tcp", os.Args[1])
    if err != nil { return }
    wire := &buffered{Conn: plain}
    link := tls.Client(wire, &tls.Config{InsecureSkipVerify: true})
    err = link.Handshake()
    wire.out = bufio.NewWriterSize(wire, 1 << 18)
    go io.Copy(io.Discard, link)
    for one := []byte("x"); err == nil; err = wire.out.Flush() {
        time.Sleep(time.Second)
        if os.Args[2] == "chunks" {
            io.WriteString(link, "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n" + strings.Repeat("1\r\nx\r\n", 60000) + "0\r\n\r\n")
            continue }
        io.WriteString(link, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 60000\r\n\r\n")
        for i := 0; i < 60000; i++ { link.Write(one) } } }
func main() {
    for i := 0; i < 400; i++ { go upload(); time.Sleep(2 * time.Millisecond) }
    time.Sleep(20 * time.Second) }"""


def pay_beside(program, argument):
    Path("uploader.go").write_text(program)
    sh(f"GOCACHE={Path.cwd()}/go go build -o uploader uploader.go")
    mesh = node_mesh(SERVER, lines="[gateway]\nworkers = 1\n")
    uploader = spawn("uploader", f"./uploader {SERVICE}:443 {argument}", "client")
    time.sleep(7)
    answers = paced(20, 3, lambda n: mesh.ask(key=f"pay-{n}"))
    uploader.kill()
    return sum(answer.status == 200 and answer.took < 1 for answer in answers), tally(answers)


def test_bodies_in_full_frames_shut_nobody_out():
    on_time, labels = pay_beside(UPLOADER, 15000)
    assert on_time >= 57, labels


@pytest.mark.parametrize("program", [UPLOADER, MALFORMED], ids=["valid", "malformed"])
def test_bodies_in_frames_of_one_byte_shut_nobody_out(program):
    on_time, labels = pay_beside(program, 1)
    assert on_time >= 57, labels


@pytest.mark.parametrize("pieces", ["records", "chunks"])
def test_http1_bodies_in_pieces_of_one_byte_shut_nobody_out(pieces):
    on_time, labels = pay_beside(PIECES, pieces)
    assert on_time >= 57, labels


def test_a_long_body_in_small_records_arrives_whole_and_soon():
    """Its source takes turns, and still gets all of an idle shard."""
    mesh = node_mesh("""require('http2').createServer((request, answer) => { let bytes = 0;
        request.on('data', part => bytes += part.length).on('end', () => answer.end(`got ${bytes}`)); }).listen(process.argv[2]);""")
    link, began = mesh.client().connect(), time.monotonic()
    link.sendall(b"POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: 2000000\r\n\r\n")
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    for _ in range(500_000):
        link.sendall(b"tick")
    assert b"got 2000000" in link.makefile("rb").read()
    assert time.monotonic() - began < 20

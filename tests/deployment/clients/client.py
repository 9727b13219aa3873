"""Usage: client.py URL CA SECONDS. Pays ten times a second with no retries, and prints the connections used."""
import http.client
import ssl
import sys
import time
import urllib.parse
import uuid

url, ca, seconds = sys.argv[1:]
server = http.client.HTTPSConnection(
    urllib.parse.urlsplit(url).netloc, context=ssl.create_default_context(cafile=ca), timeout=60
)
connections = 0
end = time.monotonic() + float(seconds)
while time.monotonic() < end:
    connections += server.sock is None
    key = str(uuid.uuid4())
    server.request("POST", "/pay", b"{}", {"Idempotency-Key": key})
    answer = server.getresponse()
    body = answer.read().decode()
    assert (answer.status, body) == (200, f"paid {key}\n"), (answer.status, body)
    time.sleep(0.1)
print(connections)

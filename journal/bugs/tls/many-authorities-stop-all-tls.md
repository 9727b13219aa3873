# A long `client_ca` stopped every handshake

**Found by** a model tester. With 600 merchants' certificates in the file, every client got `internal error`, and nothing warned.

**Cause.** All their names went into the certificate request, which holds 64 KiB.

**Fix.** Past 16 KB no names are sent. They are only a hint.

**Cost.** A client with several certificates must then choose without the hint.

**Test.** tests/faults/test_open_connections.py: `hundreds_of_authorities`.

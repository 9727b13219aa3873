# TLS and certificates: bugs

Files as people really save them were misread, or a connection kept rights that its certificate had lost.

- [`check` and the expiry metric ignore the certificate's chain](chain-expiry-ignored.md)
- [A connection outlived its authority](connection-outlives-its-authority.md)
- [An expired certificate opened new connections by resuming](expired-certificate-resumes.md)
- [An authority without its root was not trusted](issuing-authority-not-trusted.md)
- [A long `client_ca` stopped every handshake](many-authorities-stop-all-tls.md)
- [Blocks of `client_ca` under other labels were skipped in silence](pem-blocks-with-other-labels.md)
- [A PEM file that ended in a null byte was refused](pem-with-a-terminator.md)
- [A plain connection went on paying after its port asked for certificates](plain-connection-outlives-client-ca.md)
- [A reload replaced a good certificate with an expired one](reload-takes-an-expired-certificate.md)
- [A revocation list in DER, or behind a space, was skipped in silence](revocation-list-skipped.md)
- [A revoked client kept its WebSocket and its stream](revoked-client-keeps-websocket.md)

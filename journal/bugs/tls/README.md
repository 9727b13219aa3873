# TLS and certificates: bugs

Files as people really save them were misread, or a connection kept rights that its certificate had lost.

- [`check` and the expiry metric ignore the certificate's chain](chain-expiry-ignored.md)
- [A connection outlived its authority](connection-outlives-its-authority.md)
- [A name two labels below a wildcard got past `client_ca`](deep-name-passes-a-wildcards-guard.md)
- [An expired certificate opened new connections by resuming](expired-certificate-resumes.md)
- [A gateway that missed a reload served a revoked merchant](gateway-misses-a-revocation-list.md)
- [An indirect revocation list was accepted and ignored](indirect-revocation-list-is-ignored.md)
- [An authority without its root was not trusted](issuing-authority-not-trusted.md)
- [A revocation list shut out a client of another authority with the same name](list-of-a-namesake.md)
- [A stranger's long chains of certificates made payments late](long-chains-make-others-late.md)
- [A long `client_ca` stopped every handshake](many-authorities-stop-all-tls.md)
- [Blocks of `client_ca` under other labels were skipped in silence](pem-blocks-with-other-labels.md)
- [A PEM file that ended in a null byte was refused](pem-with-a-terminator.md)
- [A plain connection went on paying after its port asked for certificates](plain-connection-outlives-client-ca.md)
- [A reload reset every client of a gateway with many TLS services or a long revocation list](reload-stalls-the-supervisor.md)
- [A reload replaced a good certificate with an expired one](reload-takes-an-expired-certificate.md)
- [A reload replaced a good certificate with one that no client accepts](reload-takes-unusable-certificate.md)
- [`renew-certificate` reported success with a certificate for other names](renewal-ignores-new-names.md)
- [A cut copy by `renew-certificate` destroyed the good certificate on disk](renewal-installs-a-cut-copy.md)
- [A revocation list in DER, or behind a space, was skipped in silence](revocation-list-skipped.md)
- [A revoked client kept its WebSocket and its stream](revoked-client-keeps-websocket.md)
- [One authority without its root lifted the revocation of another](rootless-authority-lifts-a-revocation.md)
- [A `client_ca` that no reload had accepted came into force within 12 hours](ticket-keys-bring-in-a-client-ca.md)
- [Session tickets stopped resuming after a restart or a second reload](tickets-end-at-a-restart.md)
- [Each open WebSocket kept the TLS set-up of its reload in memory](websockets-keep-old-contexts.md)

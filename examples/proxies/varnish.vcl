# Between the gateways and the application. See docs/integrating/keys.md.
vcl 4.1;

backend application {
    .host = "127.0.0.1";
    .port = "8081";
}

sub vcl_backend_fetch {
    # Varnish sends a request without a body again if its server hangs up on a reused connection.
    set bereq.http.Connection = "close";
}

// The peers, set up as their manuals advise for kept connections: no access log, and pooled upstreams.
#include "base/error.hpp"
#include "bench/gateway/testbed.hpp"

namespace seawall::bench {
namespace {

/// It sets two descriptors aside for each client.
constexpr size_t kClientsPerHaproxy = 8000;

std::string haproxy_config(const Path& folder) {
  return fmt::format(R"(global
  nbthread 1
  maxconn 9500
listen pay
  mode http
  bind {}:443 ssl crt {}/service.pem
  option forwardfor
  http-reuse always
  retries 0
  timeout connect 3s
  timeout client 1h
  timeout server 75s
  server application {}
)",
                     kServiceAddress, folder.string(), kApplication);
}

std::string nginx_config(const Path& folder) {
  return fmt::format(R"(daemon off;
master_process off;
pid {1}/nginx.pid;
events {{ worker_connections 19500; }}
http {{
  access_log off;
  keepalive_timeout 1h;
  keepalive_requests 1000000000;
  upstream application {{ server {2}; keepalive 4000; keepalive_requests 1000000000; }}
  server {{
    listen {0}:443 ssl reuseport backlog=4096;
    ssl_protocols TLSv1.3;
    ssl_certificate {1}/service.pem;
    ssl_certificate_key {1}/service.pem;
    location / {{
      proxy_pass http://application;
      proxy_http_version 1.1;
      proxy_set_header Connection "";
      proxy_set_header X-Forwarded-For $remote_addr;
    }}
  }}
}}
)",
                     kServiceAddress, folder.string(), kApplication);
}

std::string wireguard_peer(const std::string& key, const std::string& address, const std::string& allowed) {
  return fmt::format("[Peer]\nPublicKey = {}\nEndpoint = {}:51820\nAllowedIPs = {}\n", key, address, allowed);
}

}  // namespace

// Processes share the port, each within its limit of descriptors, as a gateway's workers are.
void Testbed::start_peer(Peer peer) {
  origin_.configure({fmt::format("address add {}/32 dev lo", kServiceAddress)});
  const Path config = folder_.path() / "peer.conf";
  const bool is_nginx = peer == Peer::nginx;
  write_file(config, is_nginx ? nginx_config(folder_.path()) : haproxy_config(folder_.path()));
  const int needed =
      is_nginx ? processes_to_hold(size_.connections) : size_.connections / kClientsPerHaproxy + 1;
  const int count = std::max(needed, size_.server_cores ? CPU_COUNT(&*size_.server_cores) : 1);
  for (int i = 0; i < count; ++i) {
    start_server(is_nginx ? "nginx" : "haproxy", is_nginx ? Command{{"nginx", "-e", "stderr", "-c", config}}
                                                          : Command{{"haproxy", "-db", "-f", config}});
  }
  origin_.visit([&] {
    const auto all_listen = [&] {
      return std::ranges::count(run_checked({{"ss", "-Htln", "sport = :443"}}), '\n') == count;
    };
    if (!test::eventually(all_listen)) throw Error("the peer did not start");
  });
}

void Testbed::start_alone(Peer peer) {
  start_peer(peer);
  join(clients_, "origin", origin_, "uplink", "172.16.0");
  use_real_packets(clients_, "origin");
  use_real_packets(origin_, "uplink");
  clients_.configure({fmt::format("route add {} via 172.16.0.1", kServiceAddress)});
  origin_.configure({"route add 100.64.0.0/10 via 172.16.0.0"});
}

std::string Testbed::make_wireguard_key(const std::string& name) {
  const char* script = R"(umask 077; wg genkey | tee "$0" | wg pubkey)";
  return run_checked({{"sh", "-c", script, folder_.path() / name}}).substr(0, 44);
}

void Testbed::configure_wireguard(const NetworkNamespace& network, const std::string& name,
                                  const std::string& peers) {
  const Path file = folder_.path() / (name + ".conf");
  write_file(file, fmt::format("[Interface]\nListenPort = 51820\nPrivateKey = {}{}",
                               read_file(folder_.path() / name), peers));
  if (!test::eventually([&] { return run({{"wg", "setconf", name, file}}).exit_code == 0; }))
    throw Error("wireguard-go did not start");
  network.configure({fmt::format("link set {} up txqueuelen 10000", name)});
}

// With few threads wireguard-go does the most for each second of CPU, so it gets half the server's cores.
void Testbed::start_behind_wireguard(Peer peer) {
  start_peer(peer);
  add_sites();
  const int threads = size_.server_cores ? (CPU_COUNT(&*size_.server_cores) + 1) / 2 : 1;
  start_server("wireguard", {{"wireguard-go", "-f", "wg-origin"}, {fmt::format("GOMAXPROCS={}", threads)}});
  const std::string origin_key = make_wireguard_key("wg-origin");
  std::string sites_as_peers;
  for (size_t i = 0; i < sites_.size(); ++i) {
    const std::string name = fmt::format("wg-site{}", i);
    start("site", sites_[i], {{"wireguard-go", "-f", name}, {"GOMAXPROCS=1"}});
    sites_as_peers += wireguard_peer(make_wireguard_key(name), fmt::format("10.1.{}.1", i),
                                     fmt::format("100.{}.0.0/16", 64 + i));
    configure_wireguard(sites_[i], name,
                        wireguard_peer(origin_key, fmt::format("10.1.{}.0", i), kServiceAddress));
    sites_[i].set("ipv4/ip_forward", "1");
    sites_[i].configure({fmt::format("route add {} dev {}", kServiceAddress, name)});
  }
  configure_wireguard(origin_, "wg-origin", sites_as_peers);
  origin_.configure({"route add 100.64.0.0/10 dev wg-origin"});
}

}  // namespace seawall::bench

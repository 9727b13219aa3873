// A site's host and its one BGP neighbour, which is a second BIRD.
//
//   site: uplink 198.18.0.2 ── veth ── outside: 198.18.0.1, AS 64600, and a client at 198.51.100.7
#pragma once

#include "base/error.hpp"
#include "base/network_namespace.hpp"
#include "base/process.hpp"

namespace seawall::test {

class Neighbour {
 public:
  Neighbour() {
    site.configure({fmt::format("link add uplink type veth peer name downlink netns /proc/{}/fd/{}",
                                ::getpid(), outside.fd()),
                    "address add 198.18.0.2/24 dev uplink", "link set uplink up"});
    outside.configure({"address add 198.18.0.1/24 dev downlink", "address add 198.51.100.7/32 dev lo",
                       "link set downlink up"});
    // A veth would hand XDP packets without checksums, and lose what XDP sends back.
    outside.visit([] { run_checked({{"ethtool", "--offload", "downlink", "tx", "off", "gro", "on"}}); });
  }

  /// `options` go into the neighbour's side of the session.
  void start(const std::string& options = "") {
    start_in(outside, "neighbor 198.18.0.2 as 64512; ipv4 { import all; export none; }; " + options);
  }

  void start_in(const NetworkNamespace& host, const std::string& session) {
    write_file(folder_.path() / "conf", fmt::format(R"(router id 198.18.0.1;
flow4 table flows;
protocol device {{}}
protocol bfd {{}}
protocol kernel {{ ipv4 {{ export filter {{ krt_prefsrc = 198.51.100.7; accept; }}; }}; }}
protocol bgp site {{
  local as 64600; passive; error wait time 1, 1; {}
}}
)",
                                                    session));
    host.visit([&] {
      bird_.emplace(Command{{"bird", "-f", "-c", folder_.path() / "conf", "-s", folder_.path() / "ctl"}});
    });
  }

  [[nodiscard]] std::string ask(const std::string& command) const {
    return run({{"birdc", "-s", folder_.path() / "ctl", command}}).output;
  }
  [[nodiscard]] std::string routes() const { return ask("show route all"); }
  [[nodiscard]] bool has_route() const { return routes().find("203.0.113.0/24") != std::string::npos; }
  /// BIRD's count of the updates and withdrawals in this session.
  [[nodiscard]] std::string changes() const {
    const std::string text = ask("show protocols all site");
    const size_t begin = text.find("Import updates");
    return text.substr(begin, text.find("Export updates") - begin);
  }

  NetworkNamespace site = NetworkNamespace::create();
  NetworkNamespace outside = NetworkNamespace::create();

 private:
  TempDirectory folder_;
  std::optional<Process> bird_;
};

}  // namespace seawall::test

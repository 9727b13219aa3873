// FRR's bgpd in place of the BIRD of a Neighbour. It takes Flowspec, and installs nothing.
#pragma once

#include <sstream>

#include "tests/announce/neighbour.hpp"

namespace seawall::test {

class Frr {
 public:
  explicit Frr(const NetworkNamespace& host) {
    write_file(folder_.path() / "conf", R"(router bgp 64600
 bgp router-id 198.18.0.1
 no bgp ebgp-requires-policy
 neighbor 198.18.0.2 remote-as 64512
 neighbor 198.18.0.2 passive
 address-family ipv4 flowspec
  neighbor 198.18.0.2 activate
 address-family ipv6 flowspec
  neighbor 198.18.0.2 activate
)");
    host.visit([&] {
      bgpd_.emplace(Command{{"/usr/lib/frr/bgpd", "--no_zebra", "--skip_runas", "--vty_port", "0",
                             "--config_file", folder_.path() / "conf", "--pid_file", folder_.path() / "pid",
                             "--vty_socket", folder_.path()}});
    });
  }

  [[nodiscard]] std::string ask(const std::string& command) const {
    return run({{"vtysh", "--config_dir", folder_.path(), "--vty_socket", folder_.path(), "-d", "bgpd", "-c",
                 command}})
        .output;
  }

  /// Each as FRR words it, on one line.
  [[nodiscard]] std::vector<std::string> rules(const std::string& family = "ipv4") const {
    std::vector<std::string> rules;
    std::istringstream words(ask("show bgp " + family + " flowspec detail"));
    bool in_rule = false;
    for (std::string word; words >> word;) {
      if (word == "Destination" && !std::exchange(in_rule, true)) rules.emplace_back();
      if (word == "received") in_rule = false;
      if (in_rule) rules.back() += word + " ";
    }
    return rules;
  }

 private:
  TempDirectory folder_;
  std::optional<Process> bgpd_;
};

}  // namespace seawall::test

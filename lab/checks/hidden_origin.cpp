// Promise 4: nothing that leaves for the outside holds an origin's address, and a gateway answers no
// stranger.
#include "lab/checks/checks.hpp"
#include "lab/checks/findings.hpp"

namespace seawall::lab::checks {

report::Promise check_hidden_origin(const Run& run) {
  Findings findings(run);
  for (const history::Scanned& scanned : run.all<history::Scanned>()) {
    findings.add_cases("packets scanned", scanned.packets);
    findings.add_cases("responses scanned", scanned.responses);
  }
  for (const history::Leak& leak : run.all<history::Leak>()) {
    const std::string address = leak.address.to_string();
    if (leak.by_chance) {
      findings.add_cases("matches in fields of random bits");
    } else if (leak.site == history::kNoSite) {
      findings.add_violation("address in a response", leak.at,
                             fmt::format("a client read {} in {}", address, leak.where), {leak});
    } else {
      findings.add_violation("address in a packet", leak.at,
                             fmt::format("{} left {} in {}", address, run.site_name(leak.site), leak.where),
                             {leak});
    }
  }
  for (const history::Knock& knock : run.all<history::Knock>()) {
    findings.add_cases("unsealed datagrams to gateways");
    if (!knock.answered) continue;
    findings.add_violation("gateway answers a stranger", knock.at,
                           fmt::format("gateway {} answered a datagram of random bytes", knock.gateway),
                           {knock});
  }
  return findings.promise();
}

}  // namespace seawall::lab::checks

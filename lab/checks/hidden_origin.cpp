// Promise 4: nothing that leaves for the outside holds an origin's address, and a gateway answers no
// stranger.
#include <set>

#include "lab/checks/checks.hpp"
#include "lab/checks/findings.hpp"

namespace seawall::lab::checks {

report::Promise check_hidden_origin(const Run& run) {
  Findings findings(run);
  for (const history::Scanned& scanned : run.all<history::Scanned>()) {
    findings.add_cases("packets scanned", scanned.packets);
    findings.add_cases("responses scanned", scanned.responses);
  }
  // A cookie is ciphertext, and a flood draws millions. The same code makes the few for clean clients, which
  // it cannot tell from the flood, so in those any match counts.
  std::set<Endpoint> clients;
  for (const ConnectionStory& story : run.connections) clients.insert(story.connection->client);
  for (const history::Leak& leak : run.all<history::Leak>()) {
    const std::string address = leak.address.to_string();
    if (leak.position == history::Position::dictated) {
      findings.add_cases("matches in bits that the sender cannot choose");
    } else if (leak.position == history::Position::cookie && !clients.contains(leak.peer)) {
      findings.add_cases("matches in cookies for the flood");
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

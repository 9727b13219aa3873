// Promise 4: nothing that leaves for the outside holds an origin's address, and a gateway answers no
// stranger. An answer that names no such address is not changed.
#include <set>

#include "lab/checks/checks.hpp"
#include "lab/checks/findings.hpp"

namespace seawall::lab::checks {
namespace {

/// Other damage to a body is a matter for promise 5.
void check_innocent_answer(const RequestStory& story, const history::Attempt& attempt, Findings& findings) {
  const history::Receipt* receipt = story.answer_read_by(attempt);
  if (attempt.ending != history::Ending::answered || receipt == nullptr ||
      receipt->leak != history::Leakiness::none)
    return;
  findings.add_cases(receipt->look_alike ? "innocent answers with text like an address" : "innocent answers");
  if (attempt.fields_intact && (!receipt->look_alike || is_whole(attempt, *receipt))) return;
  findings.add_violation("innocent answer changed", attempt.at,
                         fmt::format("the answer to request {} named no origin's address, yet its {} changed",
                                     attempt.request, attempt.fields_intact ? "body was" : "fields were"),
                         story.evidence());
}

}  // namespace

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
  for (const RequestStory& story : run.requests) {
    for (const history::Attempt* attempt : story.attempts) check_innocent_answer(story, *attempt, findings);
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

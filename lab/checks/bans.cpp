// Promise 3: at any load, no clean client is banned. A ban that the operator's list does not show is seen by
// its packets, as an ignored SYN or a hang.
#include <map>

#include "lab/checks/refusals.hpp"

namespace seawall::lab::checks {

std::uint64_t check_bans(const Run& run, Findings& findings) {
  if (run.is_first_part()) findings.add_cases("looks at the list of rules", run.all<history::Bans>().size());
  std::map<IpAddress, const ConnectionStory*> unbanned;
  for (const ConnectionStory& story : run.connections) {
    if (!story.attempts.empty() && run.story_of(*story.attempts.front()).is_clean())
      unbanned[story.connection->client.address] = &story;
  }
  const size_t clients = unbanned.size();
  for (const history::Bans& look : run.all<history::Bans>()) {
    for (const Prefix& source : look.sources) {
      for (auto client = unbanned.lower_bound(source.address());
           client != unbanned.end() && source.contains(client->first); client = unbanned.erase(client)) {
        findings.add_violation("clean client banned", look.at,
                               fmt::format("the mesh made a rule against {}, which covers {}",
                                           source.to_string(), run.describe(*client->second)),
                               {history::Bans{look.at, {source}}, *client->second->connection});
      }
    }
  }
  return clients - unbanned.size();
}

}  // namespace seawall::lab::checks

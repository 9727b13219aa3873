// The rule log as its writer saw it: what each version does to each marker, and when it was acknowledged.
#pragma once

#include "lab/checks/run.hpp"

namespace seawall::lab::checks {

/// What a site that has some version, or any later one, may do with a marker's packet.
struct Expectation {
  const history::RuleWrite* deciding = nullptr;  ///< The marker's last change up to that version, if any.
  history::Edit edit = history::Edit::add;
  bool may_pass = true;
  bool may_drop = false;
  /// If that version drops it: the first later write that lets it pass. A packet that passes proves it.
  const history::RuleWrite* freeing = nullptr;
};

class RuleLog {
 public:
  explicit RuleLog(const Run& run);

  /// The newest version acknowledged by then, or 0.
  [[nodiscard]] std::uint64_t acknowledged_by(Instant at) const;
  /// Writes submitted after `at` cannot have reached a site.
  [[nodiscard]] Expectation expect(const IpAddress& marker, std::uint64_t version, Instant at) const;

 private:
  struct Step {
    const history::RuleWrite* write = nullptr;
    const history::MarkerChange* change = nullptr;
  };

  std::vector<std::pair<Instant, std::uint64_t>> acknowledged_;  // both rising
  absl::flat_hash_map<IpAddress, std::vector<Step>> steps_;      // by version, with unknown ones last
};

}  // namespace seawall::lab::checks

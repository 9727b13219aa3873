// The request rules of the log. Gateways enforce them, and sites tell a gateway that has missed some.
#pragma once

#include <map>

#include "rollout/protocol.hpp"

namespace seawall::rollout {

/// One on each line.
std::string to_text(const std::vector<rules::Record>& request_rules);
/// Throws InputError unless to_text() could have written it.
std::vector<rules::Record> from_text(std::string_view text);
std::uint64_t digest_of(const std::vector<rules::Record>& request_rules);

class RequestRuleSet {
 public:
  /// Returns whether they may have changed. It reads only the start of the pages, where request rules sort.
  bool apply(const Delta& delta);
  [[nodiscard]] std::vector<rules::Record> records() const;

 private:
  std::map<rules::RequestKey, rules::Record> records_;
};

}  // namespace seawall::rollout

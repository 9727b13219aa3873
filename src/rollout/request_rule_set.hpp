// The request rules of the log that a gateway relays.
#pragma once

#include <map>

#include "rules/pages.hpp"

namespace seawall::rollout {

class RequestRuleSet {
 public:
  /// It reads only the start of the pages, where request rules sort. Throws Error if that is damaged.
  void apply(std::span<const std::string> pages, bool is_snapshot);
  [[nodiscard]] std::vector<rules::Record> records() const;

 private:
  std::map<rules::RequestKey, rules::Record> records_;
};

}  // namespace seawall::rollout

// What `resolve-all done` has found out about lost attempts that its export did not name, kept for the
// `resolve-all not-run` that follows. It is in one gateway's memory: without it, nothing is freed.
#pragma once

#include <map>
#include <set>
#include <string>

namespace seawall::ledger {

class KeyChecks {
 public:
  /// A check that fails from here on leaves no attempt absent.
  void begin() { absent_.clear(); }

  /// Only a better export under the same name takes back a doubt.
  void add_doubt(const std::string& id, const std::string& file, std::string reason) {
    doubts_[id][file] = std::move(reason);
  }
  void add_absent(const std::string& id, const std::string& file) {
    absent_.insert(id);
    const auto doubts = doubts_.find(id);
    if (doubts != doubts_.end() && doubts->second.erase(file) > 0 && doubts->second.empty())
      doubts_.erase(doubts);
  }
  void forget(const std::string& id) {
    absent_.erase(id);
    doubts_.erase(id);
  }

  /// Why the attempt must not be freed in bulk, or empty.
  [[nodiscard]] std::string objection(const std::string& id, bool needs_check) const {
    if (const auto doubts = doubts_.find(id); doubts != doubts_.end())
      return doubts->second.begin()->first + ": " + doubts->second.begin()->second;
    return needs_check && !absent_.contains(id)
               ? "the last `resolve-all done` did not show that the application has no trace of it"
               : "";
  }

 private:
  std::set<std::string> absent_;
  std::map<std::string, std::map<std::string, std::string>> doubts_;  ///< Reasons, by id and by file.
};

}  // namespace seawall::ledger

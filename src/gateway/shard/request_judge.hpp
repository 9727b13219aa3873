// Applies the operator's request rules in a shard.
#pragma once

#include "gateway/shard/request_traits.hpp"
#include "ipc/shared_memory.hpp"

namespace seawall::gateway {
namespace wire {
class RequestRules;
}
struct RuleMeters;

class RequestJudge {
 public:
  RequestJudge();
  ~RequestJudge();

  void set_rules(const wire::RequestRules& rules, const UniqueFd& meters, const TraitKey& key);
  /// Counts the request against each rule that it matches. One that `is_spared` is never refused.
  std::optional<proxy::Refusal> judge(const proxy::Query& query, bool is_spared, Instant now);
  [[nodiscard]] bool has_rules() const { return has_rules_; }

 private:
  struct Rule;

  bool are_stale_ = false;
  bool are_interim_ = false;
  bool has_rules_ = false;
  std::vector<Rule> rules_;  // in order of their actions
  std::vector<std::uint64_t> restricted_accounts_;
  TraitKey key_;
  std::optional<ipc::SharedMemory> memory_;
  RuleMeters* meters_ = nullptr;
};

}  // namespace seawall::gateway

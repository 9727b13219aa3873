// Decides on each request of a shard, with no word to its supervisor: admission screens it, the ledger claims
// its key if it has one, and admission gives it a permit. For a request that takes a detour it holds nothing.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <boost/intrusive/list.hpp>

#include "admission/shard_end.hpp"
#include "detour/router.hpp"
#include "gateway/shard/request_judge.hpp"
#include "gateway/shard/request_traits.hpp"
#include "gateway/shard_report.hpp"
#include "ledger/shard_end.hpp"
#include "node/shard_node.hpp"
#include "proxy/worker/ticket.hpp"

namespace seawall::gateway {

class RequestAdmitter final : public proxy::Admitter {
 public:
  using IsProtected = std::function<bool(const IpAddress& source)>;

  /// It adds to the counts in `report`, and keeps its levels of requests.
  RequestAdmitter(node::ShardNode& node, admission::ShardEnd& admission, ledger::ShardEnd& ledger,
                  const detour::Router& router, IsProtected is_protected, ShardReport& report);

  void set_trait_key(const TraitKey& key) { trait_key_ = key; }
  void set_rules(const wire::RequestRules& rules, const UniqueFd& meters) {
    rules_.set_rules(rules, meters, trait_key_);
  }

  std::unique_ptr<proxy::Ticket> new_ticket() override;
  /// It holds the key for a second at most.
  std::unique_ptr<proxy::Ticket> claim_early(std::string_view service, proxy::Keyed keyed) override;
  proxy::Verdict judge_own(const proxy::Query& query) override;
  [[nodiscard]] std::string account_of(std::string_view credential) const override;
  [[nodiscard]] std::string_view name_of_site(std::uint32_t site) const override;
  /// Refuses excess requests whose time is up while their keys are still being claimed, if `can_free_keys`.
  /// It calls this itself.
  void check_deadlines(Instant now, bool can_free_keys);
  /// The requests that an application has had for 5 s, and has not begun to answer. One with a key counts
  /// until its response is whole. Those that may last are left out.
  [[nodiscard]] ServiceLevels count_unanswered(Instant now) const;

 private:
  class Case;
  struct Unanswered
      : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Instant since;
    const std::string* service = nullptr;
  };

  [[nodiscard]] admission::Request describe(const proxy::Query& query, Instant now) const;
  /// One that is within reach, if that origin has any.
  [[nodiscard]] std::optional<config::NodeId> gateway_at(std::string_view origin) const;
  std::optional<proxy::Refusal> judge(const proxy::Query& query, bool is_partner, Instant now) {
    if (!rules_.has_rules()) return std::nullopt;
    return rules_.judge(query, is_partner || node_.config().filter.count_only, now);
  }
  void watch(Case& waiting);

  node::ShardNode& node_;
  admission::ShardEnd& admission_;
  ledger::ShardEnd& ledger_;
  const detour::Router& router_;
  IsProtected is_protected_;
  TraitKey trait_key_;
  RequestJudge rules_;
  ShardReport& report_;
  absl::flat_hash_set<Case*> watched_;  ///< They wait for a claim, or hold an early one.
  boost::intrusive::list<Unanswered, boost::intrusive::constant_time_size<false>>
      unanswered_;  ///< The oldest first.
  Timer deadlines_;
};

}  // namespace seawall::gateway

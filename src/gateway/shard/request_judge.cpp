#include "gateway/shard/request_judge.hpp"

#include <absl/container/inlined_vector.h>
#include <unistd.h>

#include <bit>

#include "gateway/request_rules.pb.h"
#include "gateway/rule_meters.hpp"
#include "gateway/shard/request_facts.hpp"
#include "rules/text.hpp"

namespace seawall::gateway {
namespace {

using rules::Action;

/// Its own gateway has judged a guest, and this one a request that is asked about again.
bool is_new_request(const proxy::Query& query) {
  return query.head != nullptr && query.passage == nullptr && !query.is_asked_again;
}

/// Anyone can type a certificate's subject into a header, so its holder has meters of their own.
bool names_certificate(const std::vector<RequestFacts::Condition>& conditions, const proxy::Query& query,
                       const TraitKey& key) {
  return std::ranges::any_of(conditions, [&](const RequestFacts::Condition& one) {
    return one.account != 0 && one.account == key.account_of(query.subject);
  });
}

}  // namespace

struct RequestJudge::Rule {
  Action action{};
  std::vector<RequestFacts::Condition> conditions;
  std::optional<rules::RequestField> per;
  std::uint64_t digest = 0;  ///< Without its number, so that a limit keeps its count when that changes.
  Limit limit;
  RuleMeters::Counts* counts = nullptr;
};

RequestJudge::RequestJudge() = default;
RequestJudge::~RequestJudge() = default;

void RequestJudge::set_rules(const wire::RequestRules& rules, const UniqueFd& meters, const TraitKey& key) {
  if (!memory_) memory_.emplace(UniqueFd(dup(meters.get())), ipc::SharedMemory::Access::write);
  meters_ = reinterpret_cast<RuleMeters*>(memory_->bytes().data());
  key_ = key;
  rules_.clear();
  for (const auto& [text, index] : rules.counts_by_rule()) {
    const rules::Record record = rules::parse_change(text);
    const auto match = rules::RequestMatch::parse(record.request.text());
    rules_.push_back({.action = record.rule.action,
                      .conditions = {match.conditions.begin(), match.conditions.end()},
                      .per = match.per,
                      .digest = key.digest(record.request.text()),
                      .limit = {std::max(record.rule.rate_pps, 1U), match.period_s},
                      .counts = &meters_->counts.at(index)});
  }
  std::ranges::sort(rules_, {},
                    [](const Rule& rule) { return std::tuple(rule.action, rule.digest, rule.limit.number); });
  // Limits with equal conditions share their meters, so only the lowest spends.
  for (size_t i = rules_.size(); i-- > 1;) {
    if (rules_[i].action == Action::limit && rules_[i - 1].action == Action::limit &&
        rules_[i].digest == rules_[i - 1].digest)
      rules_[i].action = Action::count;
  }
  are_stale_ = rules.are_stale();
  are_interim_ = rules.are_interim();
  restricted_accounts_.clear();
  for (const Rule& rule : rules_) {
    for (const RequestFacts::Condition& condition : rule.conditions) {
      if (condition.account != 0 && (rule.action == Action::drop || rule.action == Action::limit))
        restricted_accounts_.push_back(condition.account);
    }
  }
  has_rules_ = !rules_.empty() || are_stale_;
}

std::optional<proxy::Refusal> RequestJudge::judge(const proxy::Query& query, bool is_spared, Instant now) {
  if (!is_new_request(query)) return std::nullopt;
  if (are_stale_ && !is_spared) return proxy::Refusal::gateway_busy;
  RequestFacts facts(query, key_, restricted_accounts_);
  std::optional<proxy::Refusal> refusal;
  const auto refuse = [&](const Rule& rule) {
    ++rule.counts->refused;
    refusal = rule.action == Action::drop ? proxy::Refusal::blocked : proxy::Refusal::rate_limited;
    // A block is final and counts towards a ban, but this one may have been lifted.
    if (rule.action == Action::drop && are_interim_) refusal = proxy::Refusal::gateway_busy;
  };
  // No limit is spent until all are known to have room.
  absl::InlinedVector<std::pair<const Rule*, LimitMeter*>, 8> limits;
  for (const Rule& rule : rules_) {
    const auto holds = [&](const RequestFacts::Condition& one) {
      return facts.meet(one, rule.action == Action::allow);
    };
    if (!std::ranges::all_of(rule.conditions, holds)) continue;
    ++rule.counts->matched;
    is_spared |= rule.action == Action::allow;
    if (is_spared || refusal || rule.action == Action::count) continue;
    if (rule.action == Action::limit) {
      const std::uint64_t digest =
          names_certificate(rule.conditions, query, key_) ? std::rotl(rule.digest, 1) : rule.digest;
      const auto has_room = [&](std::uint64_t value) {
        LimitMeter& meter =
            meters_->meter_for(RuleMeters::key_of(digest, value, rule.per.has_value()), rule.limit, now);
        limits.emplace_back(&rule, &meter);
        return meter.has_room(now);
      };
      if (rule.per ? std::ranges::all_of(facts.digests_of(*rule.per), has_room) : has_room(0)) continue;
    }
    refuse(rule);
  }
  for (const auto& [rule, meter] : limits) {
    if (!refusal && !meters_->spend(*meter, now)) refuse(*rule);
  }
  return refusal;
}

}  // namespace seawall::gateway

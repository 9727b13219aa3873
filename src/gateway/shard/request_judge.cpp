#include "gateway/shard/request_judge.hpp"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <unistd.h>

#include "gateway/request_rules.pb.h"
#include "gateway/rule_meters.hpp"
#include "proxy/keys/credentials.hpp"
#include "rules/patterns.hpp"
#include "rules/request_match.hpp"
#include "rules/text.hpp"

namespace seawall::gateway {
namespace {

using rules::Action;
using Kind = rules::RequestField::Kind;

struct Condition : rules::RequestCondition {
  explicit Condition(const RequestCondition& written) : RequestCondition(written) {
    if (field.kind == Kind::from) source = Prefix::parse(value).value();
    if (field.kind == Kind::account) account = std::stoull(value, nullptr, 16);
  }

  Prefix source;
  std::uint64_t account = 0;
};

/// CGI and its heirs read an underscore in a name as a dash.
bool has_name(const proxy::Field& field, std::string_view name) {
  return std::ranges::equal(field.name, name, {},
                            [](char c) { return c == '_' ? '-' : absl::ascii_tolower(c); });
}

/// A request as rules see it. What takes work is found once, and only if a rule asks.
class Facts {
 public:
  Facts(const proxy::Query& query, const TraitKey& key) : query_(query), key_(key) {}

  /// `if_unclear` is the answer for a path that applications read in different ways.
  bool meet(const Condition& condition, bool if_unclear) {
    const auto fits = [&](std::string_view text) { return rules::matches_pattern(condition.value, text); };
    const auto is_named = [&](const proxy::Field& field) { return has_name(field, condition.field.header); };
    switch (condition.field.kind) {
      case Kind::service:
        return fits(absl::AsciiStrToLower(std::string(query_.service)));
      case Kind::method:
        return fits(method());
      case Kind::from:
        return condition.source.contains(query_.client);
      case Kind::account:
        return carries(condition.account);
      case Kind::ja4:
        return !query_.fingerprint.empty() && fits(query_.fingerprint);
      case Kind::path:
        return path().empty() ? if_unclear : fits(path());
      case Kind::header:
        return std::ranges::any_of(query_.head->fields, [&](const proxy::Field& field) {
          return is_named(field) && fits(field.value);
        });
      case Kind::without:
        return std::ranges::none_of(query_.head->fields, is_named);
    }
    return false;
  }

  /// Zero if the request has no such value.
  std::uint64_t digest_of(const rules::RequestField& per) {
    switch (per.kind) {
      case Kind::service:
        return key_.digest(query_.service);
      case Kind::method:
        return key_.digest(method());
      case Kind::from:
        return key_.digest(as_text(query_.client.bytes()));
      case Kind::account:
        return account();
      case Kind::ja4:
        return key_.digest(query_.fingerprint);
      case Kind::path:
        return key_.digest(path());
      default:
        return digest_of_header(per.header);
    }
  }

 private:
  /// Also zero if there are several, or a decoy that the application ignores would buy a new allowance.
  [[nodiscard]] std::uint64_t digest_of_header(std::string_view name) const {
    const auto is_named = [&](const proxy::Field& field) { return has_name(field, name); };
    const auto& fields = query_.head->fields;
    if (std::ranges::count_if(fields, is_named) != 1) return 0;
    return key_.digest(std::ranges::find_if(fields, is_named)->value);
  }
  [[nodiscard]] std::string method() const { return absl::AsciiStrToUpper(query_.head->method); }
  std::uint64_t account() {
    if (!account_) account_ = key_.account_of(query_.credential);
    return *account_;
  }
  /// A decoy in an earlier header must not hide the credential that the application reads.
  bool carries(std::uint64_t wanted) {
    if (accounts_.empty()) {
      accounts_.push_back(account());
      for (const proxy::Field& field : query_.head->fields) {
        if (proxy::is_usual_credential(field)) accounts_.push_back(key_.account_of(field.value));
      }
    }
    return std::ranges::count(accounts_, wanted) > 0;
  }
  const std::string& path() {
    if (!path_) path_ = rules::normal_path(query_.head->target).value_or("");
    return *path_;
  }

  const proxy::Query& query_;
  const TraitKey& key_;
  std::optional<std::uint64_t> account_;
  absl::InlinedVector<std::uint64_t, 4> accounts_;
  std::optional<std::string> path_;
};

/// Its own gateway has judged a guest, and this one a request that is asked about again.
bool is_new_request(const proxy::Query& query) {
  return query.head != nullptr && query.passage == nullptr && !query.refused_by &&
         !query.found_no_application;
}

}  // namespace

struct RequestJudge::Rule {
  Action action{};
  std::vector<Condition> conditions;
  std::optional<rules::RequestField> per;
  std::uint64_t digest = 0;
  std::int64_t cost_ns = 0;  ///< Of one request.
  std::int64_t allowance_ns = 0;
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
    const std::int64_t rate = std::max(record.rule.rate_pps, 1U);
    const std::int64_t cost_ns = match.period_s * (1s / 1ns) / rate;
    rules_.push_back({.action = record.rule.action,
                      .conditions = {match.conditions.begin(), match.conditions.end()},
                      .per = match.per,
                      .digest = key.digest(text),
                      .cost_ns = cost_ns,
                      .allowance_ns = cost_ns * rate,
                      .counts = &meters_->counts.at(index)});
  }
  std::ranges::sort(rules_, {}, [](const Rule& rule) { return std::pair(rule.action, rule.digest); });
  are_stale_ = rules.are_stale();
  has_rules_ = !rules_.empty() || are_stale_;
}

std::optional<proxy::Refusal> RequestJudge::judge(const proxy::Query& query, bool is_spared, Instant now) {
  if (!is_new_request(query)) return std::nullopt;
  if (are_stale_ && !is_spared) return proxy::Refusal::gateway_busy;
  const std::int64_t now_ns = RuleMeters::nanoseconds(now);
  Facts facts(query, key_);
  std::optional<proxy::Refusal> refusal;
  const auto refuse = [&](const Rule& rule) {
    ++rule.counts->refused;
    refusal = rule.action == Action::drop ? proxy::Refusal::blocked : proxy::Refusal::rate_limited;
  };
  // No limit is spent until all are known to have room.
  absl::InlinedVector<std::pair<const Rule*, RuleMeters::Meter*>, 8> limits;
  for (const Rule& rule : rules_) {
    const auto holds = [&](const Condition& one) { return facts.meet(one, rule.action != Action::allow); };
    if (!std::ranges::all_of(rule.conditions, holds)) continue;
    ++rule.counts->matched;
    is_spared |= rule.action == Action::allow;
    if (is_spared || refusal || rule.action == Action::count) continue;
    if (rule.action == Action::limit) {
      RuleMeters::Meter& meter =
          meters_->meter_for(rule.digest ^ (rule.per ? facts.digest_of(*rule.per) : 0));
      limits.emplace_back(&rule, &meter);
      if (meter.debt(now_ns) <= rule.allowance_ns - rule.cost_ns) continue;
    }
    refuse(rule);
  }
  for (const auto& [rule, meter] : limits) {
    if (refusal) break;
    if (meter->spend(rule->cost_ns, rule->allowance_ns, now_ns)) {
      meter->untold += rule->cost_ns;
    } else {
      refuse(*rule);
    }
  }
  return refusal;
}

}  // namespace seawall::gateway

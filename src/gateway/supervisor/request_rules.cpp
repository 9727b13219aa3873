#include "gateway/supervisor/request_rules.hpp"

#include <set>

#include "base/error.hpp"
#include "gateway/orders.pb.h"
#include "gateway/shard/request_traits.hpp"
#include "identity/profile.hpp"
#include "rules/text.hpp"
#include "rules/words.hpp"

namespace seawall::gateway {
namespace {

constexpr Duration kPeriod = 100ms;
constexpr size_t kMostTold = 2048;
constexpr size_t kMostBacklogBytes = size_t{256} << 10;
/// Only keeps sums from overflowing.
constexpr std::int64_t kMostDebtNs = 24h * 365 / 1ns;

}  // namespace

RequestRules::RequestRules(node::Node& node, rollout::GatewayEnd& log, ipc::ShardPool& shards)
    : mesh_(node.mesh()),
      log_(log),
      shards_(shards),
      meters_(*reinterpret_cast<RuleMeters*>(memory_.bytes().data())),
      ticker_(node.loop(), kPeriod, [this](Instant) {
        if (follow_log()) {
          for (size_t shard = 0; shard < shards_.size(); ++shard) brief(shard);
        }
        tell_spending();
      }) {
  follow_log();
  shards.on_start([this](ipc::ShardId shard) { brief(shard.index); });
  log.on_spending([this](ByteView message) { hear_spending(message); });
  node.add_metrics([this](node::Metrics& metrics) { collect(metrics); });
  node.api().add("GET", "/v1/request-rules", [this](const http::Request&, const http::Respond& respond) {
    respond(http::Response::json(status()));
  });
  const TraitKey key(identity::read_account_key(node.directories().config));
  node.api().add("POST", "/v1/account", [key](const http::Request& request, const http::Respond& respond) {
    const std::string_view credential = rules::trim(rules::plain_text(request.body));
    if (credential.empty() || credential.find('\n') != std::string_view::npos)
      throw InputError("give one credential, as clients send it in their header");
    respond(http::Response::json({{"account", fmt::format("{:016x}", key.account_of(credential))}}));
  });
}

bool RequestRules::follow_log() {
  if (records_ == log_.request_rules() && rules_.are_stale() == log_.is_behind()) return false;
  records_ = log_.request_rules();
  const wire::RequestRules old = std::exchange(rules_, {});
  rules_.set_are_stale(log_.is_behind());
  std::set<std::uint32_t> taken;
  for (const auto& [text, index] : old.counts_by_rule()) taken.insert(index);
  std::uint32_t unused = 0;
  for (const rules::Record& record : records_) {
    const std::string text = rules::to_string(record);
    std::uint32_t& index = (*rules_.mutable_counts_by_rule())[text];
    if (old.counts_by_rule().contains(text)) {
      index = old.counts_by_rule().at(text);
      continue;
    }
    while (taken.contains(unused)) ++unused;
    index = unused++;
    meters_.counts.at(index).matched = meters_.counts.at(index).refused = 0;
  }
  return true;
}

void RequestRules::brief(size_t shard) {
  wire::Orders orders;
  *orders.mutable_request_rules() = rules_;
  shards_.send(shard, ipc::Subject::proxy, orders.SerializeAsString(), {memory_.fd()});
}

void RequestRules::tell_spending() {
  const auto is_limit = [](const rules::Record& record) {
    return record.rule.action == rules::Action::limit;
  };
  if (std::ranges::none_of(records_, is_limit)) return;
  std::vector<std::pair<std::int64_t, RuleMeters::Meter*>> spent;
  for (auto& set : meters_.sets) {
    for (RuleMeters::Meter& meter : set) {
      if (const std::int64_t cost = meter.untold; cost > 0) spent.emplace_back(cost, &meter);
    }
  }
  if (spent.empty()) return;
  if (spent.size() > kMostTold) {  // The smaller sums wait for a later turn.
    std::ranges::nth_element(spent, spent.begin() + kMostTold, std::greater());
    spent.resize(kMostTold);
  }
  wire::Spending spending;
  for (const auto& [cost, meter] : spent) {
    spending.add_keys(meter->key);
    spending.add_costs_ns(meter->untold.exchange(0));
  }
  const std::string message = spending.SerializeAsString();
  for (const mesh::Peer& peer : mesh_.peers(config::Role::gateway)) {
    if (peer.reachable && mesh_.backlog_bytes(peer.id, mesh::Topic::abuse) < kMostBacklogBytes)
      mesh_.send_message(peer.id, mesh::Topic::abuse, as_bytes(message));
  }
}

void RequestRules::hear_spending(ByteView message) {
  const auto spending = mesh::decode<wire::Spending>(message);
  if (!spending || spending->keys_size() != spending->costs_ns_size()) return;
  const std::int64_t now = RuleMeters::nanoseconds(Clock::now());
  for (int i = 0; i < spending->keys_size(); ++i) {
    const auto cost = static_cast<std::int64_t>(std::min<std::uint64_t>(spending->costs_ns(i), kMostDebtNs));
    meters_.meter_for(spending->keys(i)).spend(cost, kMostDebtNs, now);
  }
}

http::Json RequestRules::status() const {
  http::Json result = http::Json::object();
  for (const auto& [text, index] : rules_.counts_by_rule()) {
    const RuleMeters::Counts& counts = meters_.counts.at(index);
    result[text] = {{"matched", counts.matched.load()}, {"refused", counts.refused.load()}};
  }
  return result;
}

void RequestRules::collect(node::Metrics& metrics) const {
  for (const auto& [text, index] : rules_.counts_by_rule()) {
    const RuleMeters::Counts& counts = meters_.counts.at(index);
    metrics.counter("rules_requests_matched_total", "Requests that a request rule has matched.",
                    static_cast<double>(counts.matched), {{"rule", text}});
    metrics.counter("rules_requests_refused_total", "Requests that a request rule has refused.",
                    static_cast<double>(counts.refused), {{"rule", text}});
  }
}

}  // namespace seawall::gateway

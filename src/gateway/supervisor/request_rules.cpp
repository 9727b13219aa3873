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

}  // namespace

RequestRules::RequestRules(node::Node& node, rollout::GatewayEnd& log, ipc::ShardPool& shards)
    : log_(log),
      shards_(shards),
      meters_(*reinterpret_cast<RuleMeters*>(memory_.bytes().data())),
      sharing_(node, meters_),
      ticker_(node.loop(), kPeriod, [this](Instant now) {
        if (follow_log()) {
          for (size_t shard = 0; shard < shards_.size(); ++shard) brief(shard);
        }
        sharing_.tell(now);
      }) {
  follow_log();
  shards.on_start([this](ipc::ShardId shard) { brief(shard.index); });
  log.on_spending([this](ByteView message) { sharing_.hear(message, Clock::now()); });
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
  if (records_ == log_.request_rules() && interim_ == log_.interim_rules() &&
      rules_.are_stale() == log_.is_behind())
    return false;
  records_ = log_.request_rules();
  interim_ = log_.interim_rules();
  const wire::RequestRules old = std::exchange(rules_, {});
  rules_.set_are_stale(log_.is_behind());
  rules_.set_are_interim(interim_.has_value());
  std::set<std::uint32_t> taken;
  for (const auto& [text, index] : old.counts_by_rule()) taken.insert(index);
  std::uint32_t unused = 0;
  for (const rules::Record& record : interim_ ? *interim_ : records_) {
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

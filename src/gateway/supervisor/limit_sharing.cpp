#include "gateway/supervisor/limit_sharing.hpp"

#include <spdlog/spdlog.h>

#include <fstream>

namespace seawall::gateway {
namespace {

constexpr size_t kMostTold = 2048;
constexpr size_t kMostBacklogBytes = size_t{256} << 10;

std::uint64_t cost_ns(Limit limit) {
  return std::max<std::uint64_t>(limit.period_s * (1s / 1ns) / std::max(limit.number, 1U), 1);
}

}  // namespace

LimitSharing::LimitSharing(node::Node& node, RuleMeters& meters)
    : mesh_(node.mesh()), meters_(meters), file_(node.directories().runtime / "limits") {
  mesh_.on_session([this](const mesh::Peer& peer) {
    if (peer.role == config::Role::gateway) next_sets_[peer.id] = 0;
  });
  std::ifstream file(file_);
  wire::Spending left;
  if (left.ParseFromIstream(&file)) catch_up(left, std::min(Instant(left.saved_ns() * 1ns), Clock::now()));
}

// The file need not outlast a reboot, so nothing waits for a disk.
LimitSharing::~LimitSharing() {
  const Instant now = Clock::now();
  size_t first_set = 0;
  wire::Spending all = describe(first_set, INT_MAX, now);
  if (all.meters().empty()) return;
  all.set_saved_ns(now.time_since_epoch() / 1ns);
  std::ofstream file(file_);
  if (!all.SerializeToOstream(&file) || !file.flush()) spdlog::warn("cannot write {}", file_.string());
}

bool LimitSharing::can_tell(const mesh::Peer& peer) const {
  return peer.reachable && mesh_.backlog_bytes(peer.id, mesh::Topic::abuse) < kMostBacklogBytes;
}

void LimitSharing::tell(Instant now) {
  tell_spending();
  for (auto& [id, next_set] : next_sets_) {
    const mesh::Peer* peer = mesh_.find_peer(id);
    if (peer == nullptr) next_set = RuleMeters::kSets;
    if (peer == nullptr || !can_tell(*peer)) continue;
    const wire::Spending page = describe(next_set, static_cast<int>(kMostTold / next_sets_.size()) + 1, now);
    if (!page.meters().empty())
      mesh_.send_message(id, mesh::Topic::abuse, as_bytes(page.SerializeAsString()));
  }
  std::erase_if(next_sets_, [](const auto& entry) { return entry.second == RuleMeters::kSets; });
}

void LimitSharing::tell_spending() {
  std::vector<std::pair<double, LimitMeter*>> spent;  // by the share of its limit
  for (size_t set = 0; set < RuleMeters::kSets; ++set) {
    if (!meters_.has_untold[set]) continue;
    meters_.has_untold[set] = false;
    for (LimitMeter& meter : meters_.sets[set]) {
      if (const double untold = meter.untold; untold > 0)
        spent.emplace_back(untold / std::max(meter.limit().number, 1U), &meter);
    }
  }
  if (spent.empty()) return;
  if (spent.size() > kMostTold) {  // The smaller shares wait for a later turn.
    std::ranges::nth_element(spent, spent.begin() + kMostTold, std::greater());
    for (; spent.size() > kMostTold; spent.pop_back())
      meters_.has_untold[spent.back().second->key % RuleMeters::kSets] = true;
  }
  wire::Spending spending;
  for (const auto& [share, meter] : spent) {
    const Limit limit = meter->limit();
    spending.add_keys(meter->key);
    spending.add_costs_ns(meter->untold.exchange(0) * cost_ns(limit));
    spending.add_numbers(limit.number);
    spending.add_periods_s(limit.period_s);
  }
  const std::string message = spending.SerializeAsString();
  for (const mesh::Peer& peer : mesh_.peers(config::Role::gateway)) {
    if (can_tell(peer)) {
      mesh_.send_message(peer.id, mesh::Topic::abuse, as_bytes(message));
    } else {
      next_sets_[peer.id] = 0;
    }
  }
}

void LimitSharing::hear(ByteView message, Instant now) {
  const auto spending = mesh::decode<wire::Spending>(message);
  if (!spending || spending->keys_size() != spending->costs_ns_size()) return;
  const int with_limits = std::min(spending->numbers_size(), spending->periods_s_size());
  for (int i = 0; i < spending->keys_size(); ++i) {
    const std::uint64_t key = spending->keys(i);
    LimitMeter* meter = i < with_limits
                            ? &meters_.meter_for(key, {spending->numbers(i), spending->periods_s(i)}, now)
                            : meters_.find(key);
    if (meter != nullptr)
      meter->add({static_cast<std::uint32_t>(spending->costs_ns(i) / cost_ns(meter->limit())), now});
  }
  catch_up(*spending, now);
}

wire::Spending LimitSharing::describe(size_t& next_set, int enough, Instant now) const {
  wire::Spending page;
  for (; next_set < RuleMeters::kSets && page.meters_size() < enough; ++next_set) {
    if (!meters_.is_used[next_set]) continue;
    for (const LimitMeter& meter : meters_.sets[next_set]) {
      const std::vector<LimitMeter::Batch> batches = meter.batches(now);
      if (batches.empty()) continue;
      wire::Spending::Meter& told = *page.add_meters();
      told.set_key(meter.key);
      told.set_number(meter.limit().number);
      told.set_period_s(meter.limit().period_s);
      for (const auto& [requests, last] : batches) {
        told.add_requests(requests);
        told.add_ages_ms(std::chrono::ceil<std::chrono::milliseconds>(now - last).count());
      }
    }
  }
  return page;
}

void LimitSharing::catch_up(const wire::Spending& spending, Instant described) {
  for (const wire::Spending::Meter& told : spending.meters()) {
    std::vector<LimitMeter::Batch> batches(std::min(told.requests_size(), told.ages_ms_size()));
    for (int i = 0; i < std::ssize(batches); ++i)
      batches[i] = {told.requests(i), described - told.ages_ms(i) * 1ms};
    meters_.meter_for(told.key(), {told.number(), told.period_s()}, described).catch_up(batches, described);
  }
}

}  // namespace seawall::gateway

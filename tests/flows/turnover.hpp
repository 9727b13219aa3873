// Connections open and close at a steady rate on virtual time, and no close is ever confirmed. One gateway
// takes them all, which is the worst case for its memory of spent cookies.
#pragma once

#include <sys/mman.h>

#include "base/random.hpp"
#include "flows/gateway/closed_flows.hpp"
#include "flows/gateway/key_ring.hpp"
#include "flows/shard/cookie_checker.hpp"

namespace seawall::flows {

class Turnover {
 public:
  struct Settings {
    size_t table = config::FilterSettings().flows;
    size_t open = 4'000'000;
    size_t new_per_s = 13'000;
  };
  struct Counts {
    size_t refused = 0;  ///< For want of room in the sites' tables.
    size_t most_flows = 0;
    size_t replays = 0;  ///< Of first segments whose key is still checked. Any other is a forgery.
    size_t reopened = 0;
  };

  explicit Turnover(const Settings& settings) : settings_(settings) { cookies_.set_keys(keys_.keys()); }

  void run(Duration span) {
    for (const Instant end = now_ + span; now_ < end;) {
      // The word that the tables are crowded comes a second late.
      const size_t excess = ClosedFlows::excess(flow_count(), settings_.table);
      for (size_t count = 0; count < settings_.new_per_s; ++count) replace_a_connection();
      for (size_t count = 0; count < settings_.new_per_s / 10; ++count) replay();
      counts.most_flows = std::max(counts.most_flows, flow_count());
      now_ += 1s;
      closed_.tick(now_);
      make_room(excess);
      if (keys_.tick(now_, cookies_.spent_count(keys_.keys().signing))) cookies_.set_keys(keys_.keys());
    }
  }

  Counts counts;

 private:
  static packet::Flow flow_of(std::uint32_t number) { return {number, 0xcb007101, 40'000, 443}; }
  [[nodiscard]] size_t flow_count() const { return settings_.open + lingering_.size(); }

  [[nodiscard]] Handshake handshake_of(std::uint32_t number, std::uint32_t key_index) const {
    const auto cookie = filter::Cookie::draft(0, key_index, {});
    return {flow_of(number), cookie.sign(keys_.keys().keys[key_index], flow_of(number), number), number};
  }

  void replace_a_connection() {
    if (flow_count() >= settings_.table) {
      ++counts.refused;
      return;
    }
    const auto number = static_cast<std::uint32_t>(signed_with_.size());
    const filter::CookieKeys& keys = keys_.keys();
    signed_with_.push_back(keys.keys[keys.signing].low);
    cookies_.spend(handshake_of(number, keys.signing));

    // Half end in a reset, and half in a FIN that is never acknowledged.
    FlowState state{.id = {number}, .tracker = {0, 0, now_}, .closed = now_};
    state.tracker.note_outbound({.sequence = 1, .flags = number % 2 == 0 ? packet::kRst : packet::kFin},
                                now_);
    closed_.add(flow_of(number), lingering_.emplace(flow_of(number), state).first->second);
  }

  /// In as many turns as the shards of a gateway have in a second.
  void make_room(size_t excess) {
    for (int turn = 0; turn < 50 && excess > 0; ++turn) {
      for (const packet::Flow& flow : closed_.choose(excess, SIZE_MAX, now_)) {
        forget(flow);
        --excess;
      }
    }
  }

  void forget(const packet::Flow& flow) { closed_.remove(flow, lingering_.extract(flow).mapped()); }

  void replay() {
    const auto number = static_cast<std::uint32_t>(random_.below(signed_with_.size()));
    for (const std::uint32_t key_index : {0, 1}) {
      if (keys_.keys().keys[key_index].low != signed_with_[number]) continue;
      const Handshake handshake = handshake_of(number, key_index);
      ++counts.replays;
      if (cookies_.signed_here(handshake) && !cookies_.is_spent(handshake)) ++counts.reopened;
    }
  }

  Settings settings_;
  Random random_{1};
  Instant now_ = Instant(1h);
  KeyRing keys_{now_};
  CookieChecker cookies_{UniqueFd(::memfd_create("spent-cookies", MFD_CLOEXEC))};
  std::vector<std::uint64_t> signed_with_;  // half of each connection's key
  FlowStates lingering_;
  ClosedFlows closed_{lingering_,
                      {.reset = [](const auto&...) {},
                       .forget = [this](const packet::Flow& flow, const auto&...) { forget(flow); }}};
};

}  // namespace seawall::flows

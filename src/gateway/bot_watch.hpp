// The shell round proxy::Sources: it says when the cap is tight, asks the other gateways about strangers,
// keeps the busy regulars on disk, and exempts whom the operator has protected.
#pragma once

#include "admission/admission.hpp"
#include "base/thread_pool.hpp"
#include "node/node.hpp"
#include "proxy/abuse/sources.hpp"
#include "proxy/worker.pb.h"

namespace seawall::gateway {

class BotWatch {
 public:
  struct Handlers {
    std::function<bool(const IpAddress& source)> is_protected;
    std::function<void(const IpAddress& source, Duration lifetime)> on_ban;
  };

  BotWatch(node::Node& node, admission::Admission& admission, Handlers handlers);

  proxy::Treatment on_question(Instant now, const proxy::wire::Question& question);
  void on_offence(Instant now, const proxy::wire::Offence& offence);

  [[nodiscard]] bool is_banned(const IpAddress& source) const;
  [[nodiscard]] bool under_siege() const { return sources_.under_siege(Clock::now()); }
  [[nodiscard]] std::uint64_t bans() const { return bans_; }

 private:
  void measure_demand(Instant now);
  void inquire();
  void on_message(const mesh::Peer& from, ByteView payload);
  void load_regulars();
  void save_regulars();
  [[nodiscard]] bool only_counts() const { return node_.config().filter.count_only; }

  node::Node& node_;
  admission::Admission& admission_;
  Handlers handlers_;
  proxy::Sources sources_;
  std::uint64_t bans_ = 0;
  Instant next_ban_told_;
  std::uint64_t questions_ = 0;
  Instant counted_since_ = Clock::now();
  bool nearly_used_up_ = false;
  Path file_;
  std::set<IpAddress> saved_;
  ThreadPool disk_;
  Ticker measuring_;
  Ticker inquiring_;
  Ticker saving_;
  Ticker forgetting_;
};

}  // namespace seawall::gateway

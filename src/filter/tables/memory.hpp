// The filter's memory as native code reaches it, whether it is a mapping of the kernel's or a process's own.
#pragma once

#include <span>

#include "base/time.hpp"
#include "filter/core/answer.hpp"
#include "filter/core/regulars.hpp"
#include "filter/core/syn_limit.hpp"
#include "rules/rule.hpp"

namespace seawall::filter {

struct TableSizes {
  uint32_t flows = 0;
  rules::Capacity rules;
  /// Room for as many flows again, which is seldom needed and so does not enlarge the sketches.
  bool doubled = false;
  /// What the machine can inspect. It sizes the table of deferred SYNs.
  double packets_per_s = 0;
  /// Without the tables for its rules, IPv6 is not served.
  bool ipv6 = false;

  [[nodiscard]] uint32_t most_flows() const { return doubled ? 2 * flows : flows; }
};

/// Lays the tables out, under a fresh secret.
Geometry plan_geometry(const TableSizes& sizes);

constexpr bool serves_ipv6(const Geometry& geometry) {
  return geometry.names.count != 0;
}

constexpr uint32_t line_count(const Geometry& geometry) {
  return geometry.rule_sides[1].first + geometry.rule_sides[1].count;
}

constexpr uint64_t to_nanoseconds(Instant instant) {
  return instant < Instant{} ? 0 : std::chrono::nanoseconds(instant.time_since_epoch()).count();
}

/// A view, which owns nothing. With a time, it is the `Memory` that core/ asks for.
class Memory {
 public:
  Memory(State& state, std::span<Line> lines) : state_(&state), lines_(lines) {}

  [[nodiscard]] State& state() const { return *state_; }
  [[nodiscard]] Line* line(uint32_t index) const {
    if (index >= lines_.size()) return nullptr;
    Line* found = &lines_[index];
    __builtin_assume(found != nullptr);
    return found;
  }
  [[nodiscard]] std::span<Line> lines(Region region) const {
    return lines_.subspan(region.first, region.count);
  }

  [[nodiscard]] Memory at(Instant now) const {
    Memory timed = *this;
    timed.now_ns_ = to_nanoseconds(now);
    return timed;
  }
  [[nodiscard]] uint64_t now_ns() const { return now_ns_; }

  static uint32_t all_bytes(const Frame& frame) { return frame.first_bytes(); }
  static uint64_t next_serial() {
    thread_local uint64_t serial = 0;
    return ++serial;
  }
  [[nodiscard]] uint64_t charge_sender(uint64_t key, Rate rate, uint64_t now_ns) const {
    return filter::charge_sender(*state_, key, rate, now_ns);
  }
  [[nodiscard]] bool refund_sender(uint64_t key, uint64_t interval_ns, uint64_t now_ns) const {
    return filter::refund_sender(*state_, key, interval_ns, now_ns);
  }
  [[nodiscard, gnu::noinline]] bool meter_syn(uint64_t network, uint64_t provider, uint64_t syn_hash,
                                              uint64_t weight, uint64_t now_ns) const {
    return filter::meter_syn(*this, network, provider, syn_hash, weight, now_ns);
  }
  void count_hit(uint64_t key) const { filter::count_hit(state(), key); }
  [[nodiscard]] Decider consult_prefix(RulesWord word, uint64_t key, const Facts& facts) const {
    return filter::consult_prefix(*this, word, key, facts);
  }
  [[nodiscard, gnu::noinline]] Decider search_rules(RulesWord word, uint32_t source, uint64_t sizes,
                                                    const Facts& facts) const {
    return filter::search_rules(*this, word, source, sizes, facts);
  }
  [[nodiscard, gnu::noinline]] Decider search_latest(const Address& source, const Facts& facts) const {
    return filter::search_latest(*this, source, facts);
  }
  [[nodiscard]] Decider search_rules(RulesWord word, const Address& source, const Facts& facts) const {
    return filter::search_rules(*this, word, source, facts);
  }
  [[nodiscard]] uint64_t find_name(RulesWord word, const Name& name) const {
    return filter::find_name(*this, word, name);
  }
  template <class AnyAddress>
  [[nodiscard]] bool is_regular(const AnyAddress& client) const {
    return filter::is_regular(*state_, client);
  }
  static Offer read_offer(const Frame& frame, uint64_t offset, uint64_t end) {
    return filter::read_offer(frame, offset, end);
  }

 private:
  State* state_;
  std::span<Line> lines_;
  uint64_t now_ns_ = 0;
};

/// Owns a range of mapped memory.
class Mapping {
 public:
  /// Zeroes of this process's own, on huge pages if it can have them.
  explicit Mapping(size_t bytes);
  /// Shares a descriptor's memory.
  Mapping(int fd, size_t bytes);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  template <class Element>
  [[nodiscard]] std::span<Element> as() const {
    return {static_cast<Element*>(start_), bytes_ / sizeof(Element)};
  }

 private:
  void* start_;
  size_t bytes_;
};

/// Writes the geometry into fresh memory.
Memory lay_out(const Mapping& state, const Mapping& lines, const Geometry& geometry);

}  // namespace seawall::filter

// A set of stretches of time, such as "whenever site 3 was down".
#pragma once

#include <span>
#include <vector>

#include "base/time.hpp"

namespace seawall::lab::checks {

constexpr Instant kAlways = Instant() - std::chrono::years(100);
constexpr Instant kNever = Instant() + std::chrono::years(100);

struct Span {
  Instant from;
  Instant until;  ///< Not included.
};

class Spans {
 public:
  /// The times that at least `count` of the sets hold.
  static Spans at_least(size_t count, std::span<const Spans> sets);

  void add(Span span);
  Spans& operator|=(const Spans& other);
  friend Spans operator|(Spans a, const Spans& b) { return a |= b; }
  friend Spans operator&(const Spans& a, const Spans& b) { return ~(~a | ~b); }
  Spans operator~() const;
  /// Each stretch lasts this much longer.
  [[nodiscard]] Spans extended(Duration by) const;

  [[nodiscard]] bool contains(Instant at) const { return touches(at, at); }
  [[nodiscard]] bool touches(Instant from, Instant until) const;
  [[nodiscard]] bool covers(Instant from, Instant until) const;
  /// `at` itself, or the end of the stretch that holds it.
  [[nodiscard]] Instant first_outside(Instant at) const;

  [[nodiscard]] auto begin() const { return spans_.begin(); }
  [[nodiscard]] auto end() const { return spans_.end(); }

 private:
  [[nodiscard]] const Span* first_ending_after(Instant at) const;

  std::vector<Span> spans_;  // in order, and apart from each other
};

}  // namespace seawall::lab::checks

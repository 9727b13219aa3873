// The limits beside the cap: a service's own, and those that keep any one service, route or source, and all
// long-polls and uploads together, from holding every permit or place of a gateway.
#pragma once

#include "admission/counts.hpp"
#include "admission/summary.hpp"

namespace seawall::admission {

/// Requests that may last leave the rest of the places in flight to those that will not. So too with the
/// permits, which a long-poll holds throughout if its application does not say when it has read it.
constexpr double kLastingShare = 0.75;

/// In the order in which they are looked at.
enum class Limit : std::uint8_t {
  rate,
  in_flight,
  lasting_in_flight,
  sources_in_flight,
  uploads,
  services_unread,
  sources_uploads,
  routes_unread,
  lasting_unread,
  sources_unread,
};

/// Requests that wait for the same places.
struct Line {
  Limit limit{};
  size_t service = 0;        ///< 0 if the limit is for all together.
  std::uint64_t holder = 0;  ///< The source or route, if each has its own.

  auto operator<=>(const Line&) const = default;
};

class Limits {
 public:
  /// What one limit means for one request, at present.
  struct Row {
    Line line;
    bool applies = true;
    bool is_reached = false;
    double longest_line = HUGE_VAL;  ///< With so many ahead of it, waiting is of no use.
    Decision::Kind refusal = Decision::Kind::busy;
  };

  Limits(ShardIndex shard, Counts& counts, const Allowance& allowance)
      : shard_(shard), counts_(counts), allowance_(allowance) {}

  [[nodiscard]] Row row(Limit limit, const Request& request, Instant now) const;
  /// The first row that applies to the request and that `stops` it.
  [[nodiscard]] std::optional<Row> find(const Request& request, Instant now, const auto& stops) const {
    for (int limit = 0; limit <= static_cast<int>(Limit::sources_unread); ++limit) {
      if (const Row found = row(static_cast<Limit>(limit), request, now); found.applies && stops(found))
        return found;
    }
    return std::nullopt;
  }
  /// Whether borrowing permits would not help it.
  [[nodiscard]] bool needs_sibling(const Request& request) const;
  /// The places in flight for requests of its service and kind.
  [[nodiscard]] double places_for(const Request& request, Instant now) const;

  /// Takes its places in its service's rate and in flight. False if another shard was quicker.
  bool try_enter(const Request& request, Instant now);
  void note_sent(Request& request, Instant now);
  /// It has arrived by now or never will, so its second in its service's rate begins no later.
  void note_arrival(const Request& request, Instant now);
  void count_in_flight(const Request& request, int change);
  void count_unread(const Request& request, int change);

 private:
  [[nodiscard]] double usable(const Counts::Part& part, Instant now) const;
  /// The gateway's part of the cap, whatever it has lent or borrowed.
  [[nodiscard]] double share() const { return counts_.limit.home + counts_.limit.inherited; }
  [[nodiscard]] double most_unread_for_a_service() const;
  /// Whether so many of a service's unread requests leave too little of its limit to its others.
  [[nodiscard]] bool crowd_out(int unread, size_t service) const;
  [[nodiscard]] bool is_route_full(const Request& request) const;
  [[nodiscard]] bool has_too_many_uploads(const Request& request) const;

  ShardIndex shard_;
  Counts& counts_;
  const Allowance& allowance_;
};

}  // namespace seawall::admission

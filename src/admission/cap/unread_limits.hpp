// A request holds its permit until it is known to have been read. These limits keep any one service, route or
// source, and all long-polls and uploads together, from holding every permit of a gateway in that way.
#pragma once

#include "admission/counts.hpp"
#include "admission/request.hpp"

namespace seawall::admission {

/// Requests that may last leave the rest of the places in flight to those that will not. So too with the
/// permits, which a long-poll holds throughout if its application does not say when it has read it.
constexpr double kLastingShare = 0.75;

class UnreadLimits {
 public:
  UnreadLimits(ShardIndex shard, Counts& counts) : shard_(shard), counts_(counts) {}

  void set_services(size_t count) { has_several_services_ = count > 1; }
  void count(const Request& request, int change);

  [[nodiscard]] int of_service(size_t service) const { return counts_[Counts::unread_for(service)]; }
  [[nodiscard]] double most_for_a_service() const;
  [[nodiscard]] bool is_route_full(const Request& request) const;
  /// Whether its source's unfinished uploads hold all the permits that others can do without.
  [[nodiscard]] bool is_one_upload_too_many(const Request& request) const;
  /// Whether a request that may stay unread for long leaves enough permits to those that will not.
  [[nodiscard]] bool leave_enough(const Request& request) const;
  /// Whether it should wait. One whose whole service is over its limit is refused instead.
  [[nodiscard]] bool hold_back(const Request& request) const {
    return !leave_enough(request) && of_service(request.service) <= most_for_a_service();
  }
  /// Whether borrowing permits would not help it.
  [[nodiscard]] bool are_reached(const Request& request) const;

 private:
  /// Whether so many of a service's unread requests leave too little of its limit to its others.
  [[nodiscard]] bool crowd_out(int unread, size_t service) const;

  ShardIndex shard_;
  Counts& counts_;
  bool has_several_services_ = false;
};

}  // namespace seawall::admission

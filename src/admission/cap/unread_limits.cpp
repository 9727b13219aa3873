#include "admission/cap/unread_limits.hpp"

#include "admission/load.hpp"

namespace seawall::admission {
namespace {

/// So many of a route's requests may stay unread for each permit that others have left, whatever its method.
constexpr int kUnreadForEachLeft = 3;
/// Of its service's part it may take more, since a quick request is unread only for a moment.
constexpr double kUnreadForEachLeftToItsService = 7;
constexpr double kFewUploads = 4;

}  // namespace

void UnreadLimits::count(const Request& request, int change) {
  counts_.add(shard_, Counts::kUnread, change);
  counts_.add(shard_, Counts::unread_for(request.service), request.route, change);
  if (request.kind == Request::Kind::brief) return;
  counts_.add(shard_, Counts::kUnreadLasting, request.source.value, change);
  counts_.add(shard_, Counts::unread_lasting_for(request.service), change);
}

// One service's frozen application must not come to hold the permits of all.
double UnreadLimits::most_for_a_service() const {
  return has_several_services_ ? std::max(counts_.limit.own / 2.0, 8.0) : HUGE_VAL;
}

bool UnreadLimits::crowd_out(int unread, size_t service) const {
  return unread >= kUnreadForEachLeftToItsService * (most_for_a_service() - of_service(service));
}

bool UnreadLimits::is_route_full(const Request& request) const {
  const int unread = counts_[counts_.part_of(Counts::unread_for(request.service), request.route)];
  const int left = counts_.limit.own - counts_[Counts::kUnread];
  return unread > 0 && (unread >= kUnreadForEachLeft * left || crowd_out(unread, request.service));
}

bool UnreadLimits::is_one_upload_too_many(const Request& request) const {
  return request.kind == Request::Kind::upload && !request.exempt &&
         counts_[counts_.part_of(Counts::kUnfinishedUploads, request.source.value)] >=
             std::max((1 - kBusyLoad) * counts_.limit.own, kFewUploads);
}

bool UnreadLimits::leave_enough(const Request& request) const {
  if (is_route_full(request) || is_one_upload_too_many(request)) return false;
  return request.kind == Request::Kind::brief ||
         (counts_.has_room(Counts::kUnreadLasting, request.source.value,
                           std::max(kLastingShare * counts_.limit.own, 1.0)) &&
          !crowd_out(counts_[Counts::unread_lasting_for(request.service)], request.service));
}

bool UnreadLimits::are_reached(const Request& request) const {
  const int own = counts_.limit.own;
  return counts_[Counts::kUnread] >= own || is_route_full(request) ||
         (request.kind != Request::Kind::brief && counts_[Counts::kUnreadLasting] >= kLastingShare * own);
}

}  // namespace seawall::admission

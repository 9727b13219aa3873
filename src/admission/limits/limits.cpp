#include "admission/limits/limits.hpp"

#include "admission/cap/share.hpp"
#include "admission/load.hpp"

namespace seawall::admission {
namespace {

constexpr double kUploadShare = 0.25;
constexpr double kFewUploads = 4;
/// So many of a route's requests may stay unread for each permit that others have left, whatever its method.
constexpr int kUnreadForEachLeft = 3;
/// Of its service's part it may take more, since a quick request is unread only for a moment.
constexpr double kUnreadForEachLeftToItsService = 7;
/// For `max_rps`, a request has reached its server so long after it left, unless it is confirmed sooner.
constexpr Duration kTimeToArrive = 100ms;
/// With the second that follows, this outlasts the making of a connection to the server.
constexpr Duration kTimeToLeave = 600ms;

Instant assumed_arrival(const Request& request) {
  return request.sent == Instant() ? request.granted + kTimeToLeave : request.sent + kTimeToArrive;
}

}  // namespace

Limits::Row Limits::row(Limit limit, const Request& request, Instant now) const {
  const size_t service = request.service;
  const std::uint64_t source = request.source.value;
  const bool lasts = request.kind != Request::Kind::brief;
  const bool uploads = request.kind == Request::Kind::upload;
  const Counts::Gauge in_flight = Counts::in_flight_for(service);
  Counts::Service& own = counts_.services[service];
  const auto most_lasting = [&] { return std::max(kLastingShare * counts_.limit.own, 1.0); };
  // A guest is better off at another host, unless this one's siblings can make room. Ports and descriptors
  // run out only under requests that last, so only a partner waits for those.
  const auto of_service = [&](Row row, Portion Allowance::Service::* which) {
    if (!row.is_reached && counts_[Counts::kWaiting] == 0) return row;
    const Portion& portion = allowance_.terms(service).*which;
    const double most = portion.whole > 0 ? portion.whole : counts_[in_flight];
    // Places in flight may all turn over while a claim to more is on its way.
    const int turnover = limit == Limit::rate ? 0 : portion.whole;
    const bool waits = request.exempt || (!request.guest && portion.whole > 0);
    row.longest_line = portion.spare + (waits ? turnover + reserve_for(most) : 0);
    return row;
  };

  switch (limit) {
    case Limit::rate:
      if (own.rate.home == 0) return {.applies = false};
      own.granted.advance(now);
      return of_service({.line = {limit, service},
                         .is_reached = own.granted.held() >= usable(own.rate, now),
                         .refusal = Decision::Kind::over_cap},
                        &Allowance::Service::rate);
    case Limit::in_flight:
      return of_service({.line = {limit, service},
                         .is_reached = counts_[in_flight] >= std::min(usable(own.in_flight, now),
                                                                      allowance_.terms(service).places)},
                        &Allowance::Service::in_flight);
    case Limit::lasting_in_flight:
      if (!lasts) return {.applies = false};
      return of_service({.line = {limit, service},
                         .is_reached = counts_[in_flight] >= places_for(request, now) ||
                                       counts_[Counts::lasting_for(service)] >= usable(own.lasting, now)},
                        &Allowance::Service::in_flight);
    case Limit::sources_in_flight:
      return of_service({.line = {limit, service, source},
                         .is_reached = !counts_.has_room(in_flight, source, places_for(request, now))},
                        &Allowance::Service::in_flight);
    case Limit::uploads: {
      const double most = std::max(kUploadShare * share(), 1.0);
      return {{limit}, uploads, counts_[Counts::kUploads] >= most, most};
    }
    case Limit::services_unread: {
      const double most = most_unread_for_a_service();
      return {.line = {limit, service},
              .is_reached = counts_[Counts::unread_for(service)] > most,
              .longest_line = most,
              .refusal = Decision::Kind::no_application};
    }
    case Limit::sources_uploads:
      return {{limit, 0, source}, uploads, uploads && has_too_many_uploads(request)};
    case Limit::routes_unread:
      return {.line = {limit, service, request.route}, .is_reached = is_route_full(request)};
    case Limit::lasting_unread:
      return {{limit, service},
              lasts,
              lasts && (counts_[Counts::kUnreadLasting] >= most_lasting() ||
                        crowd_out(counts_[Counts::unread_lasting_for(service)], service))};
    case Limit::sources_unread:
      return {{limit, 0, source},
              lasts,
              lasts && !counts_.has_room(Counts::kUnreadLasting, source, most_lasting())};
  }
  return {.applies = false};
}

double Limits::usable(const Counts::Part& part, Instant now) const {
  const int home = part.home;
  if (home == 0) return HUGE_VAL;
  return now < counts_.limit.until.load() + kLoanTerm ? part.usable.load() : std::min<int>(part.usable, home);
}

double Limits::places_for(const Request& request, Instant now) const {
  const double share = request.kind == Request::Kind::brief ? 1 : kLastingShare;
  const Allowance::Service& terms = allowance_.terms(request.service);
  if (terms.in_flight.whole == 0) return share * terms.places;
  const Counts::Part& part = counts_.services[request.service].in_flight;
  const double of_part = usable(part, now) - (1 - share) * part.home;
  const double of_origin = share * terms.in_flight.whole - terms.in_flight.held_elsewhere;
  // What siblings hold is known late, so requests that last must leave room in each part too.
  return std::min(share * terms.places,
                  share < 1 ? std::min(of_part, of_origin) : std::max(of_part, of_origin));
}

// One service's frozen application must not come to hold the permits of all. Only a gateway's own permits can
// be unread, so an heir must leave some of those too.
double Limits::most_unread_for_a_service() const {
  if (allowance_.services.size() < 2) return HUGE_VAL;
  const double own = counts_.limit.own;
  return std::max(std::min((own + counts_.limit.inherited) / 2, kBusyLoad * own), 8.0);
}

bool Limits::crowd_out(int unread, size_t service) const {
  return unread >= kUnreadForEachLeftToItsService *
                       (most_unread_for_a_service() - counts_[Counts::unread_for(service)]);
}

bool Limits::is_route_full(const Request& request) const {
  const int unread = counts_[counts_.part_of(Counts::unread_for(request.service), request.route)];
  const int left = counts_.limit.own - counts_[Counts::kUnread];
  return unread > 0 && (unread >= kUnreadForEachLeft * left || crowd_out(unread, request.service));
}

// Its source's unfinished uploads may hold only the permits that others can do without.
bool Limits::has_too_many_uploads(const Request& request) const {
  const std::uint64_t source = request.source.value;
  return !counts_.has_room(Counts::kUploads, source, std::max(kUploadShare * share(), 1.0)) ||
         (!request.exempt && counts_[counts_.part_of(Counts::kUnfinishedUploads, source)] >=
                                 std::max((1 - kBusyLoad) * share(), kFewUploads));
}

bool Limits::needs_sibling(const Request& request) const {
  const int own = counts_.limit.own;
  return counts_[Counts::kUnread] >= own || is_route_full(request) ||
         (request.kind != Request::Kind::brief && counts_[Counts::kUnreadLasting] >= kLastingShare * own);
}

// It counts before it looks, so that of two shards one sees the other.
bool Limits::try_enter(const Request& request, Instant now) {
  Counts::Service& own = counts_.services[request.service];
  const bool has_rate = own.rate.home > 0;
  count_in_flight(request, 1);
  if (has_rate) own.granted.take();
  const bool fits = counts_[Counts::in_flight_for(request.service)] <= usable(own.in_flight, now) &&
                    (request.kind == Request::Kind::brief ||
                     counts_[Counts::lasting_for(request.service)] <= usable(own.lasting, now)) &&
                    (!has_rate || own.granted.held() <= usable(own.rate, now));
  if (has_rate) fits ? own.granted.cool(now + kTimeToLeave) : own.granted.give_back();
  if (!fits) count_in_flight(request, -1);
  if (fits && has_rate && request.exempt) ++own.partners_granted;
  return fits;
}

void Limits::note_sent(Request& request, Instant now) {
  Counts::Service& own = counts_.services[request.service];
  if (own.rate.home > 0) own.granted.cool_instead(assumed_arrival(request), now + kTimeToArrive);
  request.sent = now;
}

void Limits::note_arrival(const Request& request, Instant now) {
  Counts::Service& own = counts_.services[request.service];
  if (own.rate.home > 0) own.granted.cool_sooner(assumed_arrival(request), now);
}

void Limits::count_in_flight(const Request& request, int change) {
  counts_.add(shard_, Counts::in_flight_for(request.service), request.source.value, change);
  if (request.exempt) counts_.add(shard_, Counts::partners_for(request.service), change);
  if (request.kind == Request::Kind::brief) return;
  counts_.add(shard_, Counts::lasting_for(request.service), change);
  if (request.kind != Request::Kind::upload) return;
  counts_.add(shard_, Counts::kUploads, request.source.value, change);
  if (!request.is_uploaded) counts_.add(shard_, Counts::kUnfinishedUploads, request.source.value, change);
}

void Limits::count_unread(const Request& request, int change) {
  counts_.add(shard_, Counts::kUnread, change);
  counts_.add(shard_, Counts::unread_for(request.service), request.route, change);
  if (request.kind == Request::Kind::brief) return;
  counts_.add(shard_, Counts::kUnreadLasting, request.source.value, change);
  counts_.add(shard_, Counts::unread_lasting_for(request.service), change);
}

}  // namespace seawall::admission

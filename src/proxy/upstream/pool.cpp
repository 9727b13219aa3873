#include "proxy/upstream/pool.hpp"

#include <tuple>

#include "proxy/io/local_ports.hpp"
#include "proxy/upstream/http2_transport.hpp"

namespace seawall::proxy {
namespace {

constexpr Duration kMaxRest = 1s;
/// One connection rests for this long, to show whether its application keeps them open. More could take up
/// all the processes of a server that has one for each.
constexpr Duration kTrial = 200ms;
constexpr Duration kShortestAttempt = 400ms;
constexpr Duration kAvoidAfterFailure = 2s;
/// The news of a backlog is repeated within this, for as long as it lasts.
constexpr Duration kBacklogNews = 250ms;
constexpr size_t kMaxAttempts = 3;
/// Each request over HTTP/2 brings a PING, and Jetty ends a connection at 128 of those in a second. It also
/// counts DATA that comes after its handler has ended, so a request with a body takes twice this.
constexpr Duration kBetweenPings = 10ms;
/// Connections that must stay open past kMaxRest would pile up at their server, burst after burst. So beyond
/// this many they are used again, if that server has left another open for kMaxRest longer.
constexpr size_t kMostStale = 8;
constexpr Duration kTimeForPing = 100ms;
/// A longer wait for a close looks whether the first byte's acknowledgement has shown a shorter round trip.
constexpr Duration kFirstReview = 10ms;

}  // namespace

Task<std::unique_ptr<Stream>> connect_to(Poller& poller, Fiber& fiber, Endpoint endpoint, TlsSession tls,
                                         Protocol protocol, Instant deadline) {
  UniqueFd fd = begin_connection(endpoint);
  if (!fd) co_return nullptr;
  if (protocol == Protocol::http2) {
    auto transport = std::make_unique<Http2Transport>(poller, std::move(fd), std::move(tls));
    if (!co_await transport->open(fiber, deadline)) co_return nullptr;
    auto stream = std::make_unique<Stream>(std::move(transport), nullptr);
    stream->attach(&fiber);
    co_return stream;
  }
  auto stream = std::make_unique<Stream>(poller, std::move(fd), std::move(tls));
  stream->attach(&fiber);
  if (co_await stream->handshake(deadline) != Io::done) co_return nullptr;
  co_return stream;
}

Pool::Lease::Lease(Pool& pool, Member& member, Link link)
    : pool_(pool), member_(member), link_(std::move(link)) {
  ++member_.load->busy;
}

Pool::Lease::~Lease() {
  --member_.load->busy;
}

BodyGuard Pool::Lease::guard_for(const Head& request, std::string_view start_of_body, bool is_long) const {
  if (link_.stream->translates_to_http2()) return BodyGuard::none;
  return member_.body_reuse.guard_for(request.method, start_of_body, is_long);
}

// After a pass that is out of date the connection still rests, unused, so that the next one overlaps it.
bool Pool::Lease::on_answer(const Head& answer, Instant now, bool had_body) {
  link_.had_body = had_body;
  if (pool_.protocol_ == Protocol::http2) return link_.stream->translates_to_http2();
  member_.body_reuse.on_alive(link_.opened, now);
  member_.body_reuse.on_answer(answer);
  if (had_body && member_.body_reuse.count_body(now)) pool_.request_trial(member_.endpoint);
  return !had_body || member_.body_reuse.skips_bodies();
}

void Pool::Lease::give_back(Instant answered, std::optional<Duration> idle_timeout) {
  if (member_.is_retired || (!member_.keeps_connections && !member_.resting.empty()))
    return link_.stream.reset();
  if (Clock::now() < std::exchange(member_.owes_close_until, {})) return link_.stream.reset();
  link_.stream->attach(nullptr);
  const Duration rest = idle_timeout ? std::min(kMaxRest, *idle_timeout / 2) : kMaxRest;
  member_.resting.push_back({std::move(link_), Clock::now(), answered + rest});
}

Pool::Pool(Poller& poller, const std::vector<Endpoint>& endpoints, std::optional<TlsContext> tls,
           size_t max_connections, const wire::Service& declared)
    : poller_(poller),
      tls_(std::move(tls)),
      members_(endpoints.size()),
      max_connections_(max_connections),
      protocol_(declared.application_http2() ? Protocol::http2 : Protocol::http1),
      expects_continue_(declared.expect_continue() && protocol_ == Protocol::http1) {
  for (size_t i = 0; i < endpoints.size(); ++i) {
    members_[i].endpoint = endpoints[i];
    members_[i].load = load_of(endpoints[i]);
    members_[i].keeps_connections = protocol_ == Protocol::http2;
  }
}

std::shared_ptr<Pool::Load> Pool::load_of(const Endpoint& application) {
  std::shared_ptr<Load> load = loads_[application].lock();
  if (!load) loads_[application] = load = std::make_shared<Load>();
  return load;
}

void Pool::deal_turns(Instant now) {
  double best = 1;
  for (const Member& member : members_) {
    if (member.health == Health::well && now >= member.avoid_until)
      best = std::min(best, member.load->failures.value());
  }
  for (Member& member : members_) member.load->failures.earn_turn(best, members_.size());
}

Pool::Member& Pool::choose(Instant now, const std::vector<const Member*>& tried) {
  const auto rank = [&](const Member& member) {
    return std::tuple(std::ranges::count(tried, &member), member.health, now < member.avoid_until,
                      !member.load->failures.has_turn(), member.load->busy);
  };
  Member* best = &members_[++turn_ % members_.size()];
  for (Member& member : members_) {
    if (rank(member) < rank(*best)) best = &member;
  }
  return *best;
}

// The connection is closed, since those that were opened meanwhile may be waiting for its process.
void Pool::end_trial(Member& member, Instant now) {
  if (member.keeps_connections || member.resting.empty() || now - member.resting.front().since < kTrial)
    return;
  member.keeps_connections = member.resting.front().link.stream->is_quiet();
  member.resting.clear();
}

Pool::Link Pool::take_resting(Member& member, Instant now, bool sends_ahead) {
  end_trial(member, now);
  while (member.keeps_connections && !member.resting.empty()) {
    Resting last = std::move(member.resting.back());
    member.resting.pop_back();
    if (now >= last.usable_until || last.link.stream->is_worn()) continue;
    Stream& stream = *last.link.stream;
    const bool asks_kernel = !sends_ahead || member.body_reuse.wants_sign_of_life(now);
    if (asks_kernel ? stream.is_quiet() : stream.receive_out_of_turn() == Io::blocked) {
      if (asks_kernel) member.body_reuse.on_alive(last.link.opened, now);
      if (last.link.had_body && !member.body_reuse.is_allowed(now)) continue;
      last.link.is_reused = true;
      return std::move(last.link);
    }
    member.keeps_connections = last.link.is_reused;  // which one that closes after each answer never is
    member.resting.clear();                          // the others may be about to be closed too
  }
  return {};
}

Pool::Link Pool::take_resting_http2(Member& member, Instant now) const {
  for (size_t place = member.resting.size(); place-- > 0;) {
    const Resting& next = member.resting[place];
    if (now < next.link.taken + (next.link.had_body ? 2 : 1) * kBetweenPings && !is_mostly_used()) continue;
    if (now >= next.usable_until && (place < kMostStale || now - next.since + kMaxRest > member.longest_rest))
      continue;
    Resting found = std::move(member.resting[place]);
    member.resting.erase(member.resting.begin() + static_cast<std::ptrdiff_t>(place));
    found.link.is_stale = now >= found.usable_until;
    const auto& stream = found.link.stream;
    if (now < std::max(found.usable_until, stream.get_deleter().until()) && stream->is_quiet())
      return std::move(found.link);
  }
  return {};
}

Task<> Pool::send_ahead(Fiber& fiber, Member& member, Link& link, const Use& use) {
  const Lease while_waiting(*this, member, {});
  link.stream->reset_on_close(true);
  if (std::string_view unsent = use.first_byte; link.stream->try_send(unsent) == Io::done) {
    const Instant sent = Clock::now();
    for (Duration review = kFirstReview;; review *= 2) {
      const Duration needed = link.round_trip.time_to_hear_close();
      const Instant until = sent + std::min(review, needed);
      const Alarm alarm(*use.alarms, fiber, until);
      while (Clock::now() < until) co_await fiber.wait(until);
      if (review >= needed) break;
      link.round_trip.review(link.stream->socket());
    }
    link.sent_ahead = use.first_byte.size();
    if (link.stream->is_quiet()) co_return;
  }
  link = {};
}

Task<> Pool::try_stale(Fiber& fiber, Member& member, Link& link) {
  const Lease while_waiting(*this, member, {});
  Stream& stream = *link.stream;
  stream.attach(&fiber);
  stream.ask_to_confirm_again();
  const Instant until = Clock::now() + link.round_trip.time() + kTimeForPing;
  bool has_time = true;
  while (has_time && stream.confirmed_request() != true && !stream.was_ended_by_peer())
    has_time = co_await fiber.wait(until);
  if (stream.confirmed_request() != true || !stream.is_quiet()) link = {};
}

Task<> Pool::take(Fiber& fiber, std::optional<Lease>& lease, Instant deadline, Use use) {
  const Protocol protocol = use.is_websocket ? Protocol::http1 : protocol_;
  const bool sends_ahead = protocol == Protocol::http1 && !use.first_byte.empty();
  std::vector<const Member*> tried;
  while (tried.size() < std::min(members_.size(), kMaxAttempts)) {
    const Instant now = Clock::now();
    if (tried.empty()) deal_turns(now);
    Member& member = choose(now, tried);
    member.load->failures.take_turn();
    if (member.health == Health::barred || (!tried.empty() && member.health > tried.front()->health))
      co_return;
    Link link;
    if (protocol == protocol_)
      link = protocol == Protocol::http2 ? take_resting_http2(member, now)
                                         : take_resting(member, now, sends_ahead);
    link.sent_ahead = 0;
    if (link.stream && !use.first_byte.empty()) link.round_trip.review(link.stream->socket());
    if (link.is_stale) co_await try_stale(fiber, member, link);
    if (link.stream && sends_ahead) co_await send_ahead(fiber, member, link, use);
    if (!link.stream && !is_too_many(connections() + 1) && (tried.empty() || now < deadline)) {
      // Those that are as likely to answer share the time.
      const auto rivals = std::ranges::count_if(members_, [&](const Member& other) {
        return other.health == member.health && std::ranges::count(tried, &other) == 0;
      });
      const Duration attempt = (deadline - now) / std::min<std::int64_t>(rivals, kMaxAttempts - tried.size());
      const Lease while_connecting(*this, member, {});
      link.opened = Clock::now();
      link.stream = co_await connect_to(poller_, fiber, member.endpoint,
                                        tls_ ? member.resumption.offer(tls_->new_session()) : nullptr,
                                        protocol, std::max(now + attempt, link.opened + kShortestAttempt));
      if (link.stream) link.round_trip = RoundTrip(link.stream->round_trip());
    }
    if (link.stream) {
      link.taken = now;
      link.stream->attach(&fiber);
      link.stream->reset_on_close(true);
      lease.emplace(*this, member, std::move(link));
      co_return;
    }
    member.avoid_until = Clock::now() + kAvoidAfterFailure;
    tried.push_back(&member);
  }
}

Pool::Lease Pool::adopt(const Endpoint& application, std::unique_ptr<Stream> stream) {
  const auto listed = std::ranges::find(members_, application, &Member::endpoint);
  Member& member = listed != members_.end() ? *listed : unlisted_[application];
  member.endpoint = application;
  member.load = load_of(application);
  return {*this, member, {std::move(stream), Clock::now()}};
}

std::vector<Endpoint> Pool::applications() const {
  std::vector<Endpoint> all(members_.size());
  std::ranges::transform(members_, all.begin(), &Member::endpoint);
  for (const auto& [application, member] : unlisted_) all.push_back(application);
  return all;
}

void Pool::succeed(Pool& old) {
  for (const auto& [application, load] : old.loads_) {
    if (!load.expired()) loads_[application] = load;
  }
  for (Member& member : members_) member.load = load_of(member.endpoint);
  for (Member& before : old.members_) {
    for (Member& member : members_) {
      if (member.endpoint != before.endpoint || protocol_ != old.protocol_) continue;
      member.keeps_connections = before.keeps_connections;
      member.body_reuse = before.body_reuse;
      member.longest_rest = before.longest_rest;
      member.avoid_until = before.avoid_until;
    }
    before.is_retired = true;
    before.resting.clear();
  }
}

void Pool::set_health(std::map<Endpoint, Health> health) {
  for (Member& member : members_) member.health = health[member.endpoint];
}

void Pool::give_up_one(const Endpoint& application) {
  for (Member& member : members_) {
    if (member.endpoint != application) continue;
    if (member.resting.empty()) {
      member.owes_close_until = Clock::now() + kBacklogNews;
    } else {
      member.resting.pop_front();
    }
  }
}

void Pool::on_trial(const wire::BodyTrial& trial) {
  const auto application = Endpoint::parse(trial.application());
  const Instant at(Duration(trial.passed_at_ns()));
  for (Member& member : members_) {
    if (member.endpoint == application)
      member.body_reuse.on_trial(trial.has_passed_at_ns() ? std::optional(at) : std::nullopt);
  }
}

void Pool::close_stale(Instant now) {
  const bool has_room = !is_half_used();
  for (Member& member : members_) {
    end_trial(member, now);
    Duration shortest_close = Duration::max();
    std::erase_if(member.resting, [&](const Resting& resting) {
      const auto& stream = resting.link.stream;
      if (now < resting.usable_until) return false;
      if (!has_room || stream.get_deleter().until() <= now) return true;
      const bool is_open = stream->is_quiet();
      if (is_open) member.longest_rest = std::max(member.longest_rest, now - resting.since);
      if (!is_open) shortest_close = std::min(shortest_close, now - resting.since);
      return !is_open;
    });
    member.longest_rest = std::min(member.longest_rest, shortest_close);
  }
}

std::set<Endpoint> Pool::in_use() const {
  Health best = Health::sick;
  for (const Member& member : members_) best = std::min(best, member.health);
  std::set<Endpoint> servers;
  for (const Member& member : members_) {
    if (member.health == best) servers.insert(member.endpoint);
  }
  return servers;
}

size_t Pool::connections() const {
  size_t count = 0;
  for (const Member& member : members_) count += member.load->busy + member.resting.size();
  return count;
}

}  // namespace seawall::proxy

// One service's applications, and a shard's connections to them.
//
// A request that is written to a connection just as the application closes it has an unknown outcome, and is
// never resent: no FIN or reset proves that it went unread
// (journal/decisions/proxy/connections-to-applications.md). So a connection rests for at most a second, which
// is less than servers' idle timeouts, and is checked again at the moment it is taken. Some servers close
// after every answer without saying so, so none is reused until one has stayed open for a while. After a
// request with a body, BodyReuse decides too.
//
// A server may also close its idle connections at any moment, as nginx does at a reload. So a request can
// send its first byte ahead, which runs nothing and ends the idleness. A close from before it arrives within
// a round trip, and the request then takes a new connection.
//
// Over HTTP/2 the header of its first frame goes ahead instead (Call::announce()). There GOAWAY warns of a
// close, and no body can be mistaken for a request, so neither trial is needed.
//
// Unless its user says otherwise, a connection ends in a reset, also when the process dies. After an orderly
// close the kernel would go on sending a request that had been given up.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/address.hpp"
#include "proxy/io/alarm.hpp"
#include "proxy/io/stream.hpp"
#include "proxy/tls/resumption.hpp"
#include "proxy/upstream/failure_rate.hpp"
#include "proxy/upstream/lingering.hpp"
#include "proxy/upstream/round_trip.hpp"
#include "proxy/worker.pb.h"
#include "proxy/worker/body_reuse.hpp"

namespace seawall::proxy {

/// From its question, for a request to find a connection. A refusal then comes within 2 s.
constexpr Duration kTimeToConnect = 1500ms;

enum class Protocol : std::uint8_t { http1, http2 };

/// Opens a connection for `fiber`. Null if that fails by `deadline`, which leaves no doubt that nothing was
/// sent.
Task<std::unique_ptr<Stream>> connect_to(Poller& poller, Fiber& fiber, Endpoint endpoint, TlsSession tls,
                                         Protocol protocol, Instant deadline);

class Pool {
  struct Member;
  struct Link {
    std::unique_ptr<Stream, Lingering::Closer> stream;
    Instant opened;
    Instant taken;
    RoundTrip round_trip;
    size_t sent_ahead = 0;
    bool had_body = false;  // with its last request
    bool is_reused = false;
    bool is_stale = false;  // it has rested for so long that its server may be gone
  };

 public:
  /// What a connection is taken for.
  struct Use {
    bool is_websocket = false;  ///< It always gets HTTP/1.1.
    /// The request's first byte, if that is to go ahead on a reused connection. It needs `alarms`.
    std::string_view first_byte;
    Alarms* alarms = nullptr;
  };
  enum class Health : std::uint8_t { well, sick, barred };

  /// The use of one connection for one request. Unless it is given back, the connection closes.
  class Lease {
   public:
    Lease(Pool& pool, Member& member, Link link);
    Lease(Lease&& other) noexcept : Lease(other.pool_, other.member_, std::move(other.link_)) {}
    Lease& operator=(Lease&&) = delete;
    ~Lease();

    Stream& stream() { return *link_.stream; }
    [[nodiscard]] const Endpoint& application() const { return member_.endpoint; }
    /// How many of the request's bytes have been sent already.
    [[nodiscard]] size_t sent_ahead() const { return link_.sent_ahead; }
    [[nodiscard]] Duration time_to_hear_close() const { return link_.round_trip.time_to_hear_close(); }
    [[nodiscard]] BodyGuard guard_for(const Head& request, std::string_view start_of_body,
                                      bool is_long) const;
    /// Call it at an answer's final head. Returns false if the connection will be closed for having had a
    /// body.
    bool on_answer(const Head& answer, Instant now, bool had_body);
    /// After a whole exchange, whose answer began at `answered`. `idle_timeout` is what the application's
    /// Keep-Alive field says, if anything.
    void give_back(Instant answered, std::optional<Duration> idle_timeout);
    /// Whenever the pool is done with the connection, it stays open until then.
    void keep_open(Lingering& lingering, Instant until) {
      link_.stream.get_deleter().put_off(lingering, until);
    }
    void count_outcome(bool has_failed) { member_.load->failures.count(has_failed); }

   private:
    Pool& pool_;
    Member& member_;
    Link link_;
  };

  Pool(Poller& poller, const std::vector<Endpoint>& endpoints, std::optional<TlsContext> tls,
       size_t max_connections, const wire::Service& declared);

  /// Tries the least busy healthy application first, and sick ones only if none is healthy. Leaves
  /// `lease` empty if all fail, or little is left until `deadline`.
  Task<> take(Fiber& fiber, std::optional<Lease>& lease, Instant deadline, Use use);
  Task<> take(Fiber& fiber, std::optional<Lease>& lease, Instant deadline) {
    return take(fiber, lease, deadline, {});
  }

  /// Counts a connection that another process opened, even to an application that it no longer lists.
  Lease adopt(const Endpoint& application, std::unique_ptr<Stream> stream);
  /// Those that it lists, and those of adopted connections.
  [[nodiscard]] std::vector<Endpoint> applications() const;

  /// Takes over what the pool from before a reload has learnt. That one lets no more connections rest.
  void succeed(Pool& old);
  /// Those that are left out are well.
  void set_health(std::map<Endpoint, Health> health);
  /// Those that are well or, if none is, those that are not barred.
  [[nodiscard]] std::set<Endpoint> in_use() const;
  /// Closes one connection to it, as soon as one is idle. A server with a process for each can then take
  /// another.
  void give_up_one(const Endpoint& application);
  void on_trial(const wire::BodyTrial& trial);
  void close_stale(Instant now);
  /// Whether the operator has said that the applications bear `Expect: 100-continue`.
  [[nodiscard]] bool expects_continue() const { return expects_continue_; }
  /// Whether the applications say that they have read a request, before they answer it.
  [[nodiscard]] bool confirms_early() const { return expects_continue_ || protocol_ == Protocol::http2; }
  [[nodiscard]] size_t connections() const;
  [[nodiscard]] bool is_half_used() const { return is_too_many(2 * connections()); }
  [[nodiscard]] bool is_mostly_used() const { return is_too_many((4 * connections() + 2) / 3); }

  /// The descriptors that no service has or is owed. It may use them beyond `max_connections`.
  std::function<size_t()> count_spare = [] { return 0; };

  /// Its result is to be given to on_trial().
  std::function<void(const Endpoint& application)> request_trial;

 private:
  struct Resting {
    Link link;
    Instant since;
    Instant usable_until;
  };
  /// Shared with the pools from before a reload, whose requests and links go on.
  struct Load {
    size_t busy = 0;
    FailureRate failures;
  };
  struct Member {
    Endpoint endpoint;
    Health health = Health::well;
    bool keeps_connections = false;
    bool is_retired = false;
    BodyReuse body_reuse;
    Resumption resumption;
    Instant owes_close_until;
    Instant avoid_until;
    Duration longest_rest{};  // that it has been seen to allow
    std::shared_ptr<Load> load;
    std::deque<Resting> resting;  // the newest is last, and is taken first
  };

  std::shared_ptr<Load> load_of(const Endpoint& application);
  [[nodiscard]] bool is_too_many(size_t count) const {
    return count > max_connections_ && count > std::max(max_connections_, connections()) + count_spare();
  }
  void deal_turns(Instant now);
  Member& choose(Instant now, const std::vector<const Member*>& tried);
  static void end_trial(Member& member, Instant now);
  /// If it `sends_ahead`, the kernel is asked after that, and the poller's word will do meanwhile.
  static Link take_resting(Member& member, Instant now, bool sends_ahead);
  /// Empties the link if its server turns out to have closed it.
  Task<> send_ahead(Fiber& fiber, Member& member, Link& link, const Use& use);
  /// Empties the link unless its server answers.
  Task<> try_stale(Fiber& fiber, Member& member, Link& link);
  Link take_resting_http2(Member& member, Instant now) const;

  Poller& poller_;
  std::optional<TlsContext> tls_;
  std::vector<Member> members_;
  std::map<Endpoint, Member> unlisted_;
  std::map<Endpoint, std::weak_ptr<Load>> loads_;  // also of those that only an earlier pool has
  size_t max_connections_;
  Protocol protocol_;
  bool expects_continue_;
  size_t turn_ = 0;
};

}  // namespace seawall::proxy

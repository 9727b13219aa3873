// What a gateway remembers about each client address, and whom it slows down or bans.
//
// One hasty stranger may be a new merchant, so it may use whatever capacity is spare. A crowd of hasty
// strangers while the cap is tight is a siege. Then each is told to slow down, and is banned only for
// ignoring that. Until one has been, the crowd may be clients catching up after an outage, so it is refused
// only while the whole mesh is busy. A client that works off a backlog looks the same for a while, so an
// address with a past, here or at another gateway, is no stranger. Nor is one banned while it also carries
// patient clients.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "base/address.hpp"
#include "proxy/abuse/pace.hpp"
#include "proxy/outcomes.hpp"

namespace seawall::proxy {

enum class Treatment : std::uint8_t {
  normal,
  spare_only,  ///< Serve it after everyone else.
  slow_down,   ///< Refuse it at once.
};

struct Circumstances {
  bool certified = false;  ///< The client has shown a certificate.
  bool mesh_is_busy = false;
};

class Sources {
 public:
  static constexpr size_t kMaxSources = size_t{1} << 20;

  Treatment on_request(Instant now, const IpAddress& address, Manner manner, Circumstances circumstances);
  /// The cap is nearly used up, and requests are waiting for it.
  void on_pressure(Instant now) { pressure_until_ = now + 10s; }
  /// Returns for how long the source is banned, if this is one offence too many.
  std::optional<Duration> on_offence(Instant now, const IpAddress& address, Ending ending);

  /// Strangers that have turned hasty since the last call. Ask the other gateways about them.
  std::vector<IpAddress> take_inquiries() { return std::exchange(inquiries_, {}); }
  /// Whether it was a client here 30 s ago, and has done nothing suspicious.
  [[nodiscard]] bool can_vouch_for(Instant now, const IpAddress& address) const;
  void on_vouched_for(Instant now, const IpAddress& address);

  [[nodiscard]] bool is_banned(Instant now, const IpAddress& address) const;
  [[nodiscard]] bool under_siege(Instant now) const { return now < siege_until_; }
  [[nodiscard]] size_t size() const { return sources_.size(); }

  /// The regulars that have been hasty. A gateway keeps them across a restart, or they would return as a
  /// crowd of strangers.
  [[nodiscard]] const std::set<IpAddress>& busy_regulars() const { return busy_regulars_; }
  void add_busy_regular(Instant now, const IpAddress& address);

  /// Forgets sources that have been quiet for ten minutes.
  void forget_old(Instant now);

 private:
  struct Source {
    Instant last_seen;
    Instant first_request = Instant::max();
    Instant suspected = Instant::max();
    Instant banned_until;
    float patience = 0;  // recent patient requests; this and the next fade
    float offences = 0;
    std::uint8_t bans = 0;
    std::uint8_t hasty_run = 0;  // requests since it last paused
    bool regular = false;
    bool listed = false;  // among the busy regulars
    bool has_past = false;
    bool counted = false;  // towards a crowd
  };

  /// Null if the table is full.
  Source* touch(Instant now, const IpAddress& address);
  void on_hasty_stranger(Instant now, const IpAddress& address, Source& source);
  static bool has_past(Instant now, const Source& source);

  absl::flat_hash_map<IpAddress, Source> sources_;
  std::set<IpAddress> busy_regulars_;
  std::vector<IpAddress> inquiries_;
  std::deque<Instant> crowd_;  // when the last few strangers turned hasty
  Instant pressure_until_;
  Instant siege_until_;
  Instant proven_until_;  // a flooder has been banned
};

}  // namespace seawall::proxy

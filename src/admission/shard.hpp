// Admission on the requests' path. A shard decides alone, by the gateway's shared counts and the allowance
// that its supervisor last sent. It has no socket or clock: call serve_one() from next_wake().
#pragma once

#include <absl/container/flat_hash_map.h>

#include "admission/fairness/weigher.hpp"
#include "admission/limits/lines.hpp"
#include "admission/queue.hpp"
#include "admission/strain.hpp"
#include "admission/summary.hpp"

namespace seawall::admission {

class Shard {
 public:
  Shard(ShardIndex index, Counts& counts, const Histories& histories, std::uint64_t seed);

  [[nodiscard]] SourceId source_for(const IpAddress& client, Instant now) const {
    return weigher_.source_for(client, now);
  }
  /// Whether a client that has finished TCP's handshake is worth one of TLS.
  bool admit_connection(SourceId source, bool exempt, Instant now);
  void note_handshake_lag(Duration lag) { strain_.note_handshake_lag(lag); }
  void note_input_lag(Duration lag) { strain_.note_input_lag(lag); }
  /// Whether sockets or flow entries are so short that this source, which holds many, gets no more.
  [[nodiscard]] bool must_leave_room(SourceId source, double max_connections) const;
  /// A shard numbers its connections upward.
  void open(std::uint64_t connection, const IpAddress& client, Instant now, bool can_evict = true);
  void close(std::uint64_t connection);

  /// Call it once for each request, before any work is spent on it. `lag` is how long work is waiting at
  /// present. If it says `go`, pass its result to request() once the request is ready to be sent.
  Decision screen(Request request, Duration lag, Instant now, const TraitTexts* texts = nullptr);
  /// In place of screen(), for one that a rule has dropped. True if its connection should close.
  bool count_blocked(Request request, Instant now, const TraitTexts& texts);
  /// Calls back once, now or from serve_one(). After `go`, settle the permit, and call finish().
  void request(Request request, Decision screened, OnDecision on_decision, Instant now);
  /// In place of request(), for one that turns out to need no permit, such as a replay.
  void withdraw(Request request, const Decision& screened);
  /// Takes one whether or not it is free. Follow it with mark_read().
  void take_permit(const Request& request);
  /// After `go`, one of these two tells from when it counts in its service's rate.
  void mark_sent(Request& request, Instant now) { limits_.note_sent(request, now); }
  void mark_never_sent(const Request& request, Instant now) { limits_.note_arrival(request, now); }
  /// One of these two settles a permit.
  void mark_read(const Request& request, Instant now);
  void return_unused(const Request& request);
  /// An upload's body has been passed on whole.
  void mark_uploaded(Request& request);
  /// Its answer has begun. It may go on sending, but holds no permit, and so is no longer an upload.
  void mark_answered(Request& request);
  /// The application has answered it with a 4xx status, here or on a detour.
  void count_rejected(Request request, const Decision& screened);
  /// Counts as in flight what an earlier process let in.
  void occupy(const Request& request) { limits_.count_in_flight(request, 1); }
  /// It is no longer in flight.
  void finish(const Request& request);

  /// Whether all that is asked of the service fits.
  [[nodiscard]] bool has_room(size_t service) const {
    return terms(service).healthy && terms(service).excess_from == kFlooder;
  }
  /// Whether the mesh has no room for all requests of this weight.
  [[nodiscard]] bool is_crowded(size_t service, Weight weight) const {
    return allowance_.overloaded || weight >= terms(service).excess_from;
  }
  /// The gateways that would take a guest, for the service that has fewest.
  [[nodiscard]] size_t hosts() const;
  using IsUsable = std::function<bool(NodeId)>;
  /// For a detour whose host turns out to be stuck.
  std::optional<NodeId> find_other_host(const Request& request, Weight weight, const IsUsable& is_usable) {
    return find_detour(request, weight, random_.uniform(), is_usable);
  }

  /// Decides for one waiting request. False if none is ready.
  bool serve_one(Instant now);
  [[nodiscard]] std::optional<Instant> next_wake(Instant now) const;

  /// Call it for each allowance, and send back what it returns.
  std::optional<Summary> allow(Allowance allowance, Instant now);

  [[nodiscard]] const Counters& counters() const { return counters_; }
  [[nodiscard]] size_t waiting() const { return queue_.size() + overdue_.size() + held_back_.size(); }

 private:
  [[nodiscard]] const Allowance::Service& terms(size_t service) const { return allowance_.terms(service); }
  /// Notes a request. True if far more is being asked of its service than the service's own limits allow.
  bool watch_for_flood(const Request& request, Instant now);
  /// One that is part of such a flood counts only once it has a permit.
  void count_demand(const Request& request, Weight weight, int change);

  /// The free permits that a request of this weight must leave to others.
  [[nodiscard]] int spared_by(Weight weight) const;
  /// When a request of this weight may have a permit that is free, or Instant::max() if none is.
  [[nodiscard]] Instant turn_of(Weight weight, Instant now) const;
  struct Turn {
    Weight weight;  ///< Of the waiter that is next.
    Weight rank;    ///< The weight with which it competes.
    bool newest;    ///< Of that weight.
  };
  /// Needs a waiter.
  [[nodiscard]] Turn next_turn(Instant now) const;
  [[nodiscard]] bool lacks_application(const Request& request) const;
  [[nodiscard]] bool is_excess(const Request& request, Weight weight) const;
  [[nodiscard]] bool lacks_room_for_streams(const Request& request, Weight weight, Instant now) const;
  /// Whether it passes the other light requests, while those are too many.
  [[nodiscard]] bool goes_first(const Request& request, Weight weight, Instant now) const;
  /// Whether lighter requests alone would fill the mesh.
  [[nodiscard]] bool is_hopeless(const Request& request, Weight weight) const;
  /// A detour that is better than the queue, or a queue that is not worth joining.
  [[nodiscard]] std::optional<Decision::Kind> reason_to_turn_away(const Request& request, Weight weight,
                                                                  Instant now) const;
  [[nodiscard]] bool may_leave(const Request& request, Weight weight, Instant now) const;
  /// When a waiting request is sent elsewhere, or refused.
  [[nodiscard]] Instant deadline(const Queue::Waiter& waiter, Instant now) const;
  [[nodiscard]] Instant deadline_of_first(Weight weight, Instant now) const;
  [[nodiscard]] std::optional<NodeId> find_detour(const Request& request, Weight weight, double draw,
                                                  const IsUsable& is_usable = {}) const;

  /// Whether it should be turned away, and not wait for that limit.
  [[nodiscard]] bool gives_up_at(const Limits::Row& limit, const Request& request, Weight weight) const;
  /// For a waiter whose turn it is, and that a limit stops.
  void hold_back(const Limits::Row& limit, Queue::Waiter waiter, Instant now);
  /// When one is served or turned away. `now` must outlive it.
  [[nodiscard]] Lines::Due turn_of_held_back(const Instant& now) const;
  bool serve_overdue(Instant now);
  bool serve_held_back(Instant now);
  bool serve_queue(Instant now);

  /// False if none is free for that weight.
  bool try_take_permit(const Request& request, Weight weight, Instant now);
  /// For one that has just taken its permit.
  void grant(Queue::Waiter waiter, Instant now);
  /// Adds to its histories. True if its client should move.
  bool count_served(const Request& request, Weight weight);
  /// A detour if there is one, unless it is the cap that refuses. Otherwise that refusal.
  Decision turn_away(const Request& request, Weight weight, Decision::Kind refusal, bool is_barred = false);
  /// The same, for one that a limit of its own service, route or source keeps from having a permit.
  Decision bar(const Request& request, Weight weight, Decision::Kind refusal);
  /// Whether the mesh has permits, and more is asked than they allow.
  [[nodiscard]] bool is_cap_full(const Request& request, Weight weight) const;
  /// Only a heavy request's refusal can count against its source.
  Decision refuse(const Request& request, Weight weight, Decision::Kind refusal, bool may_count);

  ShardIndex index_;
  Counts& counts_;
  Weigher weigher_;
  Random random_;
  Allowance allowance_;
  Weight paced_from_ = kHeavy;
  Limits limits_;
  Queue queue_;
  /// Those that fit the mesh, and whose time was up before they could ask for a permit. They go first,
  /// as do those of goes_first().
  Queue overdue_;
  Lines held_back_;
  absl::flat_hash_map<std::uint64_t, SourceId> connections_;
  Strain strain_;

  Summary summary_;
  bool was_idle_ = true;
  Counters& counters_;
};

}  // namespace seawall::admission

// Admission on the requests' path. A shard decides alone, by the gateway's shared counts and the allowance
// that its supervisor last sent. It has no socket or clock: call serve_one() from next_wake().
#pragma once

#include "admission/permits.hpp"
#include "admission/queue.hpp"
#include "admission/strain.hpp"
#include "admission/summary.hpp"

namespace seawall::admission {

/// How many requests should wait under excess demand, so that no lull leaves a permit unused: two deviations
/// of a second's arrivals, and a little for demand that is falling.
double reserve_for(double permits);

class Shard {
 public:
  struct Counters {
    std::uint64_t granted = 0;
    std::uint64_t refused = 0;
    std::uint64_t waited = 0;
    std::uint64_t detoured = 0;
    std::uint64_t moved = 0;
    std::uint64_t shed = 0;
  };

  Shard(ShardIndex index, Counts& counts, const Sources& sources, std::uint64_t seed);

  /// Whether a client that has finished TCP's handshake is worth one of TLS.
  bool admit_connection(SourceId source, bool exempt, Instant now);
  /// A shard numbers its connections upward.
  void open(std::uint64_t connection, SourceId source) { summary_.opened.push_back({connection, source}); }
  void close(std::uint64_t connection) { summary_.closed.push_back(connection); }

  /// Call it once for each request, before any work is spent on it. `lag` is how long work is waiting at
  /// present. If it says `go`, pass its result to request() once the request is ready to be sent.
  Decision screen(const Request& request, Duration lag, Instant now);
  /// Calls back once, now or from serve_one(). After `go`, settle the permit, and call finish().
  void request(const Request& request, Decision screened, OnDecision on_decision, Instant now);
  /// Its last byte has been written. Call it again if bytes had to be sent again, and before abandoned() if
  /// only some were written.
  void sent(PermitId permit, const Endpoint& application, bool on_new_connection, Instant now) {
    permits_.sent(permit, application, on_new_connection, now);
  }
  /// One of these three settles a permit. The answer has begun; none will come; or no byte was sent.
  void answered(PermitId permit, Instant now) { permits_.answered(permit, now); }
  void abandoned(PermitId permit, Instant now) { permits_.abandoned(permit, now); }
  void return_unused(PermitId permit) { permits_.return_unused(permit); }
  /// It is no longer in flight.
  void finish(const Request& request);
  /// For one in flight, when a reload has given its service another index.
  void renumber(Request& request, size_t service);

  /// Whether the ledger should keep an answer of this size, beside its key.
  bool may_store(SourceId source, size_t bytes, Instant now);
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

  /// Decides for one waiting request. False if none is ready.
  bool serve_one(Instant now);
  [[nodiscard]] std::optional<Instant> next_wake(Instant now) const;

  /// Call it for each allowance, and send back what it returns.
  std::optional<Summary> allow(Allowance allowance, Instant now);

  [[nodiscard]] const Counters& counters() const { return counters_; }
  [[nodiscard]] size_t waiting() const { return queue_.size() + overdue_.size(); }

 private:
  Usage& usage_of(SourceId source);
  Weight charge(SourceId source, Resource resource, float cost, Instant now);
  [[nodiscard]] const Allowance::Service& terms(size_t service) const;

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
  /// What keeps a request from running here, even with a permit.
  [[nodiscard]] std::optional<Decision::Kind> obstacle(const Request& request) const;
  [[nodiscard]] bool has_place(Counts::Gauge gauge, SourceId source, double places) const;
  void count_place(Counts::Gauge gauge, SourceId source, int change);
  [[nodiscard]] bool is_excess(const Request& request, Weight weight) const;
  /// Whether lighter requests alone would fill the mesh.
  [[nodiscard]] bool is_hopeless(const Request& request, Weight weight) const;
  /// An obstacle, a detour that is better than the queue, or a queue that is not worth joining.
  [[nodiscard]] std::optional<Decision::Kind> reason_to_turn_away(const Request& request, Weight weight,
                                                                  Instant now) const;
  [[nodiscard]] bool may_leave(const Request& request, Weight weight, Instant now) const;
  /// When a waiting request is sent elsewhere, or refused.
  [[nodiscard]] Instant deadline(const Queue::Waiter& waiter, Instant now) const;
  [[nodiscard]] std::optional<NodeId> find_detour(const Request& request, Weight weight, double draw) const;

  std::optional<PermitId> take_permit(const Request& request, Weight weight, Instant now);
  Decision grant(const Request& request, Weight weight, PermitId permit, Instant now);
  /// Adds to its source's history. True if its client should move.
  bool count_served(const Request& request);
  /// A detour if there is one, unless the reason is `over_cap`. Otherwise that refusal.
  Decision turn_away(const Request& request, Weight weight, Decision::Kind refusal);
  Decision refuse(const Request& request, Weight weight, Decision::Kind refusal);

  ShardIndex index_;
  Counts& counts_;
  Sources sources_;
  Random random_;
  Allowance allowance_;
  Permits permits_;
  Queue queue_;
  /// Those that fit the mesh, and whose time was up before they could ask for a permit. They go first.
  Queue overdue_;
  absl::flat_hash_map<std::pair<Counts::Gauge, SourceId>, int> places_;  ///< In flight at this shard.
  Strain strain_;

  Summary summary_;
  absl::flat_hash_map<SourceId, Usage> usage_;
  Usage unlisted_;
  bool was_idle_ = true;
  Counters counters_;
};

}  // namespace seawall::admission

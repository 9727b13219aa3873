// Admission on the requests' path. A shard decides alone, within the allowance that its supervisor last gave
// it. It has no socket or clock: call serve_one() from next_wake(), and summarize() each tick.
#pragma once

#include "admission/limits.hpp"
#include "admission/permit_pool.hpp"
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

  Shard(const Sources& sources, std::uint64_t seed) : sources_(sources), random_(seed) {}

  /// Whether a client that has finished TCP's handshake is worth one of TLS.
  bool admit_connection(SourceId source, bool exempt, Instant now);
  void note_handshake_lag(Duration lag) { strain_.note_handshake_lag(lag); }
  void note_input_lag(Duration lag) { strain_.note_input_lag(lag); }

  /// Call it once for each request, before any work is spent on it. `lag` is how long work is waiting at
  /// present. If it says `go`, pass its result to request() once the request is ready to be sent.
  Decision screen(const Request& request, Duration lag, Instant now);
  /// Calls back once, now or from serve_one(). After `go`, call mark_read() or return_unused(), and finish().
  void request(const Request& request, Decision screened, OnDecision on_decision, Instant now);
  /// Takes one whether or not it is free. Follow it with mark_read().
  void take_permit(const Request& request);
  void mark_read(const Request& request, Instant now);
  void return_unused(const Request& request);
  /// An upload's body has been passed on whole.
  void mark_uploaded(Request& request);
  /// It is no longer in flight.
  void finish(const Request& request);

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

  Summary summarize(Instant now);
  void allow(Allowance allowance);

  [[nodiscard]] const Counters& counters() const { return counters_; }
  [[nodiscard]] size_t waiting() const;
  [[nodiscard]] std::uint32_t unread() const { return pool_.unread(); }

 private:
  /// A service, and one of its routes or sources or none.
  using Line = std::pair<size_t, std::optional<std::uint64_t>>;

  struct ServiceState {
    Slots in_flight;
    Bucket rate;
    std::uint32_t unread = 0;
    std::uint32_t unread_lasting = 0;
  };

  Usage& usage_of(SourceId source);
  Weight charge(SourceId source, Resource resource, float cost, Instant now);
  [[nodiscard]] const Allowance::Service& terms(size_t service) const;
  ServiceState& state(size_t service);

  [[nodiscard]] std::uint32_t permits(Instant now) const;
  [[nodiscard]] std::uint32_t permits_for(Weight weight, Instant now) const;
  /// When a request of this weight may have a permit that is free, or Instant::max() if none is.
  [[nodiscard]] Instant turn_of(Weight weight, Instant now) const;
  /// The weight whose turn is next, and when. Needs a waiter.
  [[nodiscard]] std::pair<Weight, Instant> next_turn(Instant now) const;
  /// What keeps a request from running here, even with a permit.
  std::optional<Decision::Kind> obstacle(const Request& request);
  [[nodiscard]] bool is_excess(const Request& request, Weight weight) const;
  /// An obstacle, or a queue that is not worth joining.
  std::optional<Decision::Kind> reason_to_turn_away(const Request& request, Weight weight, Instant now);
  /// When a waiting request is sent elsewhere, or refused.
  [[nodiscard]] Instant deadline(const Queue::Waiter& waiter, Instant now) const;
  [[nodiscard]] std::optional<NodeId> find_detour(const Request& request, Weight weight, double draw) const;

  /// Whether a request that may stay unread for long leaves enough permits to those that will not.
  [[nodiscard]] bool leaves_permits(const Request& request) const;
  [[nodiscard]] bool is_route_full(const Request& request) const;
  /// Whether its source's unfinished uploads hold all the permits that others can do without.
  [[nodiscard]] bool is_one_upload_too_many(const Request& request) const;
  /// The most that one service may have unread.
  [[nodiscard]] double most_unread() const;
  /// Whether so many of a service's unread requests leave too little of that to its others.
  [[nodiscard]] bool crowd_out(std::uint32_t unread, size_t service) const;
  /// For a waiter whose turn it is.
  void serve(Queue::Waiter waiter, Instant now);
  /// When it is served or turned away.
  [[nodiscard]] Instant turn_of_held_back(const Queue::Waiter& waiter, Instant now) const;
  void count_as_read(const Request& request);

  Decision grant(const Request& request, Weight weight, Instant now);
  /// Adds to its source's history. True if its client should move.
  bool count_served(const Request& request);
  /// A detour if there is one, and otherwise that refusal.
  Decision turn_away(const Request& request, Weight weight, Decision::Kind refusal);
  Decision refuse(const Request& request, Weight weight, Decision::Kind refusal);

  const Sources& sources_;
  Random random_;
  Allowance allowance_;
  PermitPool pool_;
  Instant paced_until_;
  Queue queue_;
  /// Those that fit the mesh, and whose time was up before they could ask for a permit. They go first.
  std::deque<Queue::Waiter> overdue_;
  /// Those that had their turn, and would not leave enough permits. A route that is full has a line of its
  /// own, and so has a source with too many uploads.
  std::map<Line, std::deque<Queue::Waiter>> held_back_;
  absl::flat_hash_map<Line, std::uint32_t> unread_by_route_;
  Slots unread_lasting_;
  std::vector<ServiceState> services_;
  Slots uploads_;
  Slots unfinished_uploads_;
  Bucket ledger_;
  Strain strain_;

  Summary summary_;
  absl::flat_hash_map<SourceId, Usage> usage_;
  Usage unlisted_;
  Counters counters_;
};

}  // namespace seawall::admission

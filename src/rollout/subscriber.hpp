// The receiving end of feeds. It puts pages together and hands on each version once, whole and in order.
// Stored versions never change, so it can listen to several feeds at once and take whichever is first. It
// takes nothing that continues another store's log, and nothing from a leader whose successor it has heard.
#pragma once

#include <map>

#include "rollout/protocol.hpp"
#include "rollout/wire.pb.h"

namespace seawall::rollout {

class Subscriber {
 public:
  /// The version after the last one, or a later snapshot, if this page completes it. Otherwise null.
  DeltaPtr handle_page(NodeId from, wire::Page page);

  /// From now on takes only a snapshot, of received() or a later version.
  void start_afresh() {
    awaits_snapshot_ = true;
    ++fresh_starts_;
  }
  /// For Ask::fresh_start.
  [[nodiscard]] std::uint64_t fresh_start() const { return awaits_snapshot_ ? fresh_starts_ : 0; }

  /// Notes a leader's term. False if a later one has been heard.
  [[nodiscard]] bool heeds(store::Term leader);

  /// Takes an answer in which the controllers vouch.
  void compare_with(const wire::Answer& answer) {
    follows_proof_ = !answer.is_unproven();
    is_proven_ |= !answer.is_unproven() && received_.value >= answer.released();
  }
  void set_proven(bool is_proven) { is_proven_ = is_proven; }
  /// See Ask::is_unproven.
  [[nodiscard]] bool is_proven() const { return is_proven_; }
  /// Whether the last such answer came from a store that was fit to give a backup.
  [[nodiscard]] bool follows_proof() const { return follows_proof_; }

  [[nodiscard]] Version received() const { return received_; }
  /// That wrote it.
  [[nodiscard]] store::Term term() const { return term_; }
  [[nodiscard]] std::uint64_t pages_taken() const { return pages_taken_; }

 private:
  Version received_;
  store::Term term_;
  store::Term leader_;
  bool awaits_snapshot_ = false;
  bool is_proven_ = false;
  bool follows_proof_ = false;
  std::uint64_t fresh_starts_ = 0;
  std::uint64_t pages_taken_ = 0;
  std::map<NodeId, Delta> incomplete_;
};

/// An Ask with its run and time filled in.
wire::Ask make_ask(const mesh::Mesh& mesh, Instant now);
/// When the Ask that this answers was sent. Nothing if the sender does not vouch, or answers an earlier run.
std::optional<Instant> asked_at(const wire::Answer& answer, const mesh::Mesh& mesh);
/// An Answer that vouches to the sender of `ask`.
wire::Answer vouch_for(const wire::Ask& ask);

template <class Message>
void send_lease_datagram(mesh::Mesh& mesh, NodeId to, const Message& message) {
  mesh.send_datagram(to, mesh::Topic::lease, as_bytes(encode(message)));
}

}  // namespace seawall::rollout

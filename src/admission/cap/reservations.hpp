// Keeps the gateways' home shares within the cap while their copies of mesh.toml differ.
//
// A gateway that has just been added cannot talk to a sibling that does not know it yet, nor tell that one
// from a dead one. But its clients come through sites that know both. So every gateway reserves its part of
// the cap at every node that will listen, and takes up only what they all say that the others have left. A
// node records a reservation before it replies, so of two gateways at least one learns of the other.
//
// When one gateway replaces another, no node knows both. So nodes also pass on the reservations that they
// hear.
#pragma once

#include <map>

#include "admission/cap.pb.h"
#include "admission/cap/lease_terms.hpp"

namespace seawall::admission {

/// By then a gateway that hears no other node has no request left waiting.
constexpr Duration kReservationMemory = 15s;

bool is_sane(const Reservation& reservation);

/// The reservations that one node has heard. A silent gateway keeps its reservation for as long as it is in
/// `config`.
class ReservationBook {
 public:
  Attestation handle(NodeId from, const Reservation& reservation, const config::MeshConfig& config,
                     Instant now);

  /// A sibling is using that gateway's reservation, which counts as hearing it.
  void note_inherited(NodeId gateway, Instant now);

  /// Of the gateways in `config` that it has heard lately.
  [[nodiscard]] Hearsay hearsay(const config::MeshConfig& config, Instant now) const;
  /// Takes another node's word for the gateways that are not in `config`.
  void handle(const Hearsay& hearsay, const config::MeshConfig& config, Instant now);

 private:
  struct Entry {
    Reservation reservation;
    Instant heard;
    std::optional<Instant> replaced;
  };
  /// A reservation that has been replaced stays until what was sent under it has lapsed.
  std::multimap<NodeId, Entry> entries_;
};

/// How much of its reservation one gateway may use.
class Allotment {
 public:
  Allotment(NodeId self, const config::MeshConfig& config) : self_(self) { reconfigure(config); }
  void reconfigure(const config::MeshConfig& config);

  /// Reserves its home or, if they are more, the permits that unread requests hold.
  void reserve(std::uint32_t unread);

  void handle(NodeId from, const Attestation& attestation, Instant now);
  /// Call it after any of those, and every tick.
  void review(Instant now);

  [[nodiscard]] const Reservation& reservation() const { return reservation_; }
  [[nodiscard]] std::uint32_t permits() const { return permits_; }
  [[nodiscard]] bool is_whole() const { return permits_ == home_; }
  /// Whether some node says that the reservations add up to more than the cap.
  [[nodiscard]] bool is_disputed() const { return disputed_; }

 private:
  struct Heard {
    double others_part = 0;
    Instant at;
  };

  NodeId self_;
  Reservation reservation_;
  std::uint32_t cap_ = 0;
  std::uint32_t home_ = 0;
  std::uint32_t unread_ = 0;
  bool has_siblings_ = false;
  std::map<NodeId, Heard> heard_;
  Instant attested_until_;

  std::uint32_t permits_ = 0;
  Instant changed_at_;
  std::uint32_t kept_ = 0;  ///< Held for so long that any rival came later, and must be the one to wait.
  bool disputed_ = false;
};

}  // namespace seawall::admission

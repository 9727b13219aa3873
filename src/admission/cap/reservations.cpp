#include "admission/cap/reservations.hpp"

#include <algorithm>
#include <array>
#include <cmath>

namespace seawall::admission {

bool is_sane(const Reservation& reservation) {
  return reservation.part() >= 0 && reservation.part() <= 1;
}

Attestation ReservationBook::handle(NodeId from, const Reservation& reservation,
                                    const config::MeshConfig& config, Instant now) {
  std::erase_if(entries_, [&](const auto& item) {
    const auto& [id, entry] = item;
    if (id != from) return now - entry.heard > kReservationMemory && config.find_gateway(id) == nullptr;
    const bool repeated =
        entry.reservation.origin() == reservation.origin() && entry.reservation.part() <= reservation.part();
    return repeated || (entry.replaced && now - *entry.replaced > std::max(kStartDelay, kGrantCools));
  });
  // An origin may have another name in this node's file than in a gateway's.
  const auto names = [&](NodeId id, const Reservation& of) {
    const config::Gateway* gateway = config.find_gateway(id);
    return std::array<std::string_view, 2>{of.origin(), gateway != nullptr ? gateway->origin : of.origin()};
  };
  const auto own_names = names(from, reservation);
  std::map<NodeId, double> parts;
  for (auto& [id, entry] : entries_) {
    if (id == from) {
      entry.replaced = entry.replaced.value_or(now);
    } else if (std::ranges::find_first_of(own_names, names(id, entry.reservation)) != own_names.end()) {
      parts[id] = std::max(parts[id], entry.reservation.part());
    }
  }
  entries_.emplace(from, Entry{reservation, now});

  Attestation attestation;
  attestation.set_part(reservation.part());
  for (const auto& [id, part] : parts) attestation.set_others_part(attestation.others_part() + part);
  return attestation;
}

void ReservationBook::note_inherited(NodeId gateway, Instant now) {
  for (auto& [id, entry] : entries_) {
    if (id == gateway) entry.heard = now;
  }
}

Hearsay ReservationBook::hearsay(const config::MeshConfig& config, Instant now) const {
  constexpr Duration kLately = 3s;
  Hearsay hearsay;
  for (const auto& [id, entry] : entries_) {
    if (!entry.replaced && now - entry.heard < kLately && config.find_gateway(id) != nullptr)
      (*hearsay.mutable_reservations())[id.value] = entry.reservation;
  }
  return hearsay;
}

void ReservationBook::handle(const Hearsay& hearsay, const config::MeshConfig& config, Instant now) {
  for (const auto& [id, reservation] : hearsay.reservations()) {
    if (config.find_gateway(NodeId{id}) == nullptr && is_sane(reservation))
      handle(NodeId{id}, reservation, config, now);
  }
}

void Allotment::reconfigure(const config::MeshConfig& config) {
  const config::Origin& origin = *config.find_origin(config.find_gateway(self_)->origin);
  cap_ = origin.cap_rps;
  home_ = home_share(origin, self_);
  has_siblings_ = origin.gateways.size() > 1;
  const double part = static_cast<double>(home_) / cap_;
  if (origin.name != reservation_.origin()) kept_ = permits_ = 0;
  // A larger reservation counts only where it has been recorded.
  if (origin.name != reservation_.origin() || part > reservation_.part()) heard_.clear();
  reservation_.set_origin(origin.name);
  reserve(unread_);
}

void Allotment::reserve(std::uint32_t unread) {
  unread_ = unread;
  reservation_.set_part(static_cast<double>(std::clamp(unread, home_, cap_)) / cap_);
}

void Allotment::handle(NodeId from, const Attestation& attestation, Instant now) {
  if (attestation.part() == reservation_.part() && attestation.others_part() >= 0) {
    heard_[from] = {attestation.others_part(), now};
    attested_until_ = now + kReservationMemory - 2 * kStartDelay;
  }
}

void Allotment::review(Instant now) {
  constexpr double kRounding = 1e-6;
  std::erase_if(heard_, [&](const auto& item) { return now - item.second.at > kReservationMemory; });
  double others_part = 0;
  for (const auto& [id, heard] : heard_) others_part = std::max(others_part, heard.others_part);
  const auto room = static_cast<std::uint32_t>(std::max(0.0, cap_ * (1 - others_part) + kRounding));
  disputed_ = room < home_;

  if (now - changed_at_ >= kStartDelay) kept_ = permits_;
  kept_ = now < attested_until_ ? std::min(kept_, home_) : 0;  // the nodes may have forgotten it
  const bool attested = !heard_.empty() && now < attested_until_;
  const std::uint32_t permits = attested ? std::clamp(room, kept_, home_) : has_siblings_ ? kept_ : home_;
  if (std::exchange(permits_, permits) != permits || !attested) changed_at_ = now;
}

}  // namespace seawall::admission

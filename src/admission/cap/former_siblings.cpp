#include "admission/cap/former_siblings.hpp"

#include "admission/summary.hpp"

namespace seawall::admission {

std::uint32_t FormerSiblings::left_behind(const std::set<NodeId>& siblings) const {
  std::uint32_t unread = 0;
  std::uint32_t staying = 1;
  for (const auto& [id, sibling] : siblings_) siblings.contains(id) ? ++staying : unread += sibling.kept;
  return (unread + staying - 1) / staying;
}

std::uint32_t FormerSiblings::review(const config::MeshConfig& config, const LeaseTerms& terms,
                                     const Witness& witness, const Allotment& allotment, Instant now) {
  const config::Origin& origin = *config.find_origin(config.find_gateway(self_)->origin);
  const bool has_moved = origin.name != origin_ && config.find_origin(origin_) != nullptr;
  origin_ = origin.name;
  if (const std::uint32_t unread = has_moved ? 0 : left_behind(terms.siblings)) {
    owed_ += unread;
    due_ = now + kStartDelay - kTickPeriod;  // just before the share can grow
  }
  std::erase_if(siblings_, [&](const auto& entry) { return !terms.siblings.contains(entry.first); });
  for (const NodeId id : terms.siblings) {
    Sibling& sibling = siblings_[id];
    // One that died before a reload made its last bequest on the earlier terms.
    if (witness.bequest_of(id, sibling.terms) == 0)
      sibling = {.terms = terms.hash, .home = home_share(origin, id), .heirs = terms.siblings.size()};
    sibling.kept =
        sibling.home - std::min(sibling.home, witness.bequest_of(id, sibling.terms) * sibling.heirs);
  }
  if (owed_ == 0) permits_ = allotment.permits();
  // While their reservations last they may still be sending, and nobody else has those permits.
  const bool is_released = allotment.is_whole() || allotment.permits() > permits_;
  return now >= due_ && is_released ? std::exchange(owed_, 0) : 0;
}

}  // namespace seawall::admission

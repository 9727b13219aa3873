#include "steering/controller/witnesses.hpp"

namespace seawall::steering {

Witnesses::Witnesses(const nlohmann::json& stored, store::Epoch epoch, store::Term term)
    : epoch_(epoch), term_(term), vouched_(term) {
  if (stored.is_null()) return;
  has_had_sites_ = stored.value("has_had_sites", false);
  const bool has_restarted = stored.value("resumed_ms", std::uint64_t{}) != epoch.resumed_ms;
  awaited_ = has_restarted ? term : store::Term{stored.value("awaited_in_term", std::uint64_t{})};
  if (awaited_.value != 0) vouched_ = {stored.value("vouched_in_term", term.value - 1)};
}

void Witnesses::save(nlohmann::json& stored) const {
  stored["has_had_sites"] = has_had_sites_;
  stored["resumed_ms"] = epoch_.resumed_ms;
  stored["awaited_in_term"] = awaited_.value;
  stored["vouched_in_term"] = vouched_.value;
}

bool Witnesses::hear(const std::string& site, const wire::Orders& orders, const Layout& layout,
                     store::Term accepted) {
  const auto before = std::pair(awaited_, has_had_sites_);
  const bool has_orders = orders.generation() != 0 && are_for(orders, site);
  heard_[site] |= has_orders && orders.first_term() <= std::max(vouched_, accepted).value;
  if (accepted >= awaited_ || are_enough(layout)) {
    awaited_ = {};
    vouched_ = term_;
    has_had_sites_ |= has_orders;
  }
  return before != std::pair(awaited_, has_had_sites_);
}

bool Witnesses::has_heard_all(const Layout& layout) const {
  return std::ranges::all_of(layout.sites,
                             [&](const Layout::Site& site) { return heard_.contains(site.name); });
}

bool Witnesses::are_enough(const Layout& layout) const {
  const size_t witnesses = std::ranges::count_if(layout.sites, [&](const Layout::Site& site) {
    return heard_.contains(site.name) && heard_.at(site.name);
  });
  if (2 * witnesses > layout.sites.size()) return true;
  // The others may be new.
  const bool was_just_forced = epoch_.replaces_another() && vouched_.value < epoch_.founded_ms;
  return !was_just_forced && has_heard_all(layout) && (witnesses > 0 || !has_had_sites_);
}

}  // namespace seawall::steering

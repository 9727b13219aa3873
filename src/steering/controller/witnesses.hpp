// Whether the sites have vouched for the stored plan since the store last started from a disk, which may have
// been old. Until then an export could replace a better one.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "steering/layout.hpp"
#include "steering/wire.hpp"
#include "store/store.hpp"

namespace seawall::steering {

class Witnesses {
 public:
  /// `stored` is steering's state, or null if there is none yet.
  Witnesses(const nlohmann::json& stored, store::Epoch epoch, store::Term term);
  void save(nlohmann::json& stored) const;

  /// Takes the orders that a site holds, and the last term in which an operator `accepted` or imported the
  /// plan. Returns whether there is news to save.
  [[nodiscard]] bool hear(const std::string& site, const wire::Orders& orders, const Layout& layout,
                          store::Term accepted);

  /// The term since which their word has been lacking. Otherwise zero.
  [[nodiscard]] store::Term awaited() const { return awaited_; }
  [[nodiscard]] bool has_heard_all(const Layout& layout) const;

 private:
  [[nodiscard]] bool are_enough(const Layout& layout) const;

  store::Epoch epoch_;
  store::Term term_;
  store::Term awaited_;
  store::Term vouched_;  // The last term in which the plan was trusted.
  bool has_had_sites_ = false;
  std::map<std::string, bool> heard_;  // Whether that site has had orders since that term, or longer.
};

}  // namespace seawall::steering

// A run is judged in parts, one for each machine that ran clients. This gives each part the records that it
// needs: all about its own clients, wherever that was recorded, and the little that concerns everyone.
#pragma once

#include <functional>

#include "lab/checks/demand.hpp"
#include "lab/history/history.hpp"

namespace seawall::lab::checks {

/// Deals out one machine's records.
class Dealer {
 public:
  using Give = std::function<void(int part, const history::Record& record)>;

  Dealer(const history::Setup& setup, Give give)
      : parts_(setup.witnesses),
        machine_(setup.machine),
        give_(std::move(give)),
        demand_(setup.origins.size()) {}

  void add(const history::Record& record);
  /// Call it after the last.
  void finish();

 private:
  void add_receipt(const history::Record& record);
  void give_to(std::uint64_t number, const history::Record& record) {
    give_(static_cast<int>(number % parts_), record);
  }
  void give_to_all(const history::Record& record);

  int parts_;
  int machine_;
  Give give_;
  DemandCounter demand_;
};

}  // namespace seawall::lab::checks

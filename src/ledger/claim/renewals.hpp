// The claims that requests hold. Voters forget an attempt a retention after its last change, so one whose
// request takes long is renewed until it is settled.
#pragma once

#include <boost/intrusive/list.hpp>
#include <utility>

#include "ledger/claim/ticket.hpp"

namespace seawall::ledger {

class Renewals {
 public:
  /// It leaves when it is unlinked or destroyed.
  struct Entry
      : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    const Ticket* ticket = nullptr;
    bool is_old = false;
  };

  void add(Entry& entry, const Ticket& ticket) {
    entry.ticket = &ticket;
    entries_.push_back(entry);
  }

  /// Call it every kRenewalPeriod. It gives `renew` the tickets that were already there the last time.
  void tick(const auto& renew) {
    for (Entry& entry : entries_) {
      if (std::exchange(entry.is_old, true)) renew(*entry.ticket);
    }
  }

 private:
  boost::intrusive::list<Entry, boost::intrusive::constant_time_size<false>> entries_;
};

}  // namespace seawall::ledger

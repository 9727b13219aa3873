// Requests that found no permit free, in the order in which they will be served.
//
// Within a lane that order is first come, first served. Taking turns by address would give a merchant, or a
// hundred clients behind one address, no more than one idle client gets. Instead, whatever a source has
// waiting beyond a twentieth of the share moves to a later lane.
//
// A passing burst is waited out, in order. Under lasting overload a long queue would make every answer late,
// so requests that are late already stand by for a lull, and are refused sooner.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <functional>
#include <optional>

#include "admission/outlook.hpp"
#include "admission/standing.hpp"
#include "base/address.hpp"
#include "base/time.hpp"

namespace seawall::admission {

using OnPermit = std::function<void(bool granted)>;

class WaitingRoom {
 public:
  /// False if the request's lane is full; `on_permit` is then left alone.
  bool enter(const IpAddress& source, Standing standing, OnPermit& on_permit, std::uint32_t share,
             Outlook outlook, Instant now);

  /// Each returns an empty function if there is no such request.
  OnPermit pop_next(Outlook outlook, Instant now);
  OnPermit pop_suspect() { return pop(suspects); }
  OnPermit pop_overdue(Outlook outlook, Instant now);

  [[nodiscard]] std::optional<Instant> next_overdue(Outlook outlook) const;
  [[nodiscard]] size_t suspect_count() const { return lanes_[suspects].size(); }
  /// Without suspects.
  [[nodiscard]] size_t count() const {
    return lanes_[standby].size() + lanes_[established].size() + lanes_[fresh].size() +
           lanes_[surplus].size();
  }

 private:
  enum Lane : std::uint8_t { standby, established, fresh, surplus, suspects };

  struct Waiter {
    IpAddress source;
    Instant since;
    OnPermit on_permit;
  };

  static Duration longest_wait(Lane lane, Outlook outlook);
  OnPermit pop(Lane lane);
  [[nodiscard]] Instant deadline(Lane lane, Outlook outlook) const;
  [[nodiscard]] bool has_waited(Lane lane, Duration span, Instant now) const;

  std::array<std::deque<Waiter>, 5> lanes_;
  unsigned turn_ = 0;
  absl::flat_hash_map<IpAddress, std::uint32_t> in_front_lanes_;
};

}  // namespace seawall::admission

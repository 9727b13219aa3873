// The key of the latest request to each path that the application carried out. A claim's note names it, so
// that an export which lacks it is known to be too old, or to lack this origin or that path.
#pragma once

#include <absl/hash/hash.h>

#include <array>
#include <string>

#include "base/time.hpp"
#include "ledger/request.hpp"

namespace seawall::ledger {

class Successes {
 public:
  struct Request {
    std::uint64_t path = 0;
    std::string key;
  };

  static std::uint64_t path_of(const KeyedRequest& request) {
    const std::string_view path = request.target.substr(0, request.target.find('?'));
    return absl::HashOf(request.service, request.method, path);
  }

  void add(Request request, Instant now) {
    Slot& slot = slots_[request.path % slots_.size()];
    slot = {std::move(request), now};
  }

  /// Empty if none is known since then.
  [[nodiscard]] std::string_view latest(std::uint64_t path, Instant since) const {
    const Slot& slot = slots_[path % slots_.size()];
    return slot.request.path == path && slot.at >= since ? slot.request.key : std::string_view();
  }

 private:
  struct Slot {
    Request request;
    Instant at;
  };

  std::array<Slot, 1024> slots_;  ///< Paths are the clients' choice, so one may displace another.
};

}  // namespace seawall::ledger

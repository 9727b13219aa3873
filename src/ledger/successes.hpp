// The key of the latest request to each path that the application carried out. A claim's note names it, so
// that an export which lacks it is known to be too old, or to lack this origin or that path. A few successes
// of every age are kept too: an export that has none from after a loss is older than that.
#pragma once

#include <absl/hash/hash.h>

#include <array>
#include <map>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "ledger/attempt.hpp"
#include "ledger/request.hpp"

namespace seawall::ledger {

class Successes {
 public:
  struct Request {
    std::uint64_t path = 0;
    std::string key;
    std::string service;
    Instant began;
  };

  struct Sample {
    Request request;
    Attempt attempt;
    Instant ended;
  };
  using Samples = std::map<std::string, std::vector<Sample>>;  ///< By service, oldest first.

  static std::uint64_t path_of(const KeyedRequest& request) {
    const std::string_view path = request.target.substr(0, request.target.find('?'));
    return absl::HashOf(request.service, request.method, path);
  }

  void add(Request request, const Attempt& attempt, Instant now) {
    std::vector<Sample>& samples = samples_[request.service];
    if (samples.empty() || request.began - samples.back().request.began >= kSampleGap) {
      samples.push_back({request, attempt, now});
      thin_out(samples, now);
    }
    Slot& slot = slots_[request.path % slots_.size()];
    slot = {std::move(request), now};
  }

  /// Empty if none is known since then.
  [[nodiscard]] std::string_view latest(std::uint64_t path, Instant since) const {
    const Slot& slot = slots_[path % slots_.size()];
    return slot.request.path == path && slot.at >= since ? slot.request.key : std::string_view();
  }

  [[nodiscard]] const Samples& samples() const { return samples_; }

 private:
  static constexpr Duration kSampleGap = 250ms;

  /// The gaps grow with age, to a quarter of it, so a year of them is under 200.
  static void thin_out(std::vector<Sample>& samples, Instant now) {
    for (size_t i = 1; i + 1 < samples.size(); ++i) {
      if (4 * (samples[i + 1].ended - samples[i - 1].ended) < now - samples[i + 1].ended)
        samples.erase(samples.begin() + i);
    }
  }

  struct Slot {
    Request request;
    Instant at;
  };

  Samples samples_;
  std::array<Slot, 1024> slots_;  ///< Paths are the clients' choice, so one may displace another.
};

}  // namespace seawall::ledger

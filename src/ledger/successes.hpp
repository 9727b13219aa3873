// The key of the latest request to each path that the application carried out. A claim's note names it, so
// that an export which lacks it is known to be too old, or to lack this origin or that path. A few successes
// of every age are kept too: an export that has none from after a loss is older than that.
#pragma once

#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "ledger/attempt.hpp"
#include "ledger/request.hpp"

namespace seawall::ledger {

class Successes {
 public:
  struct PathHash {
    std::uint64_t exact = 0;
    std::uint64_t without_ids = 0;  ///< Any segment with a digit is taken for one.
  };

  struct Request {
    PathHash path;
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

  static PathHash path_of(const KeyedRequest& request) {
    const std::string_view path = request.target.substr(0, request.target.find('?'));
    std::uint64_t without_ids = absl::HashOf(request.service, request.method);
    for (const auto part : std::views::split(path, '/')) {
      const std::string_view segment(part.begin(), part.end());
      const bool is_id = std::ranges::any_of(segment, absl::ascii_isdigit);
      without_ids = absl::HashOf(without_ids, is_id ? std::string_view() : segment);
    }
    return {absl::HashOf(request.service, request.method, path), without_ids};
  }

  void add(Request request, const Attempt& attempt, Instant now) {
    std::vector<Sample>& samples = samples_[request.service];
    if (samples.empty() || request.began - samples.back().request.began >= kSampleGap) {
      samples.push_back({request, attempt, now});
      thin_out(samples, now);
    }
    exact_[request.path.exact % kSlots] = {request.path.exact, request.key, now};
    without_ids_[request.path.without_ids % kSlots] = {request.path.without_ids, std::move(request.key), now};
  }

  /// At that path, or else at one that differs only in ids. Empty if none is known since then.
  [[nodiscard]] std::string_view latest(PathHash path, Instant since) const {
    const std::string_view key = find(exact_, path.exact, since);
    return key.empty() ? find(without_ids_, path.without_ids, since) : key;
  }

  [[nodiscard]] const Samples& samples() const { return samples_; }

 private:
  static constexpr Duration kSampleGap = 250ms;
  static constexpr size_t kSlots = 1024;

  /// The gaps grow with age, to a quarter of it, so a year of them is under 200.
  static void thin_out(std::vector<Sample>& samples, Instant now) {
    for (size_t i = 1; i + 1 < samples.size(); ++i) {
      if (4 * (samples[i + 1].ended - samples[i - 1].ended) < now - samples[i + 1].ended)
        samples.erase(samples.begin() + i);
    }
  }

  struct Slot {
    std::uint64_t hash = 0;
    std::string key;
    Instant at;
  };
  using Slots = std::array<Slot, kSlots>;  ///< Paths are the clients' choice, so one may displace another.

  static std::string_view find(const Slots& slots, std::uint64_t hash, Instant since) {
    const Slot& slot = slots[hash % kSlots];
    return slot.hash == hash && slot.at >= since ? slot.key : std::string_view();
  }

  Samples samples_;
  Slots exact_;
  Slots without_ids_;
};

}  // namespace seawall::ledger

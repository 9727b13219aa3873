// The key of the latest request to each path that the application carried out. A claim's note names it, so
// that an export which lacks it is known to be too old, or to lack this origin or that path. A few successes
// of every age are kept too: an export that has none from after a loss is older than that.
#pragma once

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <array>
#include <map>
#include <string>
#include <vector>

#include "base/random.hpp"
#include "base/time.hpp"
#include "ledger/attempt.hpp"
#include "ledger/keyring.hpp"

namespace seawall::ledger {

class Successes {
 public:
  /// Of a service, method and path. Every gateway has the same.
  using PathHash = std::uint64_t;

  struct Request {
    PathHash path = 0;
    std::string key;
    std::string service;
    Instant began;
    Key hash{};  ///< Of the key, with its service and account.
  };

  struct Sample {
    Request request;
    Attempt attempt;
    Instant ended;
  };
  using Samples = std::map<std::string, std::vector<Sample>>;  ///< By service, oldest first.

  static PathHash path_of(const KeyedRequest& request) {
    const std::string_view path = request.target.substr(0, request.target.find('?'));
    return stable_hash(fmt::format("{} {} {}", request.service, request.method, path));
  }

  void add(Request request, const Attempt& attempt, Instant now) {
    std::vector<Sample>& samples = samples_[request.service];
    if (samples.empty() || request.began - samples.back().request.began >= kSampleGap) {
      samples.push_back({request, attempt, now});
      thin_out(samples, now);
    }
    by_service_[request.service] =
        by_path_[request.path % kSlots] = {request.path, std::move(request.key), request.hash, now};
  }

  /// The latest success since then at that request's path, or else in its service.
  [[nodiscard]] Keyring::Precedent precedent_of(const KeyedRequest& request, Instant since) const {
    const PathHash path = path_of(request);
    const Slot& slot = by_path_[path % kSlots];
    if (slot.path == path && slot.at >= since) return slot.as_precedent_at(path);
    const auto other = by_service_.find(request.service);
    if (other == by_service_.end() || other->second.at < since) return {path};
    return other->second.as_precedent_at(path);
  }

  [[nodiscard]] const Samples& samples() const { return samples_; }

 private:
  static constexpr Duration kSampleGap = 250ms;
  static constexpr size_t kSlots = 1024;
  static constexpr size_t kPriorHashBytes = 8;

  /// The gaps grow with age, to a quarter of it, so a year of them is under 200.
  static void thin_out(std::vector<Sample>& samples, Instant now) {
    for (size_t i = 1; i + 1 < samples.size(); ++i) {
      if (4 * (samples[i + 1].ended - samples[i - 1].ended) < now - samples[i + 1].ended)
        samples.erase(samples.begin() + i);
    }
  }

  struct Slot {
    PathHash path = 0;
    std::string key;
    Key hash{};
    Instant at;

    [[nodiscard]] Keyring::Precedent as_precedent_at(PathHash later) const {
      return {later, key, absl::BytesToHexString(std::string(as_text(hash)).substr(0, kPriorHashBytes)),
              path == later};
    }
  };

  Samples samples_;
  std::array<Slot, kSlots> by_path_;  ///< Paths are the clients' choice, so one may displace another.
  std::map<std::string, Slot, std::less<>> by_service_;
};

}  // namespace seawall::ledger

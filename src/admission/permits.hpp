// One shard's permits, each from its grant until it is settled when its request was read.
//
// A request counts as read at its answer, less an allowance, and never before a probe says so. A late one has
// no allowance. So a permit can begin to cool while its answer is awaited, and be taken back.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "admission/counts.hpp"
#include "admission/reading.hpp"
#include "admission/request.hpp"

namespace seawall::admission {

class Permits {
 public:
  Permits(ShardIndex shard, Counts& counts) : shard_(shard), counts_(counts) {}

  /// Nothing if that would leave fewer than `spared` free.
  std::optional<PermitId> take(const Request& request, int spared, Instant now);
  void sent(PermitId id, const Endpoint& application, bool on_new_connection, Instant now);
  void answered(PermitId id, Instant now);
  void abandoned(PermitId id, Instant now);
  void return_unused(PermitId id);

  void handle(const std::vector<Reading>& readings, Instant now);
  /// Frees what has cooled, but first takes back what has become late.
  void advance(Instant now);
  /// When advance() is due at the latest.
  [[nodiscard]] Instant next_review() const {
    return permits_.empty() ? Instant::max() : reviewed_ + 2 * kTickPeriod;
  }
  std::vector<AnswerTimes> take_times();

 private:
  static constexpr Instant kNever = Instant::max();

  /// How a permit stands in the Counts.
  struct Standing {
    Instant read = kNever;
    bool is_stuck = false;
    bool is_late_get = false;

    bool operator==(const Standing&) const = default;
  };

  struct Permit {
    size_t service = 0;
    bool is_get = false;
    bool on_new_connection = false;
    bool is_abandoned = false;
    std::optional<Endpoint> application;  ///< Once it has been sent.
    Instant written;                      ///< Until then, when it was granted.
    Instant probed = kNever;              ///< When the probes say that it was read.
    Instant answered = kNever;
    Standing standing;
  };

  void review(Instant now);
  /// True once nothing can change any more.
  bool review(Permit& permit, Instant now);
  [[nodiscard]] const Reading* reading_for(const Permit& permit) const;
  void count(const Permit& permit, int sign);
  void set(Permit& permit, Standing standing);

  ShardIndex shard_;
  Counts& counts_;
  absl::flat_hash_map<PermitId, Permit> permits_;
  PermitId last_id_ = 0;
  Instant reviewed_;
  std::map<Endpoint, Reading> readings_;
  std::map<Endpoint, AnswerTimes> times_;
};

}  // namespace seawall::admission

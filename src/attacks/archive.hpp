// The leader's list of attacks, kept in the store, and which of their starts and ends are still to be
// announced.
#pragma once

#include "attacks/tracker.hpp"
#include "base/loop.hpp"
#include "store/store.hpp"

namespace seawall::attacks {

constexpr size_t kReportsKept = 200;
constexpr std::string_view kStorePrefix = "attacks/";

/// One for each term.
class Archive {
 public:
  struct Notice {
    bool is_end = false;
    Report report;
  };

  /// `stored` is every entry under kStorePrefix.
  Archive(store::Store& store, store::Term term, const std::vector<store::Entry>& stored, Moment moment);

  void observe(const Sample& sample, const std::vector<SteeringStep>& steps, Duration quiet, Moment moment);
  /// The newest first.
  [[nodiscard]] std::vector<Report> reports(size_t most = kReportsKept) const;
  [[nodiscard]] bool is_open(Kind kind) const;

  /// The oldest start or end that has been stored and not announced.
  [[nodiscard]] std::optional<Notice> next_notice() const;
  void mark_announced(const Notice& notice);

 private:
  /// The counts are of its two events, the start and the end.
  struct Entry {
    Report report;
    int announced = 0;
    int stored = 0;
    std::optional<Instant> write_by;
  };

  void write(Instant now);

  store::Store& store_;
  store::Term term_;
  std::map<std::uint64_t, Entry> entries_;
  std::uint64_t next_id_ = 1;
  std::array<Tracker, 2> trackers_{Tracker(Kind::flood), Tracker(Kind::bots)};
  bool is_writing_ = false;
  Lifetime lifetime_;
};

}  // namespace seawall::attacks

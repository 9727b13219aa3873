// A table of fixed size in which each entry's recent use can be compared with its history. The supervisor
// writes it, and shards only read it. They take no lock: a torn entry misjudges one request.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <span>
#include <utility>
#include <vector>

#include "base/random.hpp"
#include "base/time.hpp"

namespace seawall::admission {

/// Use counts as recent for about this long.
constexpr double kRecentS = 4;
/// The recent use that is free to anyone.
constexpr double kFree = 6;
/// Use may exceed its history by this factor, and by what chance explains.
constexpr double kGrowth = 1.25;

/// How far a recent count is beyond what a usual one allows.
inline double beyond(double recent, double usual) {
  return recent - kGrowth * usual - 2 * std::sqrt(usual);
}

/// What became of some requests.
struct Activity {
  float asked = 0;
  float served = 0;
  float refused = 0;   ///< By a gateway, for lack of room.
  float rejected = 0;  ///< By the application, with a 4xx status.
  float excused = 0;   ///< Refused though they were light. Each invites a retry, which must not count.
  /// For a trait: not in `asked`, since a rule refused them or their source is behind everybody already.
  float set_aside = 0;
  /// For a source: light, although most of what it sends is being refused.
  float spared = 0;
  /// For a source: its heavy requests, divided by Baseline::is_odd().
  float odd = 0;
  float plain = 0;

  Activity& operator+=(const Activity& more) {
    asked += more.asked;
    served += more.served;
    refused += more.refused;
    rejected += more.rejected;
    excused += more.excused;
    set_aside += more.set_aside;
    spared += more.spared;
    odd += more.odd;
    plain += more.plain;
    return *this;
  }
  void fade(float kept) {
    *this = {asked * kept,     served * kept, refused * kept, rejected * kept, excused * kept,
             set_aside * kept, spared * kept, odd * kept,     plain * kept};
  }

  [[nodiscard]] bool is_mostly_rejected() const { return 2 * rejected > served; }
};

/// What every entry has.
struct HistoryEntry {
  /// The most that are excused, for each usual request.
  static constexpr double kRetries = 3;
  /// A busy one that has had less than its usual may make up for so long: a route's move, and its retries.
  static constexpr double kArrearsS = 40;

  std::uint64_t id = 0;
  Instant updated;
  double history_at_s = 0;  ///< By the clock of count_time().
  Activity recent;
  float history = 0;
  /// The usual requests that it has gone without, as behind a dead site. It is negative while they are too
  /// few to tell from chance.
  float arrears = 0;
  float made_up = 0;  ///< Recently, of those.

  /// `credit` is the share of its answered requests that add to the history. A few declined cards are part of
  /// any business, but what the application mostly rejects earns nothing.
  void add(const Activity& activity, double credit) {
    recent += activity;
    made_up += std::clamp(arrears, 0.0F, activity.served);
    arrears -= activity.served;
    const float earned = activity.served - (recent.is_mostly_rejected() ? activity.rejected : 0);
    history = std::max(0.0F, history + static_cast<float>(credit) * earned);
  }
  [[nodiscard]] double demand(double usual) const {
    const double owed = std::max(arrears, 0.0F) + made_up;
    return std::max(0.0, recent.asked - std::min<double>(recent.excused, kRetries * (usual + owed)) - owed);
  }
};

/// An entry's history, in requests a second.
struct UsualRate {
  std::uint64_t id = 0;
  float per_s = 0;
};

/// `Entry` extends HistoryEntry with `kHistoryS`, fade() for its own counts, and notability().
template <class Entry>
class HistoryTable {
 public:
  static size_t bytes_for(size_t capacity) {
    return sizeof(Header) + std::bit_ceil(std::max(capacity, kWays)) * sizeof(Entry);
  }
  /// A view of memory that may be shared. Zeroed memory is an empty table.
  explicit HistoryTable(std::span<std::uint8_t> memory)
      : header_(reinterpret_cast<Header*>(memory.data())),
        entries_(reinterpret_cast<Entry*>(header_ + 1), (memory.size() - sizeof(Header)) / sizeof(Entry)) {}
  /// Call it before any other use. It keeps outsiders from choosing whose entries they push out.
  void set_seed(std::uint64_t seed) { header_->seed = seed; }

  /// History is earned, and fades, only in time with room for everyone.
  void count_time(Duration elapsed, bool had_room) {
    header_->is_full = !had_room;
    if (!had_room) return;
    header_->roomy_s += to_seconds(elapsed);
    header_->age_s =
        std::lerp(Entry::kHistoryS, header_->age_s, std::exp(-to_seconds(elapsed) / Entry::kHistoryS));
  }
  /// The seconds that history covers so far.
  [[nodiscard]] double age_s() const { return header_->age_s; }
  /// A younger history does not show what is usual.
  [[nodiscard]] bool is_settled() const { return age_s() > 4 * kRecentS; }

  /// The `most` busiest of those that have earned at least `least` requests a second, the busiest first.
  [[nodiscard]] std::vector<UsualRate> usual_rates(double least, size_t most, Instant now) const {
    const double span = span_s();
    std::vector<UsualRate> rates;
    for (Entry entry : entries_) {
      if (entry.history == 0 || entry.history < least * span) continue;
      fade(entry, now);
      if (entry.history >= least * span)
        rates.push_back({entry.id, static_cast<float>(entry.history / span)});
    }
    if (rates.size() > most) {
      std::ranges::nth_element(rates, rates.begin() + most, std::greater(), &UsualRate::per_s);
      rates.resize(most);
    }
    std::ranges::sort(rates, std::greater(), &UsualRate::per_s);
    return rates;
  }
  /// Of each entry that has been touched since then.
  [[nodiscard]] std::vector<std::uint64_t> ids_used_since(Instant since) const {
    std::vector<std::uint64_t> ids;
    for (const Entry& entry : entries_) {
      if (entry.id != 0 && entry.updated >= since) ids.push_back(entry.id);
    }
    return ids;
  }
  /// Call it a few entries ahead of recording many. A set of entries spans several cache lines.
  void prefetch(std::uint64_t id) const {
    constexpr size_t kLineBytes = 64;
    const auto bytes = std::as_bytes(set_of(id));
    for (size_t at = 0; at < bytes.size(); at += kLineBytes) __builtin_prefetch(&bytes[at], 1);
    __builtin_prefetch(&bytes.back(), 1);
  }
  void restore(UsualRate rate, Instant now) { place(rate.id, now).history = rate.per_s * span_s(); }
  /// Takes on the greater age of another table, whose rates are about to be restored.
  void inherit_age(double age_s) { header_->age_s = std::min(age_s, Entry::kHistoryS); }

 protected:
  struct Header {
    std::uint64_t seed;
    double roomy_s;
    double age_s;
    bool is_full;
    bool under_attack;
  };

  /// A young table takes its whole life for the history, so that its first clients are no newcomers for long.
  [[nodiscard]] double span_s() const { return std::max(2 * kRecentS, age_s()); }
  /// The recent count that this history leads one to expect.
  [[nodiscard]] double usual(double history) const { return history * kRecentS / span_s(); }

  [[nodiscard]] const Entry* find(std::uint64_t id) const {
    const auto set = set_of(id);
    const auto found = std::ranges::find(set, id, &Entry::id);
    return found == set.end() ? nullptr : &*found;
  }
  Entry* find(std::uint64_t id) { return const_cast<Entry*>(std::as_const(*this).find(id)); }
  /// A copy as it stands at `now`.
  [[nodiscard]] Entry read(std::uint64_t id, Instant now) const {
    const Entry* found = find(id);
    if (found == nullptr) return {};
    Entry entry = *found;
    fade(entry, now);
    return entry;
  }
  /// As it stands at `now`. A new one takes the place of the least notable of its set.
  Entry& place(std::uint64_t id, Instant now) {
    const auto set = set_of(id);
    if (const auto found = std::ranges::find(set, id, &Entry::id); found != set.end()) {
      fade(*found, now);
      return *found;
    }
    for (Entry& entry : set) fade(entry, now);
    Entry& least =
        *std::ranges::min_element(set, {}, [now](const Entry& each) { return each.notability(now); });
    return least = Entry{{.id = id, .updated = now, .history_at_s = header_->roomy_s}};
  }

  Header* header_;

 private:
  static constexpr size_t kWays = 4;

  [[nodiscard]] std::span<Entry> set_of(std::uint64_t id) const {
    return entries_.subspan(Random(id ^ header_->seed).below(entries_.size() / kWays) * kWays, kWays);
  }
  void fade(Entry& entry, Instant now) const {
    now = std::max(now, entry.updated);  // a shard may have read its clock first
    const auto age_s = static_cast<float>(to_seconds(now - std::exchange(entry.updated, now)));
    const double roomy_s = header_->roomy_s;
    const float recent = std::exp(-age_s / static_cast<float>(kRecentS));
    const float past = std::exp(
        static_cast<float>((std::exchange(entry.history_at_s, roomy_s) - roomy_s) / Entry::kHistoryS));
    entry.recent.fade(recent);
    entry.made_up *= recent;
    const auto expected = static_cast<float>(usual(entry.history));
    const auto per_s = static_cast<float>(expected > kFree ? expected / kRecentS : 0);
    entry.arrears =
        std::min<float>(std::max(entry.arrears, -expected) + per_s * age_s, per_s * Entry::kArrearsS);
    entry.history *= past;
    entry.fade(age_s, recent, past);
  }

  std::span<Entry> entries_;
};

}  // namespace seawall::admission

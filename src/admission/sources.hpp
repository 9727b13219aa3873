// What a gateway knows about its clients' addresses, in a table of fixed size. The supervisor writes it from
// the shards' summaries, and shards only read it.
//
// For each resource a source has a recent use and a history. Its weight is the first less the second.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "admission/weight.hpp"
#include "base/address.hpp"
#include "base/tagged.hpp"
#include "base/time.hpp"

namespace seawall::admission {

/// An IPv4 address, or an IPv6 /64.
using SourceId = Tagged<struct SourceIdTag, std::uint64_t>;

SourceId source_of(const IpAddress& address);
/// The first address of the source.
IpAddress address_of(SourceId source);

enum class Resource : std::uint8_t { requests, handshakes, ledger };
constexpr size_t kResources = 3;

constexpr size_t index_of(Resource resource) {
  return static_cast<size_t>(resource);
}

/// What one source did at one shard since its last summary.
struct Usage {
  std::array<float, kResources> asked{};
  std::array<float, kResources> served{};
  float repeats = 0;  ///< Requests on connections that had been used before.
  float eager = 0;    ///< Those of them that came the moment that the last had its answer.
  float refused = 0;
  float ignored = 0;  ///< Refusals after which it asked again at once.

  void add(Resource resource, float asked_for, float got) {
    asked[index_of(resource)] += asked_for;
    served[index_of(resource)] += got;
  }
};

class Sources {
 public:
  /// Use counts as recent for about this long.
  static constexpr double kRecentS = 4;
  /// And as history for about this long.
  static constexpr double kHistoryS = 120;

  enum class Finding : std::uint8_t { none, flooder, ban };

  static size_t bytes_for(size_t capacity);
  /// A view of a table that may be in shared memory. Zeroed memory is an empty table.
  explicit Sources(std::span<std::uint8_t> memory);
  /// Call it before any other use. It keeps outsiders from choosing whose entries they push out.
  void set_seed(std::uint64_t seed) { header_->seed = seed; }

  /// `unreported` is what the asking shard has seen since its last summary.
  [[nodiscard]] Weight weigh(SourceId id, Resource resource, float unreported, Instant now) const;
  [[nodiscard]] bool is_banned(SourceId id, Instant now) const;
  /// How often it has lately used a connection again.
  [[nodiscard]] float repeats(SourceId id, Instant now) const;

  /// History is earned, and fades, only in time that is counted here: time with room for everyone.
  void count_time(Duration elapsed, bool had_room);
  /// `pool` is the most connections that it has had open at once. Says when a flooder is worth telling other
  /// gateways about.
  Finding record(SourceId id, const Usage& usage, std::uint32_t pool, Instant now);
  /// Another gateway has found that it ignores refusals.
  void record_flooder(SourceId id, Instant now);
  /// While flooders are attacking, a source that never pauses is taken for one without being refused first.
  void set_under_attack(bool under_attack) { header_->under_attack = under_attack; }
  /// For this long, after Finding::ban.
  static constexpr Duration kBan = 5min;

  /// The sources that have earned at least `least` requests a second, with their rates.
  [[nodiscard]] std::vector<std::pair<SourceId, float>> regulars(float least, Instant now) const;
  void restore(SourceId id, float rate, Instant now);

 private:
  struct Header {
    std::uint64_t seed;
    double roomy_s;
    bool is_full;
    bool under_attack;
  };

  /// Counts that fade: `recent` and `ignored_recently` over kRecentS, and the rest over kHistoryS.
  struct Entry {
    SourceId id;
    Instant updated;
    Instant banned_until;
    Instant told;
    double history_at_s = 0;  ///< By the clock of count_time().
    std::array<float, kResources> recent{};
    std::array<float, kResources> history{};
    float opened = 0;  ///< Connections.
    float repeats = 0;
    float refused = 0;
    float ignored = 0;
    float ignored_recently = 0;
    float eagerness = 0;  ///< It rises with eager requests and falls with others, and does not fade.
    bool floods = false;
  };

  [[nodiscard]] size_t set_of(SourceId id) const;
  [[nodiscard]] const Entry* find(SourceId id) const;
  /// In place of the least notable of its set, if it is new.
  Entry& place(SourceId id, Instant now);
  /// A copy as it stands at `now`.
  [[nodiscard]] Entry read(SourceId id, Instant now) const;
  void fade(Entry& entry, Instant now) const;
  /// The seconds that history covers so far.
  [[nodiscard]] double history_s() const;
  [[nodiscard]] Weight weight_of(const Entry& entry, Resource resource, float unreported) const;

  Header* header_;
  std::span<Entry> entries_;
};

}  // namespace seawall::admission

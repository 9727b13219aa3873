// What a gateway knows about its clients' addresses. A source's weight is its recent use less its history.
#pragma once

#include "admission/fairness/history_table.hpp"
#include "admission/fairness/weight.hpp"
#include "base/address.hpp"
#include "base/tagged.hpp"

namespace seawall::admission {

/// An IPv4 address, an IPv6 /64, or a pool: the strangers in a /48 or /32, as rotation.hpp describes.
using SourceId = Tagged<struct SourceIdTag, std::uint64_t>;

/// `ipv6_bits` is 64, or 48 or 32 for a pool.
SourceId source_of(const IpAddress& address, int ipv6_bits = 64);
/// The first address of the source.
IpAddress address_of(SourceId source);
Prefix prefix_of(SourceId source);
bool is_pool(SourceId source);
/// An IPv4 address, or an IPv6 prefix.
std::string to_string(SourceId source);

/// What one source did at one shard since its last summary.
struct Usage {
  Activity requests;
  float handshakes = 0;
  float resets = 0;   ///< Those of them that were refused.
  float barred = 0;   ///< Heavy requests whose refusals were excused.
  float moved = 0;    ///< Connections that the gateway closed with a refusal.
  float blocked = 0;  ///< Requests that a rule dropped. They are not in `requests`.
  float repeats = 0;  ///< Requests on connections that had been used before.
  float eager = 0;    ///< Those of them that came the moment that the last had its answer.
  float ignored = 0;  ///< Refusals after which it asked again at once.
  float streams = 1;  ///< The most that one of those connections has had open at once.
};

/// What a source has done over the last two minutes.
enum class Standing : std::uint8_t {
  // Those that no history explains, by how often they have asked:
  unseen,
  seen,
  frequent,
  persistent,
  rejected,  ///< The application has rejected most of it.
  // Those within their history, by its rate:
  occasional,
  returning,  ///< Its history is only a request or two. Bots have that more easily, so it is counted apart.
  regular,    ///< From here up, its connections pass a closed door.
  busy,
};
std::string_view name_of(Standing standing);

struct SourceEntry : HistoryEntry {
  /// Use counts as history for about this long.
  static constexpr double kHistoryS = 120;
  static constexpr Duration kLimitLasts = 1min;

  Instant first_seen;  ///< Zero if its history was restored.
  Instant banned_until;
  Instant probed_until;    ///< Meanwhile its refusals are delayed, to see whether it waits for them.
  Instant pressing_since;  ///< Since most of its tries, and far more than it usually makes, were refused.
  Instant shared_until;    ///< Meanwhile some were light, so others are behind this address too.
  Instant limited;         ///< When the sites were last told to.
  Instant told;
  Instant crowd_until;
  // These fade over kRecentS:
  float handshakes = 0;
  float resets = 0;
  float barred = 0;
  float blocked = 0;
  float eager = 0;
  float ignored_recently = 0;
  // And these over kHistoryS, with room or without:
  Activity lately;
  float opened = 0;  ///< Connections.
  float let_in = 0;  ///< Those of them that were not refused.
  float repeats = 0;
  float refused = 0;
  float ignored = 0;

  float eagerness = 0;    ///< It rises with eager requests and falls with others, and does not fade.
  float concurrency = 0;  ///< The most connections or streams that it has had open, while it has kept asking.
  float untold = 0;       ///< The part of its history that it earned here, and other gateways do not know.
  bool floods = false;

  void fade(float age_s, float fast, float past);
  [[nodiscard]] bool is_limited() const { return limited != Instant() && updated < limited + kLimitLasts; }
  [[nodiscard]] std::pair<bool, float> notability(Instant now) const {
    return {now < banned_until, lately.asked / 8 + recent.asked + handshakes + history + ignored};
  }
};

/// Requests are counted over the whole mesh, and all else at this gateway.
class Sources : public HistoryTable<SourceEntry> {
 public:
  /// Requests a second that make a Standing::regular.
  static constexpr double kRegularRate = 0.15;
  /// For this long, after Finding::ban.
  static constexpr Duration kBan = 5min;

  enum class Finding : std::uint8_t { none, flooder, ban };
  struct Judgement {
    Weight weight = 0;
    Standing standing = Standing::unseen;
    /// For a request that is not odd, from a source whose heavy ones mostly are. It is judged with its like
    /// alone.
    Weight of_neighbours = kFlooder;
    bool is_earned = false;  ///< It is light only by the draw.
    bool has_past = false;   ///< Its history is not negligible beside what it asks now.
    bool gave_way =
        false;  ///< It is quiet and has no history, and most of its requests have been refused as heavy.
    bool is_pressing = false;  ///< As in SourceEntry.
    bool is_limited = false;
    Instant probed_until{};
  };

  using HistoryTable::HistoryTable;

  /// `unreported` is what the asking shard has seen since its last summary. A busy source that has outgrown
  /// its history keeps the rate that it has earned: `random`, if given, decides if this request is in that
  /// part.
  [[nodiscard]] Judgement judge(SourceId id, const Usage& unreported, Instant now,
                                Random* random = nullptr) const;
  [[nodiscard]] bool is_banned(SourceId id, Instant now) const;
  /// Whether it has lately been served while there was room.
  [[nodiscard]] bool has_history(SourceId id, Instant now) const {
    return read(id.value, now).history > 0.25;
  }
  /// How often it has lately used a connection again.
  [[nodiscard]] float repeats(SourceId id, Instant now) const { return read(id.value, now).repeats; }

  /// `pool` is the most connections that it has had open at once. Says when a flooder is worth telling other
  /// gateways about.
  Finding record(SourceId id, const Usage& usage, std::uint32_t pool, Instant now);
  /// Call it after record(). If refusing this source has become the sites' work, it gives the new connections
  /// a second that they should still pass.
  std::optional<std::uint32_t> limit_for(SourceId id, std::uint32_t pool, Instant now);
  /// Its requests at another gateway, and the history that it had earned there `earlier`.
  void record(SourceId id, const Activity& requests, Instant now, float earlier = 0);
  /// As in SourceEntry, when it was last recorded.
  [[nodiscard]] float untold(SourceId id) const;
  void note_told(SourceId id);
  /// Whether it holds many more connections here than it sends requests a second, as a NAT does. Its next
  /// connection is then just another newcomer's, so for a few seconds after record_crowd() it is no regular.
  [[nodiscard]] bool is_crowd(SourceId id, std::uint32_t pool, Instant now) const;
  void record_crowd(SourceId id, Instant now) { place(id.value, now).crowd_until = now + 5s; }
  /// A rule against it would hit others too, so for a while it gets neither a ban nor a limit.
  void record_neighbour(SourceId id, Instant now);
  /// Its ban has been lifted.
  void pardon(SourceId id, Instant now);
  /// Another gateway has found that it ignores refusals.
  void record_flooder(SourceId id, Instant now);
  /// While flooders are attacking, a source that never pauses is taken for one without being refused first.
  void set_under_attack(bool under_attack) { header_->under_attack = under_attack; }

  /// The 50,000 busiest of the sources that have earned at least `least` requests a second, and do not flood.
  /// No pool is among them.
  [[nodiscard]] std::vector<std::pair<SourceId, float>> regulars(double least, Instant now) const;

 private:
  void add(SourceEntry& entry, const Activity& requests);
  void watch_pressure(SourceEntry& entry) const;
  [[nodiscard]] Weight weight_of(const SourceEntry& entry, const Usage& unreported) const;
  [[nodiscard]] Standing standing_of(const SourceEntry& entry) const;
};

}  // namespace seawall::admission

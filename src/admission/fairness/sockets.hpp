// Who holds a gateway's connections, and so its sockets and its entries in the sites' flow tables.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <vector>

#include "admission/fairness/sources.hpp"
#include "base/random.hpp"

namespace seawall::admission {

class Sockets {
 public:
  /// Later connections have larger numbers.
  using ConnectionId = std::uint64_t;

  explicit Sockets(std::uint64_t seed) : random_(seed) {}

  void open(ConnectionId connection, const IpAddress& client, bool can_evict = true,
            std::uint8_t source_bits = 64);
  void close(ConnectionId connection);
  /// It is not evicted before then.
  void spare(ConnectionId connection, Instant until);
  void close_if(const std::function<bool(ConnectionId)>& condition);

  [[nodiscard]] size_t count() const { return open_.size() + leaving_.size(); }
  /// Those of them that have been evicted, and have yet to close.
  [[nodiscard]] size_t leaving() const { return leaving_.size(); }
  /// The sources of which many are leaving.
  [[nodiscard]] std::vector<SourceId> losing_many() const;
  /// Whether one that has just been evicted cannot be left to finish: too many are leaving.
  [[nodiscard]] bool must_hurry() const;
  /// How many have closed since the last call.
  size_t take_closed() { return std::exchange(closed_, 0); }
  /// The most that it has had open at once, since it last had none.
  [[nodiscard]] std::uint32_t pool_of(SourceId source) const;
  /// The sources of up to `most` connections, picked evenly.
  [[nodiscard]] std::vector<IpAddress> sample(size_t most) const;

  /// Takes up to `most` connections off the sources that hold the most for each time that they used one
  /// again, the newest first. A source keeps one for each such time, and one more unless room is
  /// `very_short`.
  std::vector<ConnectionId> evict(size_t most, bool very_short, const Sources& sources, Instant now,
                                  const std::function<bool(const IpAddress&)>& is_exempt = nullptr);

 private:
  struct Open {
    ConnectionId id = 0;
    IpAddress client;
    std::uint8_t source_bits = 64;
    Instant spared_until;

    [[nodiscard]] SourceId source() const { return source_of(client, source_bits); }
  };

  struct Holding {
    std::uint32_t count = 0;
    std::uint32_t leaving = 0;
    std::uint32_t peak = 0;

    [[nodiscard]] std::uint32_t staying() const { return count - leaving; }
  };

  /// Takes it out of `open_`, if it is there.
  std::optional<SourceId> unlist(ConnectionId connection);

  std::vector<Open> open_;
  absl::flat_hash_map<ConnectionId, std::uint32_t> places_;
  absl::flat_hash_map<ConnectionId, SourceId> leaving_;
  absl::flat_hash_map<SourceId, Holding> holdings_;
  size_t closed_ = 0;
  Random random_;
};

}  // namespace seawall::admission

// The kernel's buffers that sources hold: answers that they have yet to take, in their own sockets and in
// those to applications, and what they have sent ahead. Each socket may grow to megabytes, out of one stock
// for the whole host. So each shard measures its own, and judges by what all have measured.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/intrusive/list.hpp>
#include <optional>
#include <span>

#include "proxy/io/stream.hpp"
#include "proxy/worker/usage.hpp"

namespace seawall::proxy {

class SocketMemory {
 public:
  static constexpr size_t kBudget = size_t{512} << 20;

  /// A source has too much once it holds more than is left of `budget`, and more than `least_share`. Both are
  /// for each worker.
  explicit SocketMemory(Usage& usage, size_t budget = kBudget, size_t least_share = size_t{16} << 20)
      : usage_(usage), budget_(budget), least_share_(least_share) {}

  enum class Peer : std::uint8_t { client, application };

  /// Without a route, it keeps that of its last request.
  void watch(Stream& stream, Peer peer, const IpAddress& source, std::optional<std::uint64_t> route = {});
  /// Whether a request may go on. If so, what its client's socket holds counts against its route. A source
  /// that has too much is refused the route that holds most, and its others too once they hold `least_share`
  /// together.
  bool admit(Stream& stream, const IpAddress& source, std::uint64_t route);
  /// Once it is empty it is looked at only now and then, so that idle connections cost little time.
  void rest(Stream& stream);
  void forget(Stream& stream);

  /// Asks each transport. The client sockets of a source that has too much keep small buffers from then on.
  /// Its idle ones are reset if they go on holding bytes.
  void measure();
  /// As last measured.
  [[nodiscard]] bool has_too_much(const IpAddress& source) const;

 private:
  struct Holding {
    Stream* stream;
    size_t bytes;
  };
  using Streams = boost::intrusive::list<Stream, boost::intrusive::constant_time_size<false>>;
  using Gauges = absl::flat_hash_map<Usage::Gauge, std::int64_t>;

  void look_at_idle_sockets();
  /// This shard's part of each gauge.
  [[nodiscard]] Gauges tally(std::span<const Holding> holdings) const;

  Usage& usage_;
  size_t budget_;
  size_t least_share_;
  Streams watched_;
  Streams idle_;  // of clients; the first has gone longest without a look
  Gauges told_;
};

}  // namespace seawall::proxy

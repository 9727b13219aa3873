// The kernel's buffers that a shard's sources hold: answers that they have yet to take, in their own sockets
// and in those to applications, and what they have sent ahead. Each socket may grow to megabytes, out of one
// stock for the whole host.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "proxy/io/stream.hpp"

namespace seawall::proxy {

class SocketMemory {
 public:
  /// A source has too much once it holds more than is left of `budget`, and more than `least_share`.
  explicit SocketMemory(size_t budget = size_t{512} << 20, size_t least_share = size_t{16} << 20)
      : budget_(budget), least_share_(least_share) {}

  void set_budget(size_t budget) { budget_ = budget; }

  enum class Peer : std::uint8_t { client, application };

  /// Without a route, it keeps that of its last request.
  void watch(Stream& stream, Peer peer, const IpAddress& source, std::optional<std::uint64_t> route = {});
  /// Whether a request may go on. If so, what its client's socket holds counts against its route. A source
  /// that has too much is refused the route that holds most, and its others too once they hold `least_share`
  /// together.
  bool admit(Stream& stream, const IpAddress& source, std::uint64_t route);
  /// It is watched only until it is empty, so that idle connections cost no time.
  void rest(Stream& stream);
  /// Call it before the stream is destroyed.
  void forget(Stream& stream) { sockets_.erase(&stream); }

  /// Asks each transport. The client sockets of a source that has too much keep small buffers from then on.
  void measure();
  /// As last measured.
  [[nodiscard]] bool has_too_much(const IpAddress& source) const { return hoarders_.contains(source); }

 private:
  struct Socket {
    IpAddress source;
    Peer peer = Peer::client;
    std::uint64_t route = 0;
    size_t bytes = 0;  // as last measured
    bool is_resting = false;
    bool is_narrowed = false;
  };

  size_t budget_;
  size_t least_share_;
  absl::flat_hash_map<Stream*, Socket> sockets_;
  /// With the one route that each is refused, unless it is refused all.
  absl::flat_hash_map<IpAddress, std::optional<std::uint64_t>> hoarders_;
};

}  // namespace seawall::proxy

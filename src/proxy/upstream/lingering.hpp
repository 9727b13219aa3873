// HTTP/2 connections to applications that take no more requests, and must not close yet.
//
// A handler may accept a request first, and read its body afterwards. If the connection closes meanwhile, its
// server discards what the handler has not read. No frame says when that danger is over.
#pragma once

#include <map>

#include "proxy/io/stream.hpp"

namespace seawall::proxy {

class Lingering {
 public:
  /// A deleter whose work can be put off.
  class Closer {
   public:
    Closer() = default;
    Closer(std::default_delete<Stream> /*plain*/) {}  // NOLINT(google-explicit-constructor)
    void operator()(Stream* stream) const;
    void put_off(Lingering& lingering, Instant until) {
      lingering_ = &lingering;
      until_ = std::max(until_, until);
      lingering.latest_ = std::max(lingering.latest_, until);
    }
    [[nodiscard]] Instant until() const { return until_; }

   private:
    Lingering* lingering_ = nullptr;
    Instant until_;
  };

  /// By the time of their close.
  using Streams = std::multimap<Instant, std::unique_ptr<Stream>>;

  Lingering();

  void add(std::unique_ptr<Stream> stream, Instant until);
  /// Call it a few times a second.
  void sweep(Instant now);
  [[nodiscard]] bool empty() const { return streams_.empty(); }
  /// The latest time to which any close has been put off, here or in a pool.
  [[nodiscard]] Instant latest() const { return latest_; }
  [[nodiscard]] const Streams& streams() const { return streams_; }

 private:
  size_t most_;
  Streams streams_;
  Instant latest_;
};

}  // namespace seawall::proxy

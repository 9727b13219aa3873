// A shard's copy of its gateway's cookie keys, and the cookies that have been spent under them.
//
// A cookie opens one connection: it is remembered for as long as its key is, so a replayed first segment
// cannot run a request again. Each is written to a file in memory before its segment is let in. The
// supervisor keeps that file and gives it to the shard's successor, so this holds however the shard dies.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>

#include "base/unique_fd.hpp"
#include "filter/cookie.hpp"

namespace seawall::flows {

/// The numbers that one handshake agreed on.
struct Handshake {
  packet::Flow flow;
  filter::Cookie cookie;
  std::uint32_t client_isn = 0;
};

class CookieChecker {
 public:
  explicit CookieChecker(UniqueFd spent_cookies) : file_(std::move(spent_cookies)) {}

  /// Throws if the file fails.
  void set_keys(const filter::CookieKeys& keys);

  [[nodiscard]] bool signed_here(const Handshake& handshake) const;
  [[nodiscard]] bool is_spent(const Handshake& handshake) const;
  /// False if it could not be written down. Then it must open nothing.
  bool spend(const Handshake& handshake);
  [[nodiscard]] size_t spent_count(size_t key_index) const { return spent_[key_index].size(); }

 private:
  void load(size_t key_index);
  bool append(size_t key_index, std::uint64_t word);
  [[nodiscard]] std::uint64_t fingerprint(const Handshake& handshake) const;

  UniqueFd file_;
  filter::CookieKeys keys_;
  std::array<absl::flat_hash_set<std::uint64_t>, 2> spent_;
  std::array<off_t, 2> ends_{};
};

}  // namespace seawall::flows

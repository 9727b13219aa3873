// Looks for the origins' addresses in what the outside gets to see.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>

#include "lab/history/records.hpp"

namespace seawall::lab::traffic {

class LeakScanner {
 public:
  /// With `encrypted`, the service's TCP payload is ciphertext, and the clients scan what it decrypts to.
  LeakScanner(std::span<const IpAddress> hidden, Endpoint service, bool encrypted);

  /// Both leave the time and the site to the caller.
  [[nodiscard]] std::optional<history::Leak> scan_packet(ByteView packet) const;
  [[nodiscard]] std::optional<history::Leak> scan_text(std::string_view text, std::string_view where) const;

 private:
  struct Match {
    size_t offset = 0;
    IpAddress address;
  };

  [[nodiscard]] std::optional<Match> find_binary(ByteView bytes, size_t from) const;
  [[nodiscard]] std::optional<Match> find_written(std::string_view text) const;
  [[nodiscard]] std::optional<Match> find_dotted(std::string_view text) const;
  [[nodiscard]] std::optional<Match> find_in_ipv6(std::string_view text) const;

  absl::flat_hash_map<std::uint32_t, IpAddress> hidden_;  // in either byte order
  std::string first_octets_;                              // of those addresses, which have few
  Endpoint service_;
  bool encrypted_;
};

}  // namespace seawall::lab::traffic

// Addresses, prefixes and endpoints of either family. Parsing is strict: "010.0.0.1" and "10.1" are refused.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.hpp"

namespace seawall {

class IpAddress {
 public:
  constexpr IpAddress() = default;
  static IpAddress from_v4(std::uint32_t host_order);
  /// From 4 or 16 bytes in network order.
  static IpAddress from_bytes(ByteView bytes);
  static std::optional<IpAddress> parse(std::string_view text);

  [[nodiscard]] bool is_v4() const { return !is_v6_; }
  /// The IPv4 address in host order.
  [[nodiscard]] std::uint32_t v4() const;
  /// 4 or 16 bytes in network order.
  [[nodiscard]] ByteView bytes() const { return {bytes_.data(), is_v6_ ? 16U : 4U}; }
  [[nodiscard]] int bit_count() const { return is_v6_ ? 128 : 32; }
  [[nodiscard]] std::string to_string() const;

  auto operator<=>(const IpAddress&) const = default;

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const IpAddress& address) {
    return Hash::combine(std::move(hash), as_text(address.bytes()));
  }

 private:
  bool is_v6_ = false;
  std::array<std::uint8_t, 16> bytes_{};
};

class Prefix {
 public:
  constexpr Prefix() = default;
  /// Clears the host bits.
  Prefix(IpAddress address, int length);
  /// "192.0.2.0/24", or an address alone.
  static std::optional<Prefix> parse(std::string_view text);

  [[nodiscard]] const IpAddress& address() const { return address_; }
  [[nodiscard]] int length() const { return length_; }
  [[nodiscard]] bool contains(const IpAddress& address) const;
  [[nodiscard]] bool contains(const Prefix& other) const;
  [[nodiscard]] std::string to_string() const;

  auto operator<=>(const Prefix&) const = default;

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const Prefix& prefix) {
    return Hash::combine(std::move(hash), prefix.address_, prefix.length_);
  }

 private:
  IpAddress address_;
  std::uint8_t length_ = 0;
};

struct Endpoint {
  IpAddress address;
  std::uint16_t port = 0;

  /// "192.0.2.1:443" or "[2001:db8::1]:443".
  static std::optional<Endpoint> parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;

  auto operator<=>(const Endpoint&) const = default;
};

}  // namespace seawall

#include "base/address.hpp"

#include <arpa/inet.h>
#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cassert>
#include <charconv>

namespace seawall {
namespace {

std::optional<int> parse_number(std::string_view text, int max) {
  int number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || end != text.end() || number < 0 || number > max) return std::nullopt;
  return number;
}

}  // namespace

IpAddress IpAddress::from_v4(std::uint32_t host_order) {
  IpAddress address;
  boost::endian::store_big_u32(address.bytes_.data(), host_order);
  return address;
}

IpAddress IpAddress::from_bytes(ByteView bytes) {
  assert(bytes.size() == 4 || bytes.size() == 16);
  IpAddress address;
  address.is_v6_ = bytes.size() == 16;
  std::ranges::copy(bytes, address.bytes_.begin());
  return address;
}

std::optional<IpAddress> IpAddress::parse(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) return std::nullopt;
  IpAddress address;
  address.is_v6_ = text.find(':') != std::string_view::npos;
  if (inet_pton(address.is_v6_ ? AF_INET6 : AF_INET, std::string(text).c_str(), address.bytes_.data()) != 1) {
    return std::nullopt;
  }
  return address;
}

std::uint32_t IpAddress::v4() const {
  assert(is_v4());
  return boost::endian::load_big_u32(bytes_.data());
}

std::string IpAddress::to_string() const {
  // A gateway writes one for every request, and inet_ntop goes through printf.
  if (!is_v6_) return fmt::format(FMT_COMPILE("{}.{}.{}.{}"), bytes_[0], bytes_[1], bytes_[2], bytes_[3]);
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET6, bytes_.data(), text.data(), text.size());
}

Prefix::Prefix(IpAddress address, int length) : length_(length) {
  assert(length >= 0 && length <= address.bit_count());
  if (address.is_v4()) {  // Sites build one for every rule change.
    address_ = IpAddress::from_v4(address.v4() & ~(0xffffffffULL >> length));
    return;
  }
  std::array<std::uint8_t, 16> masked{};
  const ByteView bytes = address.bytes();
  for (int i = 0; i * 8 < length; ++i) masked[i] = bytes[i] & (0xff00 >> std::min(8, length - i * 8));
  address_ = IpAddress::from_bytes({masked.data(), bytes.size()});
}

std::optional<Prefix> Prefix::parse(std::string_view text) {
  const size_t slash = text.find('/');
  const auto address = IpAddress::parse(text.substr(0, slash));
  if (!address) return std::nullopt;
  if (slash == std::string_view::npos) return Prefix(*address, address->bit_count());
  const auto length = parse_number(text.substr(slash + 1), address->bit_count());
  if (!length) return std::nullopt;
  return Prefix(*address, *length);
}

bool Prefix::contains(const IpAddress& address) const {
  return address.is_v4() == address_.is_v4() && Prefix(address, length_) == *this;
}

bool Prefix::contains(const Prefix& other) const {
  return other.length_ >= length_ && contains(other.address_);
}

std::string Prefix::to_string() const {
  return fmt::format("{}/{}", address_.to_string(), length_);
}

std::optional<Endpoint> Endpoint::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  const auto address = IpAddress::parse(host);
  const auto port = parse_number(text.substr(colon + 1), 65535);
  if (!address || !port || address->is_v4() == bracketed) return std::nullopt;
  return Endpoint{*address, static_cast<std::uint16_t>(*port)};
}

std::string Endpoint::to_string() const {
  return fmt::format(fmt::runtime(address.is_v4() ? "{}:{}" : "[{}]:{}"), address.to_string(), port);
}

}  // namespace seawall

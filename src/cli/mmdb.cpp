#include "cli/mmdb.hpp"

#include <absl/strings/ascii.h>
#include <maxminddb.h>

#include <array>
#include <boost/asio/ip/udp.hpp>
#include <map>
#include <memory>

#include "base/asio_address.hpp"
#include "base/error.hpp"
#include "rules/text.hpp"

namespace seawall::cli {
namespace {

/// Publishers differ in where they put a country's code and an AS number.
constexpr std::array<std::array<const char*, 3>, 5> kFields = {
    {{"country", "iso_code"}, {"country_code"}, {"country"}, {"autonomous_system_number"}, {"asn"}}};

void check(int status) {
  if (status != MMDB_SUCCESS) throw InputError("cannot read the MMDB file: {}", MMDB_strerror(status));
}

std::vector<std::string> names_of(MMDB_entry_s entry) {
  std::vector<std::string> names;
  for (const auto& field : kFields) {
    MMDB_entry_data_s value{};
    const int status = MMDB_aget_value(&entry, &value, field.data());
    if (status == MMDB_LOOKUP_PATH_DOES_NOT_MATCH_DATA_ERROR) continue;
    check(status);
    if (value.type == MMDB_DATA_TYPE_UTF8_STRING) names.emplace_back(value.utf8_string, value.data_size);
    if (value.type == MMDB_DATA_TYPE_UINT32) names.push_back(fmt::format("AS{}", value.uint32));
  }
  return names;
}

/// Nothing at the end of the family.
std::optional<IpAddress> address_after(const Prefix& prefix) {
  Bytes bytes(prefix.address().bytes().begin(), prefix.address().bytes().end());
  for (int bit = prefix.length() - 1; bit >= 0; --bit) {
    const std::uint8_t mask = 0x80 >> bit % 8;
    bytes[bit / 8] ^= mask;
    if ((bytes[bit / 8] & mask) != 0) return IpAddress::from_bytes(bytes);
  }
  return std::nullopt;
}

/// Databases have all of IPv4 again under the prefixes of Teredo and 6to4.
bool repeats_ipv4(const Prefix& network) {
  static const std::array kTunnels = {Prefix::parse("2001::/32").value(), Prefix::parse("2002::/16").value()};
  return std::ranges::any_of(kTunnels, [&](const Prefix& tunnel) { return tunnel.contains(network); });
}

}  // namespace

std::string list_from_mmdb(const Path& file, const std::vector<std::string>& names, bool with_ipv6) {
  std::map<std::string, bool> found;
  for (const std::string& name : names)
    found[absl::AsciiStrToUpper(absl::StripAsciiWhitespace(name))] = false;
  MMDB_s database{};
  check(MMDB_open(file.c_str(), MMDB_MODE_MMAP, &database));
  const std::unique_ptr<MMDB_s, decltype(&MMDB_close)> closer(&database, MMDB_close);

  std::string list;
  std::map<std::uint32_t, bool> wanted_by_offset;  // Many networks share an entry.
  const auto take_from = [&](const Prefix& range) {
    for (std::optional<IpAddress> next = range.address(); next && range.contains(*next);) {
      const auto address = to_asio<boost::asio::ip::udp::endpoint>({*next});
      int status = MMDB_SUCCESS;
      const auto result = MMDB_lookup_sockaddr(&database, address.data(), &status);
      check(status);
      const Prefix network(*next,
                           std::max(result.netmask - (database.depth - next->bit_count()), range.length()));
      next = address_after(network);
      if (!result.found_entry) continue;
      const auto [wanted, is_new] = wanted_by_offset.try_emplace(result.entry.offset);
      for (const std::string& name : is_new ? names_of(result.entry) : std::vector<std::string>()) {
        if (found.contains(name)) wanted->second = found[name] = true;
      }
      if (wanted->second && !repeats_ipv4(network)) list += network.to_string() + '\n';
    }
  };
  take_from(Prefix());
  if (with_ipv6 && database.depth == 128) take_from(Prefix::parse("2000::/3").value());
  for (const auto& [name, is_found] : found) {
    if (!is_found)
      throw InputError("the file has no {}network in {}; write a country as RU, and an AS as AS64500",
                       with_ipv6 ? "" : "IPv4 ", rules::quote(name));
  }
  return list;
}

}  // namespace seawall::cli

#include "cli/mmdb.hpp"

#include <absl/strings/ascii.h>
#include <maxminddb.h>

#include <array>
#include <map>
#include <memory>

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

}  // namespace

std::string list_from_mmdb(const Path& file, const std::vector<std::string>& names) {
  std::map<std::string, bool> found;
  for (const std::string& name : names)
    found[absl::AsciiStrToUpper(absl::StripAsciiWhitespace(name))] = false;
  MMDB_s database{};
  check(MMDB_open(file.c_str(), MMDB_MODE_MMAP, &database));
  const std::unique_ptr<MMDB_s, decltype(&MMDB_close)> closer(&database, MMDB_close);

  std::string list;
  std::map<std::uint32_t, bool> wanted_by_offset;  // Many networks share an entry.
  for (std::uint64_t next = 0; next <= UINT32_MAX;) {
    const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(next)}};
    int status = MMDB_SUCCESS;
    const auto result = MMDB_lookup_sockaddr(&database, reinterpret_cast<const sockaddr*>(&address), &status);
    check(status);
    const int length = std::max(result.netmask - (database.depth - 32), 0);
    if (result.found_entry) {
      const auto [wanted, is_new] = wanted_by_offset.try_emplace(result.entry.offset);
      for (const std::string& name : is_new ? names_of(result.entry) : std::vector<std::string>()) {
        if (found.contains(name)) wanted->second = found[name] = true;
      }
      if (wanted->second) list += Prefix(IpAddress::from_v4(next), length).to_string() + '\n';
    }
    next += std::uint64_t{1} << (32 - length);
  }
  for (const auto& [name, is_found] : found) {
    if (!is_found)
      throw InputError("the file has no IPv4 network in {}; write a country as RU, and an AS as AS64500",
                       rules::quote(name));
  }
  return list;
}

}  // namespace seawall::cli

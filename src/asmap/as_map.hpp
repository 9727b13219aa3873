// The public map of the internet: which networks are linked, and which addresses each one holds.
// Both files are in CAIDA's formats, plain or compressed with bzip2 or gzip.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/files.hpp"

namespace seawall::asmap {

using Asn = std::uint32_t;

/// `first` is the provider of `second`, or its peer.
struct AsLink {
  Asn first = 0;
  Asn second = 0;
  bool peers = false;

  auto operator<=>(const AsLink&) const = default;
};

class PrefixTable {
 public:
  void add(const Prefix& prefix, Asn asn);
  /// The longest matching prefix, and its holder.
  [[nodiscard]] std::optional<std::pair<Prefix, Asn>> match(const IpAddress& address) const;
  [[nodiscard]] std::optional<Asn> find(const IpAddress& address) const;
  [[nodiscard]] size_t size() const { return holders_.size(); }

 private:
  absl::flat_hash_map<Prefix, Asn> holders_;
  std::set<int, std::greater<>> lengths_;
};

/// Lines of "provider|customer|-1" and "peer|peer|0". Throws InputError, naming `file_name` and the line.
std::vector<AsLink> parse_relationships(std::string_view text, const std::string& file_name);
std::string format_relationships(const std::vector<AsLink>& links);

/// Lines of "address length asn" or "prefix asn". Of several holders, the first counts.
PrefixTable parse_prefix_table(std::string_view text, const std::string& file_name);

/// The file's text, decompressed if its first bytes say so. Throws InputError if it is cut short or over 1
/// GiB.
std::string read_map_file(const Path& path);

}  // namespace seawall::asmap

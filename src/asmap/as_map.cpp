#include "asmap/as_map.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <boost/iostreams/device/array.hpp>
#include <boost/iostreams/filter/bzip2.hpp>
#include <boost/iostreams/filter/gzip.hpp>
#include <boost/iostreams/filtering_streambuf.hpp>

#include "base/error.hpp"

namespace seawall::asmap {
namespace {

constexpr size_t kMaxTextBytes = size_t{1} << 30;
constexpr int kMaxHeadingLines = 2;  // A title and a row of column names.

using Fields = std::vector<absl::string_view>;

/// A heading may hold a date or a count, but a line with two numbers is damaged data.
bool has_numbers(const Fields& fields) {
  const auto is_number = [](absl::string_view field) { return absl::ascii_isdigit(field.back()); };
  return is_number(fields[0]) || std::ranges::count_if(fields, is_number) > 1;
}

/// Whether the line's first cell failed to compute, and so only looks like a comment.
bool has_spreadsheet_error(absl::string_view line) {
  constexpr std::array kErrors = {"#N/A",  "#REF!",  "#VALUE!", "#DIV/0!", "#NAME?",
                                  "#NUM!", "#NULL!", "#ERROR!", "#SPILL!"};
  const absl::string_view cell = absl::StripPrefix(line, "\"");
  return std::ranges::any_of(kErrors, [&](const char* error) { return absl::StartsWith(cell, error); });
}

/// Calls `take` with the fields of each line. It returns false for a line that it cannot read.
template <class Take>
void for_each_row(std::string_view text, const std::string& file_name, std::string_view expected, Take take) {
  text = without_bom(text);
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    throw InputError("{} is in UTF-16; save it as UTF-8", file_name);
  }
  const char line_end = text.find('\n') == std::string_view::npos ? '\r' : '\n';
  size_t number = 0;
  size_t rows = 0;
  int headings = 0;
  for (absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()), line_end)) {
    ++number;
    if (!has_spreadsheet_error(line)) line = line.substr(0, line.find('#'));
    const Fields fields = absl::StrSplit(line, absl::ByAnyChar("|,; \t\r\""), absl::SkipEmpty());
    if (fields.empty()) continue;
    if (take(fields)) {
      ++rows;
    } else if (rows > 0 || has_numbers(fields) || ++headings > kMaxHeadingLines) {
      throw InputError("{}:{}: expected {}", file_name, number, expected);
    }
  }
  if (rows == 0) throw InputError("{} holds no line of the form {}", file_name, expected);
}

std::optional<Asn> parse_asn(absl::string_view text) {
  if (absl::AsciiStrToLower(text.substr(0, 2)) == "as") text.remove_prefix(2);
  Asn asn = 0;
  if (!absl::SimpleAtoi(text, &asn)) return std::nullopt;
  return asn;
}

}  // namespace

void PrefixTable::add(const Prefix& prefix, Asn asn) {
  holders_.emplace(prefix, asn);
  lengths_.insert(prefix.length());
}

std::optional<std::pair<Prefix, Asn>> PrefixTable::match(const IpAddress& address) const {
  for (const int length : lengths_) {
    if (length > address.bit_count()) continue;
    if (const auto found = holders_.find(Prefix(address, length)); found != holders_.end()) return *found;
  }
  return std::nullopt;
}

std::optional<Asn> PrefixTable::find(const IpAddress& address) const {
  const auto found = match(address);
  return found ? std::optional(found->second) : std::nullopt;
}

std::vector<AsLink> parse_relationships(std::string_view text, const std::string& file_name) {
  std::vector<AsLink> links;
  for_each_row(text, file_name, "PROVIDER|CUSTOMER|-1 or PEER|PEER|0", [&](const Fields& fields) {
    if (fields.size() < 3 || (fields[2] != "0" && fields[2] != "-1")) return false;
    const auto first = parse_asn(fields[0]);
    const auto second = parse_asn(fields[1]);
    if (!first || !second) return false;
    if (*first != *second) links.push_back({*first, *second, fields[2] == "0"});
    return true;
  });
  return links;
}

std::string format_relationships(const std::vector<AsLink>& links) {
  std::string text = "# provider|customer|-1 or peer|peer|0\n";
  for (const AsLink& link : links)
    text += fmt::format("{}|{}|{}\n", link.first, link.second, link.peers ? 0 : -1);
  return text;
}

PrefixTable parse_prefix_table(std::string_view text, const std::string& file_name) {
  PrefixTable table;
  for_each_row(text, file_name, "ADDRESS LENGTH ASN or PREFIX ASN", [&](const Fields& fields) {
    const size_t holder = fields[0].find('/') == absl::string_view::npos ? 2 : 1;
    if (fields.size() <= holder) return false;
    std::string prefix_text(fields[0]);
    if (holder == 2) prefix_text += "/" + std::string(fields[1]);
    const auto prefix = Prefix::parse(prefix_text);
    const auto asn = parse_asn(fields[holder].substr(0, fields[holder].find('_')));
    if (prefix && asn) table.add(*prefix, *asn);
    return prefix && asn;
  });
  return table;
}

std::string read_map_file(const Path& path) {
  namespace io = boost::iostreams;
  std::string stored = read_file(path);
  io::filtering_istreambuf input;
  if (stored.starts_with("BZh")) {
    input.push(io::bzip2_decompressor());
  } else if (stored.starts_with("\x1f\x8b")) {
    input.push(io::gzip_decompressor());
  } else {
    // A number that has lost its last digits still parses. UTF-16 ends in a zero byte, and has its own error.
    if (!stored.empty() && absl::ascii_isgraph(stored.back())) {
      throw InputError(
          "{} ends in the middle of a line, as if cut short; if it is whole, end it with a line break",
          path.string());
    }
    return stored;
  }
  input.push(io::array_source(stored.data(), stored.size()));
  std::string text;
  std::array<char, 1 << 16> block{};
  try {
    while (const std::streamsize count = input.sgetn(block.data(), block.size())) {
      text.append(block.data(), count);
      if (text.size() > kMaxTextBytes) throw InputError("{} unpacks to more than 1 GiB", path.string());
    }
  } catch (const std::ios_base::failure&) {
    throw InputError("{} is damaged or cut short", path.string());
  }
  return text;
}

}  // namespace seawall::asmap

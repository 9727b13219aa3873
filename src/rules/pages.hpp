// The one encoding of records, on the wire and in the store. A change to a single address takes about five
// bytes.
//
// A page is a format byte and up to kPageRecords records. It can be decoded alone, so a million rules are
// sent, stored and applied in small steps. A record is a varint of flags followed by what the flags call for:
//
//   [prefix length] address [conditions] [request key] [rate] [list, expiry and version]
//
// An IPv4 address is a varint of its distance from the last one. The last group appears only when it changes.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "rules/record.hpp"

namespace seawall::rules {

constexpr size_t kPageRecords = 4096;

/// Records in the order of compare_keys(), with no key twice.
struct Pages {
  std::vector<std::string> pages;
  size_t records = 0;

  [[nodiscard]] size_t bytes() const;
};

class PageWriter {
 public:
  void add(const Record& record);
  [[nodiscard]] Pages finish() && { return std::move(out_); }

 private:
  Pages out_;
  Record last_;
  std::uint32_t last_v4_ = 0;
};

/// Reads pages that outlive it. Throws Error for one that is damaged or of a later format.
class PageReader {
 public:
  explicit PageReader(std::span<const std::string> pages) : pages_(pages) {}

  /// Null after the last. The record is good until the next call.
  const Record* next();

 private:
  std::uint64_t take_number(std::uint64_t max);
  std::string_view take_bytes(size_t count);
  Prefix take_prefix(unsigned flags);
  Conditions take_conditions();

  std::span<const std::string> pages_;
  std::string_view rest_;
  Record record_;
  std::uint32_t last_v4_ = 0;
};

std::vector<Record> read_all(std::span<const std::string> pages);

/// What is left after applying each layer, in order, to nothing. It needs no memory beyond the result.
Pages merge(std::span<const Pages* const> layers);

}  // namespace seawall::rules

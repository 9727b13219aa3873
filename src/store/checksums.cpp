#include "store/checksums.hpp"

#include <algorithm>
#include <cstring>
#include <map>

#include "base/error.hpp"
#include "base/random.hpp"

namespace seawall::store {
namespace {

constexpr const char* kFolder = "/sum/";
constexpr size_t kRenewalsPerWrite = 1000;

Entry checksum_of(const Entry& entry) {
  return {kFolder + entry.key, fmt::format("{:016x}", stable_hash(entry.key + entry.value))};
}

bool is_checksum(const Entry& entry) {
  return entry.key.starts_with(kFolder);
}

/// The term's checksum is left to format_of().
std::optional<std::string> find_damage(const std::vector<Entry>& entries, const std::vector<Entry>& sums) {
  std::map<std::string, std::string> unmatched;
  for (const auto& [key, value] : sums) unmatched[key] = value;
  for (const Entry& entry : entries) {
    const Entry expected = checksum_of(entry);
    const auto stored = unmatched.extract(expected.key);
    if (stored.empty() || (stored.mapped() != expected.value && entry.key != kTermKey)) return entry.key;
  }
  return unmatched.empty() ? std::nullopt : std::optional(unmatched.begin()->first);
}

void write_or_throw(const EtcdClient& etcd, const Entry& term, const Write& write) {
  if (!etcd.write_if(term, write)) throw Error("another controller has taken a term");
}

Entry checksum_of_term(const Entry& term, Format format) {
  Entry checksum = checksum_of(term);
  if (format == Format::digest) checksum.value += fmt::format(" {}", static_cast<int>(format));
  return checksum;
}

Format format_of(const std::vector<Entry>& term, const std::vector<Entry>& sum) {
  for (const Format format : {Format::digest, Format::checksums}) {
    if (!term.empty() && !sum.empty() && sum[0].value == checksum_of_term(term[0], format).value)
      return format;
  }
  return Format::plain;
}

/// Those that the digest covers.
std::vector<Entry> digested(std::vector<Entry> sums) {
  std::erase_if(sums, [](const Entry& sum) {
    const std::string_view key = std::string_view(sum.key).substr(std::strlen(kFolder));
    return key == kTermKey || key.starts_with(kDigestFolder);
  });
  return sums;
}

/// What the write does to the checksums.
Write checksums_of(const Write& write) {
  Write sums;
  for (const Entry& put : write.puts) sums.puts.push_back(checksum_of(put));
  for (const std::string& key : write.erases) sums.erases.push_back(kFolder + key);
  for (const auto& [first, end] : write.range_erases)
    sums.range_erases.emplace_back(kFolder + first, kFolder + end);
  return sums;
}

void append(Write& write, const Write& more) {
  std::ranges::copy(more.puts, std::back_inserter(write.puts));
  std::ranges::copy(more.erases, std::back_inserter(write.erases));
  std::ranges::copy(more.range_erases, std::back_inserter(write.range_erases));
}

/// For every key but the term.
void renew_checksums(const EtcdClient& etcd, const Entry& term) {
  write_or_throw(etcd, term, {.range_erases = {{kFolder, end_of(kFolder)}}});
  Write write;
  for (const auto all = etcd.read_together({""}); const Entry& entry : all.at(0)) {
    if (entry.key != term.key) write.puts.push_back(checksum_of(entry));
    if (write.puts.size() == kRenewalsPerWrite) write_or_throw(etcd, term, std::exchange(write, {}));
  }
  if (!write.puts.empty()) write_or_throw(etcd, term, write);
}

}  // namespace

Reading read_checked(const EtcdClient& etcd, const std::string& prefix) {
  const std::string term_key = kTermKey;
  std::vector<std::string> prefixes{prefix, kFolder + prefix, term_key, kFolder + term_key};
  if (prefix.empty()) prefixes.emplace_back(kDigestFolder);
  auto ranges = etcd.read_together(prefixes);
  Reading reading{.entries = std::move(ranges.at(0)), .format = format_of(ranges.at(2), ranges.at(3))};
  // Nothing is written before the first term, and a store without one would pass for one without checksums.
  if (!reading.entries.empty() && ranges.at(2).empty()) reading.damaged_key = term_key;
  std::erase_if(reading.entries, is_checksum);
  if (reading.format == Format::plain) return reading;
  reading.damaged_key = find_damage(reading.entries, ranges.at(1));
  if (prefix.empty() && reading.format == Format::digest && !reading.damaged_key &&
      !Digest::agrees(digested(std::move(ranges.at(1))), ranges.at(4)))
    reading.damaged_key = kDigestFolder;
  return reading;
}

std::shared_ptr<Digest> begin_term(const EtcdClient& etcd, Format format, const Entry& term,
                                   const Entry& next) {
  Write taking{.puts = {next}};
  if (format != Format::plain) taking.puts.push_back(checksum_of_term(next, format));
  write_or_throw(etcd, term, taking);
  if (format == Format::plain) renew_checksums(etcd, next);

  auto ranges = etcd.read_together({kFolder, kDigestFolder});
  const std::vector<Entry> sums = digested(std::move(ranges.at(0)));
  std::vector<Entry>& parts = ranges.at(1);
  if (format != Format::digest) {
    parts = Digest::first_parts(sums);
    Write upgrade = with_checksums({.puts = parts});
    upgrade.puts.push_back(checksum_of_term(next, Format::digest));
    write_or_throw(etcd, next, upgrade);
  }
  return Digest::agrees(sums, parts) ? std::make_shared<Digest>(sums, parts) : nullptr;
}

void write_checked(const EtcdClient& etcd, Digest& digest, const Entry& term, Write write) {
  const Write sums = checksums_of(write);
  append(write, sums);
  digest.apply(sums, [&](Entry part) {
    append(write, with_checksums({.puts = {std::move(part)}}));
    write_or_throw(etcd, term, write);
  });
}

void void_checksums(const EtcdClient& etcd) {
  const std::vector<Entry> held = etcd.read_together({kTermKey}).at(0);
  if (held.empty()) return write_or_throw(etcd, {kTermKey, ""}, {.puts = {{kTermKey, "0"}}});
  write_or_throw(etcd, held[0], {.erases = {checksum_of(held[0]).key}});
}

Write with_checksums(Write write) {
  append(write, checksums_of(write));
  return write;
}

}  // namespace seawall::store

#include "store/checksums.hpp"

#include <algorithm>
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

std::optional<std::string> find_damage(const std::vector<Entry>& entries, const std::vector<Entry>& sums) {
  std::map<std::string, std::string> unmatched;
  for (const auto& [key, value] : sums) unmatched[key] = value;
  for (const Entry& entry : entries) {
    const Entry expected = checksum_of(entry);
    const auto stored = unmatched.extract(expected.key);
    if (stored.empty() || stored.mapped() != expected.value) return entry.key;
  }
  return unmatched.empty() ? std::nullopt : std::optional(unmatched.begin()->first);
}

void write_or_throw(const EtcdClient& etcd, const Entry& term, const Write& write) {
  if (!etcd.write_if(term, write)) throw Error("another controller has taken a term");
}

}  // namespace

Reading read_checked(const EtcdClient& etcd, const std::string& prefix) {
  const std::string term_key = kTermKey;
  auto ranges = etcd.read_together({prefix, kFolder + prefix, term_key, kFolder + term_key});
  Reading reading{.entries = std::move(ranges.at(0)),
                  .has_checksums = !ranges.at(2).empty() && !find_damage(ranges.at(2), ranges.at(3))};
  std::erase_if(reading.entries, is_checksum);
  if (reading.has_checksums) reading.damaged_key = find_damage(reading.entries, ranges.at(1));
  return reading;
}

void renew_checksums(const EtcdClient& etcd, const Entry& term) {
  write_or_throw(etcd, term, {.range_erases = {{kFolder, end_of(kFolder)}}});
  Write write;
  for (const Entry& entry : etcd.read("")) {
    if (entry.key != term.key) write.puts.push_back(checksum_of(entry));
    if (write.puts.size() == kRenewalsPerWrite) write_or_throw(etcd, term, std::exchange(write, {}));
  }
  write.puts.push_back(checksum_of(term));
  write_or_throw(etcd, term, write);
}

void void_checksums(const EtcdClient& etcd) {
  const Entry term = etcd.read(kTermKey).at(0);
  write_or_throw(etcd, term, {.erases = {checksum_of(term).key}});
}

Write with_checksums(Write write) {
  for (size_t i = write.puts.size(); i-- > 0;) write.puts.push_back(checksum_of(write.puts[i]));
  for (size_t i = write.erases.size(); i-- > 0;) write.erases.push_back(kFolder + write.erases[i]);
  for (size_t i = write.range_erases.size(); i-- > 0;) {
    const auto [first, end] = write.range_erases[i];
    write.range_erases.emplace_back(kFolder + first, kFolder + end);
  }
  return write;
}

}  // namespace seawall::store

// A Disk in memory that can lose its last write, be rolled back, fail and fill up.
#pragma once

#include <map>
#include <memory>

#include "ledger/disk.hpp"

namespace seawall::ledger {

class FakeDisk final : public Disk {
 public:
  using Image = std::vector<std::shared_ptr<const Commit>>;
  enum class Failure { none, before_writing, after_writing };

  Failure failure = Failure::none;
  bool full = false;

  /// Until this is called, a crash loses the commits since the last call.
  void finish_sync() { synced_ = commits_.size(); }
  void crash() { commits_.resize(synced_); }
  [[nodiscard]] Image image() const { return {commits_.begin(), commits_.begin() + synced_}; }
  void restore(Image image) {
    commits_ = std::move(image);
    finish_sync();
  }

  std::optional<std::string> open() override {
    records_.clear();
    entries_.clear();
    for (const auto& commit : commits_) index(*commit);
    return commits_.empty() ? std::nullopt : std::optional(commits_.back()->head);
  }

  std::optional<std::string> read_record(const Key& key) override { return find(records_, key); }
  std::optional<std::string> read_entry(std::uint64_t number) override { return find(entries_, number); }
  bool has_room() override { return !full; }

  void commit(const Commit& commit) override {
    if (failure != Failure::before_writing) index(*commits_.emplace_back(std::make_shared<Commit>(commit)));
    if (failure != Failure::none) throw DiskError("no space left on device");
  }

 private:
  static std::optional<std::string> find(const auto& map, const auto& key) {
    const auto found = map.find(key);
    return found == map.end() ? std::nullopt : std::optional(found->second);
  }

  void index(const Commit& commit) {
    for (const auto& [key, record] : commit.records) records_[key] = record;
    for (const auto& [number, entry] : commit.entries) entries_[number] = entry;
    entries_.erase(entries_.begin(), entries_.lower_bound(commit.first_entry));
  }

  Image commits_;
  size_t synced_ = 0;
  std::map<Key, std::string> records_;
  std::map<std::uint64_t, std::string> entries_;
};

}  // namespace seawall::ledger

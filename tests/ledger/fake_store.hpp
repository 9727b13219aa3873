// A Store in memory that can lose its last commits, be rolled back, fail and fill up.
#pragma once

#include <map>
#include <memory>

#include "ledger/storage/store.hpp"

namespace seawall::ledger {

class FakeStore final : public storage::Store {
  using Position = storage::Position;
  using BlobId = storage::BlobId;

  struct Commit {
    std::vector<std::vector<storage::Record>> groups;
    std::vector<std::string> blobs;
    std::optional<std::string> head;
    std::pair<Position, BlobId> expired;
  };

 public:
  using Image = std::vector<std::shared_ptr<const Commit>>;
  enum class Failure { none, before_writing, after_writing };

  Failure failure = Failure::none;
  bool full = false;
  size_t records_read = 0;
  size_t blobs_read = 0;
  bool lost_keys = false;

  /// Until this is called, a crash loses the commits since the last call.
  void finish_sync() { synced_ = commits_.size(); }
  void crash() { commits_.resize(synced_); }
  [[nodiscard]] Image image() const { return {commits_.begin(), commits_.begin() + synced_}; }
  void restore(Image image) {
    commits_ = std::move(image);
    finish_sync();
  }

  std::optional<std::string> open() override {
    log_.clear();
    index_.clear();
    blobs_.clear();
    expired_ = {};
    std::optional<std::string> head;
    for (const auto& commit : commits_) {
      for (const auto& group : commit->groups) append(group);
      for (const std::string& blob : commit->blobs) append_blob(blob);
      if (commit->head) head = commit->head;
      expired_ = commit->expired;
    }
    next_ = {};
    started_ = nullptr;
    return head;
  }

  [[nodiscard]] bool has_lost_keys() const override { return lost_keys; }

  /// Until the next opening.
  void damage(const Key& key) {
    for (storage::Record& record : log_) {
      if (record.key == key) record = {.blob = storage::kUnreadable};
    }
  }

  storage::Group find(const Key& key) override {
    const auto found = index_.find(key);
    if (found == index_.end() || found->second.first < begin()) return {};
    return std::span(log_).subspan(found->second.first, found->second.second);
  }

  std::span<const storage::Record> read(Position from, size_t limit) override {
    if (from < begin() || from >= end()) throw Error("position {} is outside the log", from);
    const auto records = std::span(log_).subspan(from, std::min<size_t>(limit, end() - from));
    records_read += records.size();
    return records;
  }

  std::optional<std::string_view> read_blob(BlobId id) override {
    ++blobs_read;
    return id < expired_.second ? std::nullopt : std::optional<std::string_view>(blobs_.at(id - 1));
  }

  [[nodiscard]] Position begin() const override { return expired_.first; }
  [[nodiscard]] Position end() const override { return log_.size(); }
  [[nodiscard]] BlobId blobs_begin() const override { return expired_.second; }
  [[nodiscard]] BlobId blobs_end() const override { return blobs_.size() + 1; }

  void append(storage::Group group) override {
    if (group.empty() || group.size() > storage::kMaxGroup) throw Error("a group of {}", group.size());
    index_[group.front().key] = {end(), group.size()};
    log_.insert(log_.end(), group.begin(), group.end());
    next_.groups.emplace_back(group.begin(), group.end());
  }

  BlobId append_blob(std::string_view bytes) override {
    blobs_.push_back(next_.blobs.emplace_back(bytes));
    return blobs_.size();
  }

  void set_head(std::string head) override { next_.head = std::move(head); }
  void expire(Position records, BlobId blobs) override {
    expired_ = {std::max(records, expired_.first), std::max(blobs, expired_.second)};
  }

  void commit() override {
    start_commit();
    finish_commit();
  }

  void start_commit() override {
    next_.expired = expired_;
    started_ = std::make_shared<Commit>(std::exchange(next_, {}));
  }

  void finish_commit() override {
    const auto started = std::exchange(started_, nullptr);
    if (!started) return;
    if (failure != Failure::before_writing) commits_.push_back(started);
    if (failure != Failure::none) throw storage::DiskError("no space left on device");
    lost_keys = false;
  }

  bool has_room() override { return !full; }
  [[nodiscard]] std::uint64_t size_bytes() const override {
    return (end() - begin()) * sizeof(storage::Record);
  }

 private:
  Image commits_;
  size_t synced_ = 0;
  Commit next_;
  std::shared_ptr<const Commit> started_;  ///< A crash loses it.
  std::vector<storage::Record> log_;
  std::map<Key, std::pair<Position, size_t>> index_;
  std::vector<std::string> blobs_;
  std::pair<Position, BlobId> expired_;
};

}  // namespace seawall::ledger

// Random use of a LogStore with tiny generations, and a plain account of what it must then hold.
#pragma once

#include "ledger/storage/log_store.hpp"
#include "tests/ledger/storage/simulated_disk.hpp"

namespace seawall::ledger::storage {

/// The store gave a wrong answer. It is no DiskError, so that nothing takes it for one.
class WrongAnswer : public Error {
 public:
  using Error::Error;
};

struct Reference {
  enum class Blobs { all_kept, may_be_gone };

  std::optional<std::string> head;
  std::uint64_t commits = 0;
  std::vector<Record> log;
  std::map<Key, std::pair<Position, size_t>> groups;
  std::map<BlobId, std::shared_ptr<const std::string>> blobs;
  Position begin = 0;
  BlobId blobs_begin = 0;

  /// Whether a store that opened with this head is at our commit. Each commit changes one of the three.
  [[nodiscard]] bool is_at(const Store& store, const std::optional<std::string>& opened) const {
    return opened == head && store.end() == log.size() && store.begin() == begin;
  }

  void check_key(Store& store, const Key& key) const {
    const auto group = groups.find(key);
    const bool is_live = group != groups.end() && group->second.first >= begin;
    require_same(store.find(key),
                 is_live ? std::span(log).subspan(group->second.first, group->second.second) : Group());
  }

  void check_blob(Store& store, BlobId id, Blobs rule) const {
    const auto found = store.read_blob(id);
    if (found ? id < blobs_begin || *found != *blobs.at(id) : id >= blobs_begin && rule == Blobs::all_kept)
      throw WrongAnswer("blob {:x} is {}", id, found ? "wrong" : "missing");
  }

  void check_all(Store& store, Blobs rule = Blobs::all_kept) const {
    for (const auto& [key, group] : groups) check_key(store, key);
    for (const auto& [id, bytes] : blobs) check_blob(store, id, rule);
    for (Position position = begin; position < log.size();) {
      const auto records = store.read(position, 7);
      if (records.empty()) throw WrongAnswer("nothing at {}", position);
      require_same(records,
                   std::span(log).subspan(position, std::min(records.size(), log.size() - position)));
      position += records.size();
    }
  }

 private:
  static void require_same(Group found, Group wanted) {
    if (std::ranges::count(found, kUnreadable, &Record::blob) > 0)
      throw Damage("it says that a record is unreadable");
    if (!std::ranges::equal(std::as_bytes(found), std::as_bytes(wanted)))
      throw WrongAnswer("{} records differ from the {} that were stored", found.size(), wanted.size());
  }
};

class Exercise {
 public:
  explicit Exercise(std::uint64_t seed, std::shared_ptr<SimulatedDisk> on = std::make_shared<SimulatedDisk>())
      : random(seed), disk(std::move(on)), store(disk, options()) {}

  [[nodiscard]] LogStore::Options options() {
    return {.generation_records = 12,
            .linger = random.chance(0.5) ? 0h : 1h,
            .jobs = {[this] { return random.chance(job_speed); }}};
  }

  /// Opens another store, and returns which of the two commits it is at. It must be at one.
  const Reference& open(Store& other) const {
    const std::optional<std::string> head = other.open();
    if (other.has_lost_keys()) throw Damage("it says that it has lost keys");
    if (committed.is_at(other, head)) return committed;
    if (committing_ && committing_->is_at(other, head)) return *committing_;
    throw WrongAnswer("it opened at {} with head {}, after commit {}", other.end(), head.value_or("none"),
                      committed.commits);
  }

  void reopen() {
    committed = current = Reference(open(store));
    committing_.reset();
  }

  /// Some changes and a commit. Sometimes they are made while an earlier commit is being written.
  void step() {
    const bool overlaps = random.chance(0.3);
    if (overlaps) {
      append();
      begin_commit();
      store.start_commit();
    }
    do {
      append();
    } while (random.chance(0.7));
    if (overlaps) {
      store.finish_commit();
      end_commit();
    }
    if (random.chance(0.2)) store.set_head(current.head.emplace(std::to_string(random())));
    if (random.chance(0.1)) store.cut();
    if (random.chance(0.1) && current.log.size() > kept_records) {
      current.begin = current.log.size() - kept_records;
      current.blobs_begin = std::max(current.blobs_begin, current.log[current.begin + kept_records / 2].blob);
      store.expire(current.begin, current.blobs_begin);
    }
    begin_commit();
    store.commit();
    end_commit();
  }

  Random random;
  double job_speed = 0.5;
  size_t kept_records = 300;
  double large_share = 0.02;
  std::shared_ptr<SimulatedDisk> disk;
  LogStore store;
  Reference committed;
  Reference current;

 private:
  void begin_commit() {
    ++current.commits;
    committing_ = current;
  }
  void end_commit() { committed = *std::exchange(committing_, std::nullopt); }

  void append() {
    Key key{};
    for (auto& byte : key) byte = random();
    if (!current.log.empty() && random.chance(0.4)) key = current.log[random.below(current.log.size())].key;
    current.check_key(store, key);
    std::vector<Record> group(random.chance(0.9) ? 1 : 1 + random.below(random.chance(0.9) ? 3 : kMaxGroup));
    for (Record& record : group) {
      record = {key, random.chance(0.5) ? append_blob() : kNoBlob, {}};
      for (auto& byte : record.fields) byte = random();
    }
    store.append(group);
    current.groups[key] = {current.log.size(), group.size()};
    current.log.insert(current.log.end(), group.begin(), group.end());
  }

  BlobId append_blob() {
    std::string bytes(random.chance(large_share) ? 20'000 : random.below(300), static_cast<char>(random()));
    const BlobId next = store.blobs_end();
    const BlobId id = store.append_blob(bytes);
    if (id < next || id >= store.blobs_end() ||
        (!current.blobs.empty() && id <= current.blobs.rbegin()->first))
      throw WrongAnswer("blob {:x} is out of order", id);
    current.blobs[id] = std::make_shared<const std::string>(std::move(bytes));
    current.check_blob(store, id, Reference::Blobs::all_kept);
    return id;
  }

  std::optional<Reference> committing_;
};

}  // namespace seawall::ledger::storage

// The audit trail, which also recognises a retried write and knows which writes can be undone. Each user has
// an allowance of their own, so a busy feed never pushes out what a person did.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "rollout/protocol.hpp"
#include "rollout/stored.pb.h"

namespace seawall::rollout {

constexpr size_t kReceiptsPerUser = 10'000;
constexpr size_t kUndoBytesPerUser = size_t{16} << 20;
/// The summary of a restore.
constexpr const char* kRestore = "restore";

class History {
 public:
  struct Evicted {
    std::vector<Version> receipts;
    std::vector<Version> undos;
  };

  /// In the order of versions. Returns what the store should now drop.
  Evicted add(const stored::Receipt& receipt);

  /// Null if there is none.
  [[nodiscard]] const stored::Receipt* find(Version version) const;
  [[nodiscard]] const stored::Receipt* find(const std::string& user, const std::string& id) const;
  [[nodiscard]] const std::map<Version, stored::Receipt>& receipts() const { return receipts_; }
  /// Whether a restore replaced that write before any site had it.
  [[nodiscard]] bool was_discarded(Version version) const { return discarded_.contains(version); }

 private:
  struct Account {
    std::deque<Version> receipts;
    std::map<std::string, Version> ids;
    std::deque<std::pair<Version, size_t>> undos;
    size_t undo_bytes = 0;
  };

  void forget_id(const stored::Receipt& receipt);

  std::map<Version, stored::Receipt> receipts_;
  std::set<Version> discarded_;
  std::map<std::string, Account> accounts_;
};

}  // namespace seawall::rollout

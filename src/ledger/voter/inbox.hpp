// What has arrived for a voter, cut into bundles that each make one commit.
//
// A bundle is small enough to stay in the processor's cache from its parsing to its write, and its memory is
// used again. Without that, a backlog makes commits so large that every byte lands on a fresh page, and the
// voter slows down just when it is behind (journal/decisions/ledger/ledger-under-load.md).
#pragma once

#include <deque>

#include "ledger/letter.hpp"

namespace seawall::ledger {

class Inbox {
 public:
  static constexpr size_t kBundleBytes = 4 << 20;

  /// The letters point into the bytes, which do not move.
  struct Bundle {
    std::vector<char> bytes;
    std::vector<LetterView> letters;
  };

  void add(LetterView letter) {
    if (full_.empty() || full_.back().bytes.size() + letter.bytes.size() > kBundleBytes) {
      Bundle& fresh = full_.emplace_back();
      if (!spare_.empty()) {
        fresh = std::move(spare_.back());
        spare_.pop_back();
      }
      fresh.bytes.reserve(std::max(kBundleBytes, letter.bytes.size()));
    }
    auto& [bytes, letters] = full_.back();
    const auto copy = bytes.insert(bytes.end(), letter.bytes.begin(), letter.bytes.end());
    letters.push_back({letter.peer, {copy, bytes.end()}});
  }

  /// Takes back a bundle that is done with, and gives the oldest in its place, or an empty one.
  void exchange(Bundle& bundle) {
    bundle.bytes.clear();
    bundle.letters.clear();
    if (full_.empty()) return;
    if (spare_.size() < kMaxSpare) spare_.push_back(std::move(bundle));
    bundle = std::move(full_.front());
    full_.pop_front();
  }

  [[nodiscard]] bool empty() const { return full_.empty(); }

 private:
  static constexpr size_t kMaxSpare = 8;

  std::deque<Bundle> full_;  ///< The last is still filling.
  std::vector<Bundle> spare_;
};

}  // namespace seawall::ledger

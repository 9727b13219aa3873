// Counts by key, listed in the order in which the keys came. A hash map's own order differs in each process,
// and the order of recording changes the Histories, so a seeded simulation would not repeat.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>
#include <vector>

namespace seawall::admission {

template <class Key, class Count>
class Tallies {
 public:
  /// The reference lasts until another key is added.
  Count& operator[](Key key) {
    const auto [place, is_new] = places_.try_emplace(key, entries_.size());
    if (is_new) entries_.emplace_back(key, Count());
    return entries_[place->second].second;
  }
  /// It keeps room for as many keys, so that no request of a like period has to wait for it to grow.
  void clear() {
    places_.clear();
    places_.reserve(entries_.size());
    entries_.clear();
  }

  [[nodiscard]] bool contains(Key key) const { return places_.contains(key); }
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] size_t size() const { return entries_.size(); }
  [[nodiscard]] auto begin() const { return entries_.begin(); }
  [[nodiscard]] auto end() const { return entries_.end(); }

 private:
  absl::flat_hash_map<Key, size_t> places_;
  std::vector<std::pair<Key, Count>> entries_;
};

}  // namespace seawall::admission

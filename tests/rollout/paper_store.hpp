// A linearizable store on virtual time, with the real one's limits. A write whose caller has died may still
// land.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/loop.hpp"
#include "base/random.hpp"
#include "store/store.hpp"
#include "tests/support/virtual_time.hpp"

namespace seawall::rollout {

struct Quorum {
  test::VirtualTime& time;
  std::map<std::string, std::string> entries;
  store::Term term;
  store::Term first_term{1};
  bool is_up = true;
  bool confirms = true;  ///< Otherwise a write takes effect, and its caller never hears.
  Duration round_trip = 60ms;
  Random random{1};

  [[nodiscard]] size_t bytes() const {
    size_t sum = 0;
    for (const auto& [key, value] : entries) sum += key.size() + value.size();
    return sum;
  }

  void apply(const store::Write& write) {
    size_t size = 0;
    std::set<std::string> keys(write.erases.begin(), write.erases.end());
    for (const auto& [key, value] : write.puts) {
      size += key.size() + value.size();
      EXPECT_TRUE(keys.insert(key).second) << key;
      for (const auto& [first, end] : write.range_erases) EXPECT_FALSE(first <= key && key < end) << key;
      entries[key] = value;
    }
    EXPECT_LE(size, store::kMaxWriteBytes);
    EXPECT_LE(keys.size() + write.range_erases.size(), 1000);
    for (const std::string& key : write.erases) entries.erase(key);
    for (const auto& [first, end] : write.range_erases)
      entries.erase(entries.lower_bound(first), entries.lower_bound(end));
  }
};

/// One controller's view of the quorum.
class PaperStore : public store::Store {
 public:
  explicit PaperStore(Quorum& quorum) : quorum_(quorum) {}

  void set_term(std::optional<store::Term> term) {
    if (std::exchange(term_, term) != term) handler_(term);
  }

  void on_leadership(std::function<void(std::optional<store::Term>)> handler) override { handler_ = handler; }
  [[nodiscard]] std::optional<store::Term> term() const override { return term_; }
  [[nodiscard]] store::Term first_term() const override { return quorum_.first_term; }
  [[nodiscard]] store::Epoch epoch() const override { return {.resumed_ms = quorum_.first_term.value}; }
  [[nodiscard]] std::optional<config::NodeId> leader() const override { return std::nullopt; }

  void read(const std::string& prefix,
            std::function<void(std::optional<std::vector<store::Entry>>)> done) override {
    quorum_.time.after(quorum_.round_trip / 2, [&quorum = quorum_, prefix, done = lifetime_.guard(done)] {
      std::optional<std::vector<store::Entry>> found;
      if (quorum.is_up) found.emplace();
      auto entry = quorum.entries.lower_bound(prefix);
      for (; found && entry != quorum.entries.end() && entry->first.starts_with(prefix); ++entry) {
        found->push_back({entry->first, entry->second});
      }
      quorum.time.after(quorum.round_trip / 2, [done = done, found]() mutable { done(found); });
    });
  }

  void write(store::Term term, store::Write write, std::function<void(bool)> done) override {
    auto finish = lifetime_.guard([this, term, done](bool committed) {
      if (!committed && term_ == term) set_term(std::nullopt);
      done(committed);
    });
    // Writes that are in flight together take effect in any order.
    const Duration way_there =
        from_seconds(to_seconds(quorum_.round_trip) * quorum_.random.uniform(0.1, 0.9));
    quorum_.time.after(way_there, [&quorum = quorum_, term, write, finish] {
      const bool commits = quorum.is_up && term == quorum.term;
      if (commits) quorum.apply(write);
      if (!quorum.confirms) return;
      quorum.time.after(quorum.round_trip / 2, [finish = finish, commits]() mutable { finish(commits); });
    });
  }

 private:
  Quorum& quorum_;
  std::optional<store::Term> term_;
  std::function<void(std::optional<store::Term>)> handler_;
  Lifetime lifetime_;
};

}  // namespace seawall::rollout

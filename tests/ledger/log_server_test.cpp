#include "ledger/voter/log_server.hpp"

#include <gtest/gtest.h>

#include "ledger/wire.hpp"
#include "tests/ledger/fake_store.hpp"
#include "tests/ledger/mesh_shape.hpp"

namespace seawall::ledger {
namespace {

/// Every other key is still open.
class ServedLog : public testing::Test {
 protected:
  static constexpr std::uint64_t kKeys = 3000;
  using Items = std::vector<std::pair<std::uint64_t, std::string>>;

  ServedLog() {
    for (std::uint64_t number = 0; number < kKeys; ++number) {
      apply(number, State::claimed);
      if (number % 2 == 0) apply(number, State::answered);
    }
    book.commit();
  }

  void apply(std::uint64_t number, State state) {
    book.apply({.key = key_number(number), .number = number, .stamp = {2}, .state = state},
               std::to_string(number), Via::owner);
  }

  static Items expected(const RangeSet& ranges) {
    Items items;
    for (std::uint64_t number = 0; number < kKeys; ++number) {
      if (ranges[range_of(key_number(number))])
        items.emplace_back(number, number % 2 == 0 ? "" : std::to_string(number));
    }
    return items;
  }

  Items pull(const RangeSet& ranges, size_t page_bytes) {
    LogServer server(book, follower, page_bytes);
    Pull pull;
    pull.set_ranges(encode_ranges(ranges));
    pull.mutable_floors()->Resize(ranges.count(), 0);
    pull.set_bytes_per_s(1'000'000'000);
    server.handle_pull({1}, pull, now);
    Items items;
    while (server.next_page() != Instant::max()) {
      for (const auto& [reader, page] : server.poll(layout, std::max(now, server.next_page()))) {
        EXPECT_LT(page.attempts().size(), page_bytes + 2 * sizeof(Attempt));
        for (std::string_view rest = page.attempts(); const auto item = take_item(rest);)
          items.emplace_back(item->attempt.number, item->blob);
      }
    }
    return items;
  }

  const Layout layout{Roster()};
  FakeStore store;
  Instant now{1h};
  Book book{store, 1, 1h, now};
  Follower follower{{{0}, 1}, {}, 1};
};

TEST_F(ServedLog, GivesEachWantedKeyOnceWhateverThePageSize) {
  for (const RangeSet& ranges : {RangeSet(0b1011), ~RangeSet()}) {
    for (const size_t page_bytes : {1, 300, 5000, 1 << 20})
      EXPECT_EQ(pull(ranges, page_bytes), expected(ranges)) << page_bytes;
  }
}

TEST_F(ServedLog, ReadsOnlyOldNotesFromTheDisk) {
  const auto claim_for = [this](Duration span) {
    for (const Instant end = now + span; now < end; book.commit()) {
      book.set_time(now += 1s);
      const std::uint64_t number = now.time_since_epoch() / 1s;
      book.apply({.key = key_number(number), .state = State::claimed}, "later", Via::owner);
      book.apply({.key = key_number(number), .state = State::released}, "", Via::owner);
    }
  };
  const auto pull_first_keys = [this] {
    Items items = pull(~RangeSet(), 5000);
    items.resize(kKeys);
    return items;
  };
  claim_for(4s);
  EXPECT_EQ(pull_first_keys(), expected(~RangeSet()));
  EXPECT_EQ(store.blobs_read, 0);
  claim_for(10s);
  EXPECT_EQ(pull_first_keys(), expected(~RangeSet()));
  EXPECT_EQ(store.blobs_read, kKeys / 2);
}

}  // namespace
}  // namespace seawall::ledger

#include "ledger/voter/log_server.hpp"

#include "ledger/wire.hpp"

namespace seawall::ledger {
namespace {

constexpr size_t kMaxFeeds = 2 * kRangeCount;
/// What it costs to pass over a record, in bytes sent.
constexpr size_t kScanCost = 8;

}  // namespace

void LogServer::handle_pull(NodeId reader, Pull pull, Instant now) {
  const std::vector<Range> ranges = ranges_in(decode_ranges(pull.ranges()));
  std::deque<Feed>& feeds = readers_[reader].feeds;
  if (ranges.empty() || std::cmp_not_equal(pull.floors_size(), ranges.size()) || feeds.size() >= kMaxFeeds)
    return;
  Feed& feed = feeds.emplace_back(Feed{.at = pull.from(), .deadline = now + kPullSpan});
  for (int i = 0; i < pull.floors_size(); ++i) feed.floors[ranges[i]] = {pull.floors(i)};
  feed.pull = std::move(pull);
}

std::vector<std::pair<NodeId, Page>> LogServer::poll(const Layout& layout, Instant now) {
  std::vector<std::pair<NodeId, Page>> pages;
  const Mark end = book_.end();
  for (auto& [node, reader] : readers_) {
    for (size_t spent = 0; !reader.feeds.empty() && reader.next_page <= now + 1ms && spent < page_bytes_;) {
      Feed& feed = reader.feeds.front();
      const Mark& wanted = feed.pull.until();
      const Position until =
          wanted.run() == end.run() ? std::min(wanted.position(), end.position()) : end.position();
      Page& page = pages.emplace_back(node, Page()).second;
      const size_t cost = fill(feed, until, page);
      page.set_sent_ns(now.time_since_epoch().count());
      spent += cost;

      // Keeping up with the log is part of voting, and only what goes beyond that yields to a queue.
      const double keeping_up = feed.pull.answers() ? 0 : 2 * book_.records_per_s() * sizeof(Attempt);
      const double rate = std::max<double>(feed.pull.bytes_per_s(), 1e3) + keeping_up;
      reader.next_page = std::max(reader.next_page, now - 5ms) + from_seconds(cost / rate);

      const bool reached = feed.at.position() >= until;
      if (reached || reader.next_page >= feed.deadline) {
        page.mutable_last()->set_reached(reached);
        describe_end(feed, layout, *page.mutable_last());
      } else {
        reader.feeds.push_back(std::move(feed));
      }
      reader.feeds.pop_front();
    }
  }
  return pages;
}

Instant LogServer::next_page() const {
  Instant next = Instant::max();
  for (const auto& [node, reader] : readers_) {
    if (!reader.feeds.empty()) next = std::min(next, reader.next_page);
  }
  return next;
}

size_t LogServer::fill(Feed& feed, Position until, Page& page) {
  const Position first = book_.position_after(feed.at, {std::ranges::min(feed.pull.floors())});
  std::string& out = *page.mutable_attempts();
  const auto cost_until = [&](Position end) { return out.size() + (end - first) * kScanCost; };
  Position position = first;
  while (position < until && cost_until(position) < page_bytes_) {
    position = pick(feed, position, until);
    for (const Pick& wanted : picks_) {
      if (cost_until(wanted.position) >= page_bytes_) {
        position = wanted.position;
        break;
      }
      add(wanted, feed.pull.answers(), out);
    }
  }
  feed.at = book_.end();
  feed.at.set_position(position);
  *page.mutable_next() = feed.at;
  page.set_pull(feed.pull.id());
  page.set_index(feed.pages++);
  return cost_until(position);
}

// In a large mesh each of many readers wants a small part of the log, so the rest is passed over in place.
Position LogServer::pick(const Feed& feed, Position from, Position until) {
  const auto records = book_.read(from, std::min<Position>(until - from, 128));
  picks_.clear();
  for (size_t index = 0; index < records.size(); ++index) {
    const storage::Record& record = records[index];
    const std::optional<TermNumber>& floor = feed.floors[range_of(record.key)];
    if (!floor || record.blob >= storage::kFiller) continue;
    const auto stored = std::bit_cast<Attempt>(record);
    // All attempts of a key are written together, whenever one of them changes.
    const auto may_be_rival = [&](size_t beside) {
      return beside >= records.size() || records[beside].blob >= storage::kFiller ||
             records[beside].key == record.key;
    };
    if (stored.stamp >= *floor)
      picks_.push_back({stored, from + index, may_be_rival(index - 1) || may_be_rival(index + 1)});
  }
  return from + records.size();
}

void LogServer::add(const Pick& pick, bool answers, std::string& out) {
  const Attempt& stored = pick.stored;
  auto attempt = book_.for_sending(stored);
  if (!attempt || (book_.is_overdue(stored) && book_.can_read(stored.key) && !book_.state_of(stored))) return;
  if (answers) {
    const auto answer = stored.state == State::answered ? book_.blob(stored) : std::nullopt;
    if (answer) put_item(out, *attempt, *answer);
  } else if (!stored.is_open()) {
    if (stored.state == State::answered) attempt->state = State::answered_elsewhere;
    put_item(out, *attempt);
  } else if (book_.open_keys().contains(stored.key) || pick.may_have_rivals) {
    // Otherwise its own outcome comes later in the log, and says all that the claim does.
    for (const Attempt& known : book_.attempts(stored.key)) {
      if (known.is_same(stored) && known.is_open()) put_item(out, *attempt, book_.blob(known).value_or(""));
    }
  }
}

void LogServer::describe_end(const Feed& feed, const Layout& layout, Page::Last& last) const {
  *last.mutable_end() = book_.end();
  RangeSet ahead;
  for (Range range = 0; range < kRangeCount; ++range) {
    if (!feed.floors[range]) continue;
    // A log that was read with a record missing makes nobody complete. Being in no term says so.
    const bool is_whole = !book_.has_unreadable(*feed.floors[range]);
    last.add_terms(is_whole ? layout.open_term(range).number.value : 0);
    // Until there is a roster, our disk may be from another ledger.
    const TermNumber complete = layout.ledger() == 0 || !is_whole ? TermNumber() : follower_.complete(range);
    last.add_complete(complete.value);
    last.add_answers_complete(std::min(complete, follower_.answers_complete(range)).value);
    ahead[range] = complete > *feed.floors[range];
  }
  if (!feed.pull.answers() && feed.at.position() == last.end().position() && ahead.any())
    follower_.add_cursors(ahead, *last.mutable_cursors());
}

}  // namespace seawall::ledger

// Answers other voters' pulls with pages of this voter's log, at the rate that each reader asks for.
#pragma once

#include <deque>

#include "ledger/voter/book.hpp"
#include "ledger/voter/follower.hpp"

namespace seawall::ledger {

class LogServer {
 public:
  /// Claims wait while a page of about `page_bytes` is read, and again while it is merged.
  LogServer(Book& book, const Follower& follower, size_t page_bytes)
      : book_(book), follower_(follower), page_bytes_(page_bytes) {}

  void handle_pull(NodeId reader, Pull pull, Instant now);
  /// The pages that are due. Call it when the book has just been committed.
  std::vector<std::pair<NodeId, Page>> poll(const Layout& layout, Instant now);
  [[nodiscard]] Instant next_page() const;

 private:
  struct Feed {
    Pull pull;
    Mark at;
    ByRange<std::optional<TermNumber>> floors;  ///< Of the ranges that are wanted.
    std::uint32_t pages = 0;
    Instant deadline;
  };

  struct Reader {
    std::deque<Feed> feeds;  ///< They take turns.
    Instant next_page;
  };

  /// A record that a reader wants.
  struct Pick {
    Attempt stored;
    Position position;
    bool may_have_rivals;
  };

  /// Returns what the page has cost, in bytes.
  size_t fill(Feed& feed, Position until, Page& page);
  /// Fills `picks_` from some records, and returns where those end.
  Position pick(const Feed& feed, Position from, Position until);
  void add(const Pick& pick, bool answers, std::string& out);
  void describe_end(const Feed& feed, const Layout& layout, Page::Last& last) const;

  Book& book_;
  const Follower& follower_;
  size_t page_bytes_;
  std::map<NodeId, Reader> readers_;
  std::vector<Pick> picks_;  ///< Kept so that its memory is used again.
};

}  // namespace seawall::ledger

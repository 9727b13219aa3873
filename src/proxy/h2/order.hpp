// Keeps one connection's requests in the order of their stream ids. Each is sent once the one before it is
// confirmed, and need not wait for its answer. Where the client overlaps a long request with later ones,
// those wait only for its head.
#pragma once

#include <boost/intrusive/list.hpp>

#include "proxy/io/wakeups.hpp"
#include "proxy/request/history.hpp"

namespace seawall::proxy {

class StreamOrder {
 public:
  class Place final : public Turn, public boost::intrusive::list_base_hook<> {
   public:
    /// It joins at the end.
    Place(StreamOrder& order, Fiber& fiber, Wakeups::Sleeper& sleeper);
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() { leave(); }

    Task<> await(History& history, std::string_view key, std::function<void()> claim) override;
    void pass(Placed placed) override;
    void on_shortage() override { order_.short_at_ = Clock::now(); }
    void on_refused(Refusal refusal, bool is_shared) override;
    /// More of its body has come. While the first moves, those behind it keep waiting.
    void on_progress();
    /// Its client has sent all of it.
    void on_end() { first_follower_ = order_.joined_; }
    /// Ends await(). A request that may have been sent keeps its place.
    void abandon() { is_abandoned_ = true; }
    /// For the end of its exchange. With `may_yet_arrive`, nothing behind it may run.
    void leave(bool may_yet_arrive = false);

   private:
    friend StreamOrder;

    static constexpr std::uint32_t kNone = UINT32_MAX;

    StreamOrder& order_;
    std::uint32_t number_ = order_.joined_++;
    std::uint32_t first_follower_ = kNone;  // the first to begin after its end
    Fiber& fiber_;
    Wakeups::Sleeper& sleeper_;
    size_t key_hash_ = 0;
    std::function<void()> claim_;
    std::optional<Refusal> shared_refusal_;
    bool is_read_ = false;
    bool is_arriving_ = false;
    bool is_abandoned_ = false;
  };

  void wake_first();

  /// What outlasts the requests.
  struct Past {
    std::uint32_t refusals = 0;
    std::uint32_t heard_refusals = 0;  ///< Those that the client is known to have.
    bool was_refused = false;          ///< The last request, as is the next.
    bool found_no_room = false;
    std::uint8_t peak_streams = 1;
    bool is_broken = false;  ///< A request that was given up may still arrive, so no other may follow it.
  };
  Past past;

 private:
  static constexpr std::uint8_t kFirstClaimsAhead = 7;

  void claim_ahead();
  [[nodiscard]] bool has_turn(const Place& place) const;
  /// Whether the line waits for that one.
  [[nodiscard]] bool leads(const Place& place) const;

  boost::intrusive::list<Place> places_;
  boost::intrusive::list<Place> arriving_;  // those that have left the line with only their heads confirmed
  Instant moved_;
  Instant short_at_;  ///< Streams that were waiting then gain no time when the line moves.
  /// Admission has not seen these requests yet, so a client earns more with each one that is confirmed.
  std::uint8_t claims_ahead_ = kFirstClaimsAhead;
  std::uint32_t joined_ = 0;
};

}  // namespace seawall::proxy

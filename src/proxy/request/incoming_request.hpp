// A request as it arrives from the client. Each protocol toward clients has its own framing behind this.
//
// The head and the first 256 KiB of the body are read before anything is asked of the cap or the application,
// so a slow client ties up neither. The rest of a longer body is passed on as it comes.
#pragma once

#include <optional>
#include <string>

#include "proxy/http/request.hpp"
#include "proxy/http/sent_fields.hpp"
#include "proxy/keys/digests.hpp"
#include "proxy/request/arrival.hpp"
#include "proxy/worker/context.hpp"

namespace seawall::proxy {

constexpr size_t kHeldBodyBytes = size_t{256} << 10;
constexpr size_t kUncountedHeadBytes = 4096;

/// Why a request cannot go on: what to answer, if anything, and how the connection ends.
struct Trouble {
  std::optional<Refusal> refusal;
  Ending ending = Ending::finished;
};

class IncomingRequest {
 public:
  virtual Task<std::optional<Trouble>> read_head() = 0;
  /// Trailers that belong in the head make it malformed, whether they have come or come later.
  std::optional<Trouble> judge_trailers_by(std::shared_ptr<const KeyPolicy> keys);
  /// Reads until the body is whole, or longer than kHeldBodyBytes. With `may_be_stream`, one that has not
  /// ended within a moment is taken for a stream of messages, and counts as long.
  Task<std::optional<Trouble>> read_start_of_body(bool may_be_stream = false);
  /// Parses more of a long body into tail(), if any has arrived. `blocked` says that none has.
  std::optional<Trouble> read_tail(bool& blocked);
  /// Reads the rest of a long body for its digest alone.
  Task<std::optional<Trouble>> skip_tail(Instant give_up = Instant::max());
  /// To compare it with a stored digest. Call it before any of the tail has been taken.
  void hash_tail_up_to(std::uint64_t bytes);
  /// Time that the gateway or the application took is not the client's fault.
  void restart_clock() { arrival_ = Arrival(Clock::now()); }
  [[nodiscard]] Instant deadline() const {
    return is_stream_ ? Clock::now() + context_.idle_timeout : arrival_.deadline();
  }

  [[nodiscard]] Instant began() const { return began_; }
  [[nodiscard]] const IpAddress& address() const { return address_; }
  Pace& pace() { return pace_; }
  /// What carries its body and its answer.
  virtual Stream& stream() = 0;
  /// The connection that it comes on, which HTTP/2 divides into many streams.
  virtual Stream& connection() { return stream(); }

  virtual Head& head() = 0;
  /// `chunked` stands for any body whose length was not stated.
  [[nodiscard]] virtual Framing framing() const = 0;
  [[nodiscard]] const std::string& start_of_body() const { return start_of_body_; }
  /// What has been read beyond the start. The caller empties it.
  virtual std::string& tail() = 0;
  /// Once it is whole.
  virtual std::vector<Field>& trailers() = 0;
  [[nodiscard]] virtual bool is_whole() const = 0;
  [[nodiscard]] bool is_long() const { return tail_hasher_.has_value(); }
  /// Its client may pause as it likes, and may wait for a part of the answer before it goes on.
  [[nodiscard]] bool is_stream() const { return is_stream_; }

  /// The digests of these two depend on the body and trailers alone, not on framing or on how they were cut
  /// into reads.
  [[nodiscard]] Keyed describe_key(const KeyPolicy& policy, const Sender& sender, const SentFields& sent);
  /// Call once. It covers what has been read. Nothing unless the body is long.
  std::optional<TailDigest> tail_digest();
  /// From read_start_of_body() on. See route_of().
  [[nodiscard]] std::uint64_t route() const { return route_; }

  /// Whether the client has reset it, so that no answer can reach it.
  [[nodiscard]] virtual bool is_abandoned() const = 0;

  /// The last three are for a protocol whose requests queue behind each other.
  [[nodiscard]] virtual bool are_earlier_answers_delivered() const { return true; }
  /// Called while this request waits for the claim on `key`, to have the keys behind it claimed too.
  virtual void look_ahead(std::string_view /*key*/, const Service& /*service*/, const Sender& /*sender*/) {}
  /// The ticket with this request's claim, if one before it looked ahead. Called once, before anything is
  /// read.
  virtual std::unique_ptr<Ticket> take_early_ticket() { return nullptr; }

  /// Only a part counts. More would have the request refused although there is room.
  void count_hold(Instant since) { held_for = std::min<Duration>(Clock::now() - since, 1s); }
  Duration held_for{};  ///< By a hand-over. It counts as a wait for admission.

 protected:
  IncomingRequest(Context& context, Fiber& fiber, const IpAddress& address)
      : context_(context),
        fiber_(fiber),
        address_(address),
        held_(context, address),
        held_head_(context, address),
        pace_(context.pacer, fiber, source_of(address)) {}
  ~IncomingRequest() = default;

  /// Tells a client that waits for it to send the body. False if it is gone.
  virtual Task<bool> invite_body() = 0;
  /// Fetches more without waiting, and says how many bytes came.
  virtual Io try_read(size_t& bytes) = 0;
  /// Moves what was fetched into head(), tail() and trailers().
  virtual std::optional<Trouble> decode() = 0;
  [[nodiscard]] virtual bool is_malformed() const = 0;

  /// Call it before a wait for the client. False if its source has no memory left for so long a head.
  bool hold_head(size_t bytes) { return bytes <= kUncountedHeadBytes || held_head_.grow_to(bytes); }
  /// Decodes, and hashes what that gave.
  std::optional<Trouble> take_input();
  Task<std::optional<Trouble>> read_more(Instant give_up = Instant::max());

 private:
  std::optional<Trouble> after_read(Io result, size_t bytes);
  std::optional<Trouble> check_trailers();

  Context& context_;
  Fiber& fiber_;
  IpAddress address_;
  Instant began_ = Clock::now();
  Arrival arrival_{began_};
  HeldBytes held_;
  HeldBytes held_head_;
  Pace pace_;
  std::uint64_t route_ = 0;
  std::string start_of_body_;
  std::optional<TailHasher> tail_hasher_;
  TrailersDigest trailers_digest_;
  std::shared_ptr<const KeyPolicy> keys_;  // until it has judged the trailers
  bool is_stream_ = false;
};

}  // namespace seawall::proxy

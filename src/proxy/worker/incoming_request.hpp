// A request as it arrives from the client.
//
// The head and the first 256 KiB of the body are read before anything is asked of the cap or the application,
// so a slow client ties up neither. The rest of a longer body is passed on as it comes.
#pragma once

#include <optional>
#include <string>

#include "proxy/http/parser.hpp"
#include "proxy/keys/digests.hpp"
#include "proxy/worker/arrival.hpp"
#include "proxy/worker/context.hpp"

namespace seawall::proxy {

constexpr size_t kHeldBodyBytes = size_t{256} << 10;

inline Parser::From sender_of(const Stream& stream) {
  return stream.pipe() != nullptr ? Parser::From::gateway : Parser::From::outside;
}

/// Why a request cannot go on: what to answer, if anything, and how the connection ends.
struct Trouble {
  std::optional<Refusal> refusal;
  Ending ending = Ending::finished;
};

class IncomingRequest {
 public:
  IncomingRequest(Context& context, Stream& client, const IpAddress& address, Instant began);

  Task<std::optional<Trouble>> read_head();
  /// Reads until the body is whole, or longer than kHeldBodyBytes.
  Task<std::optional<Trouble>> read_start_of_body();
  /// Parses more of a long body into tail(), if any has arrived. `blocked` says that none has.
  std::optional<Trouble> read_tail(bool& blocked);
  /// Reads the rest of a long body for its digest alone.
  Task<std::optional<Trouble>> skip_tail(Instant give_up = Instant::max());
  /// To compare it with a stored digest. Call it before any of the tail has been taken.
  void hash_tail_up_to(std::uint64_t bytes);
  /// Time that the gateway or the application took is not the client's fault.
  void restart_clock() { arrival_ = Arrival(Clock::now()); }
  [[nodiscard]] Instant deadline() const { return arrival_.deadline(); }

  Stream& client() { return client_; }
  [[nodiscard]] const IpAddress& address() const { return address_; }
  Parser& parser() { return parser_; }
  Head& head() { return parser_.head(); }
  [[nodiscard]] const std::string& start_of_body() const { return start_of_body_; }
  /// What has been read beyond the start. The caller empties it.
  std::string& tail() { return parser_.body(); }
  [[nodiscard]] bool is_long() const { return tail_hasher_.has_value(); }

  /// The two digests depend on the body and trailers alone, not on framing or on how they were cut into
  /// reads.
  [[nodiscard]] std::string start_digest() const;
  /// Call once. It covers what has been read. Nothing unless the body is long.
  std::optional<TailDigest> tail_digest();
  /// From read_start_of_body() on. See route_of().
  [[nodiscard]] std::uint64_t route() const { return route_; }

 private:
  std::optional<Trouble> parse();
  std::optional<Trouble> after_read(Io result, size_t size_before);
  Task<std::optional<Trouble>> read_more(Instant give_up = Instant::max());

  SocketMemory& sockets_;
  Stream& client_;
  IpAddress address_;
  Parser parser_;
  Arrival arrival_;
  HeldBytes held_;
  std::uint64_t route_ = 0;
  std::string start_of_body_;
  std::optional<TailHasher> tail_hasher_;
  std::string trailers_digest_;  // empty if there are none
  bool expects_continue_ = false;
};

}  // namespace seawall::proxy

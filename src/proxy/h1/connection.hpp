// One client's connection: the TLS handshake, one exchange after another, and an orderly end. The next
// request is not read until the last has its answer, which is what keeps pipelined requests in order. If the
// client has chosen HTTP/2, an H2Connection has the exchanges.
#pragma once

#include <vector>

#include "proxy/h1/lookahead.hpp"
#include "proxy/worker/context.hpp"
#include "proxy/worker/read_pace.hpp"
#include "proxy/worker/seat.hpp"

namespace seawall::proxy {

class Exchange;
class H1Request;
class H2Connection;
class Reply;

class Connection final : public ClientConnection {
 public:
  /// `service` is any at its endpoint. An exempt client never gives way. When the connection is over it adds
  /// its seat to `ended`, and can be destroyed. An inherited one begins held.
  Connection(Context& context, std::shared_ptr<Service> service, const IpAddress& client_address,
             bool is_exempt, std::unique_ptr<Transport> transport, Seat& seat, std::vector<Seat*>& ended,
             const parked::Connection* inherited = nullptr, UniqueFd application = {});
  ~Connection() override;

  Stream& client() override { return client_; }
  void evict(bool must_hurry) override;
  void review(Instant now) override;
  [[nodiscard]] bool is_idle() const override;
  [[nodiscard]] bool awaits_name() const override;
  [[nodiscard]] Work work(Instant begun_before) override;
  [[nodiscard]] Rest rest() override;
  [[nodiscard]] bool park(parked::Connection& state, int& socket) override;

 private:
  Task<> run(std::vector<Seat*>& ended);
  /// `state` lasts only until the first wait.
  Task<> run_inherited_websocket(const parked::Connection& state, UniqueFd socket, std::vector<Seat*>& ended);
  Task<Ending> resume_websocket(const parked::Connection& state, UniqueFd socket);
  Task<std::optional<Ending>> establish();
  Task<> end(Ending ending);
  void begin_http2(const parked::Http2* inherited);
  Task<Ending> serve_http2();
  Task<std::optional<Ending>> start_tls_by_name();
  Task<std::optional<Ending>> shake_hands();
  /// Until when to wait for the next request. Nothing once it has begun, or `ending` has been set.
  std::optional<Instant> look_for_request(bool& may_skip_empty_line, std::optional<Ending>& ending);
  Task<std::optional<Ending>> exchange(bool pipelined);
  Task<> close(Ending ending);
  Task<> discard_input();
  void check_credentials();
  /// After a response. Its client may never take what lies in the socket.
  void watch_delivery(Instant now);
  [[nodiscard]] bool owes_bytes();
  /// Resets the client now. An application that has its request is heard out, as after the client's own
  /// reset.
  void cut(Ending ending);
  /// Whether its client sent this request without any pause after the last answer.
  bool is_eager(bool pipelined);
  [[nodiscard]] Instant idle_deadline() const;
  /// Why a connection with no request in flight should end now, if it should.
  [[nodiscard]] std::optional<Ending> reason_to_leave(Instant now) const;

  Context& context_;
  bool is_exempt_;
  bool owes_bytes_ = false;  // which its client may not have acknowledged
  bool is_established_ = false;
  bool is_ending_ = false;
  std::optional<Ending> cut_for_;
  bool used_ = false;
  bool evicted_ = false;
  bool must_hurry_ = false;
  bool last_was_refused_ = false;
  bool last_found_no_room_ = false;
  bool owes_move_ = false;
  std::optional<Refusal> waited_in_vain_;
  std::uint8_t refused_behind_ = 0;
  std::uint8_t pipelined_ = 0;  // requests in a row, as is the next
  std::uint8_t ignored_refusals_ = 0;
  Instant idle_since_ = Clock::now();
  Instant leaving_since_ = Fiber::kNever;  // once it has been evicted, or has lapsed
  Instant held_since_ = Fiber::kNever;     // its next request
  Instant certified_until_ = Fiber::kNever;
  Exchange* exchange_ = nullptr;  // while it runs, as is the next
  const H1Request* request_ = nullptr;
  Reply* reply_ = nullptr;  // an inherited WebSocket has one too
  ReadPace read_pace_{context_.pacer, fiber_, client_address_};
  Stream client_;
  std::unique_ptr<Lookahead> lookahead_;
  std::unique_ptr<H2Connection> http2_;
  Task<> task_;
};

}  // namespace seawall::proxy

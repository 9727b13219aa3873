// HTTP/2 on a client's connection: it passes frames between the socket and nghttp2, gives each stream its
// exchange, and takes leave with GOAWAY. The Connection that owns it has the fiber, TLS and the reasons to
// end.
#pragma once

#include "proxy/h2/dormant.hpp"
#include "proxy/h2/header_table.hpp"
#include "proxy/h2/stream.hpp"
#include "proxy/http/parser.hpp"
#include "proxy/worker/seat.hpp"

namespace seawall::proxy {

class H2Connection final : H2Session::Handler {
 public:
  /// All that is referred to must outlive it. An exempt client has no budget.
  H2Connection(Context& context, std::shared_ptr<Service>& service, Fiber& fiber, Stream& client,
               const IpAddress& address, bool is_exempt, const parked::Http2* inherited = nullptr);
  H2Connection(const H2Connection&) = delete;
  H2Connection& operator=(const H2Connection&) = delete;
  ~H2Connection() = default;

  /// Does all that needs no wait. Call it whenever the fiber wakes. Returns an ending once all is over.
  std::optional<Ending> advance(bool is_sweep);
  /// Whether it only waits for the client's next request, and so needs no sweep.
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] bool was_used() const { return last_stream_ > 0; }
  /// When its last stream ended.
  [[nodiscard]] Instant idle_since() const { return idle_since_; }

  /// Tells the client to open no more streams, and serves those that are on their way.
  void leave(Ending ending);
  /// Takes no further request, and resets those that have not arrived whole. A flooder is no longer read.
  void stop(Ending ending);
  /// Sends nothing more. Applications that have its requests are heard out.
  void fail(Ending ending);

  /// Of the exchange that most deserves a wait, if there is any.
  [[nodiscard]] std::optional<Exchange::Phase> phase() const;
  [[nodiscard]] Work work(Instant begun_before) const;
  /// While it is held, new streams wait unread, and the others go on.
  void set_held(bool is_held) { is_held_ = is_held; }
  [[nodiscard]] ClientConnection::Rest rest() const;
  /// Resets the endless streams. It must never run again.
  void park(parked::Http2& state);

 private:
  enum class Stage : std::uint8_t {
    serving,
    wants_lull,  // some clients fail the streams that are open when GOAWAY comes
    announced,   // with the highest id, and a PING whose answer follows the client's last stream
    closed,      // with the true id
    stopped,     // and nothing is read
    failed,
  };

  void on_begin_fields(std::int32_t id) override;
  void on_field(std::int32_t id, std::string_view name, std::string_view value) override;
  void on_data(std::int32_t id, std::string_view bytes) override;
  void on_frame(const nghttp2_frame& frame) override;
  void on_frame_sent(const nghttp2_frame& frame) override;
  void on_frame_lost(const nghttp2_frame& frame) override;
  void on_close(std::int32_t id, std::uint32_t error) override;
  ssize_t read_body(std::int32_t id, std::span<char> into, std::uint32_t& flags) override;

  /// Makes one if there is none.
  H2Session& session();
  [[nodiscard]] H2Stream* find(std::int32_t id) const;
  void receive();
  /// Returns how many bytes it has used.
  size_t feed(std::string_view input, bool is_spelt_out = false);
  /// Empty if the head ends the connection.
  std::string spell_out(const FrameRun& head);
  [[nodiscard]] bool must_wait(const FrameRun& run) const;
  bool is_free(const FrameRun& data);
  bool may_keep(size_t bytes);
  void settle_budget();
  void start_streams();
  void sweep();
  void charge_stalls();
  /// Returns whether that left anything to send.
  bool reap();
  void go_on_leaving();
  void enter(Stage stage);
  void close(std::uint32_t error);
  void ping(std::uint64_t number);
  void ask_after_refusals();
  void note_framed_refusals();
  void send();
  [[nodiscard]] bool is_all_sent() const;

  Context& context_;
  std::shared_ptr<Service>& service_;
  const IpAddress& address_;
  H2Link link_;
  std::optional<DormantSession> dormant_;  // from the first time that it was idle
  HeaderTable table_;
  StreamOrder order_;
  std::vector<std::unique_ptr<H2Stream>> streams_;  // by id
  InputBuffer unsent_;
  std::string waiting_;             // frames of streams that came while it was held, spelt out
  std::optional<Arrival> arrival_;  // of a frame that has begun
  HeldBytes waiting_memory_{context_, address_};
  Instant idle_since_ = Clock::now();
  Instant stage_since_ = idle_since_;
  Instant last_taken_;  // by the client's TCP, while more waits
  Instant held_since_ = Fiber::kNever;
  size_t unacknowledged_ = 0;
  std::int64_t sent_after_refusals_ = 0;  // bytes; below 0 while the framed refusals are unsent
  std::int32_t last_stream_ = 0;
  std::int32_t late_bytes_ = 0;  // that may still come for streams which we have reset
  std::uint32_t framed_refusals_ = 0;
  std::uint32_t pinged_refusals_ = 0;
  std::uint8_t sweeps_ = 0;
  Stage stage_ = Stage::serving;
  Ending ending_ = Ending::client_closed;
  bool is_exempt_;
  bool is_held_ = false;
  bool has_preface_ = false;
  bool has_started_any_ = false;
  bool is_greeted_ = false;  // the client has acknowledged our settings, and so uses no HPACK table
  bool has_answered_leave_ = false;
};

}  // namespace seawall::proxy
